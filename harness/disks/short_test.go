package disks_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// R8
func TestALedgerShortOfDiskRefusesNewCallsAndFinishesSavedOnes(t *testing.T) {
	const saved = 10
	n := start(t)
	app, link := n.Client("port"), n.Link("port", n.Token("port"))
	n.Process("relay-0").Kill()
	for i := range saved {
		_, err := app.Send(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: fmt.Sprint("saved-", i)})
		n.Must(err)
	}
	var markers []string
	for _, node := range n.Network.Ledger("port").Nodes {
		markers = append(markers, filepath.Join(n.Layout.NodeData(node.Name), "ledger", shortMarker))
		n.Must(os.WriteFile(markers[len(markers)-1], nil, 0o600))
	}
	// Each of these takes a block, so any that was proposed before the disks ran short has passed.
	for i := range 3 {
		_, err := app.Withdraw(n.Ctx, "echo", fmt.Sprint("unused-", i))
		n.Must(err)
	}
	checkRefused := func() {
		response, err := link.CallBatch(n.Ctx,
			&ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{{From: "echo", To: "bank/echo", Key: "new"}}})
		n.Must(err)
		if answer := response.Answers[0]; answer.Fate != ferryv1.Fate_FATE_REFUSED ||
			answer.Failure.Cause != ferryv1.Cause_CAUSE_BACKPRESSURE ||
			!strings.Contains(answer.Failure.Message, "short of disk space") {
			t.Fatalf("a new call got %v", answer)
		}
	}
	checkRefused()

	n.Revive("relay-0")
	for i := range saved {
		found, err := link.Lookup(n.Ctx,
			&ferryv1.LookupRequest{Service: "echo", Key: fmt.Sprint("saved-", i), Wait: true})
		if found.GetCall().GetStage() != ferryv1.Stage_STAGE_SETTLED ||
			found.Call.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
			t.Fatalf("a saved call is %v: %v", found, err)
		}
	}
	incoming, err := n.Client("bank").Call(n.Ctx, client.Call{From: "echo", To: "port/echo"})
	if incoming.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Fatalf("another ledger's call is %v: %v", incoming, err)
	}
	checkRefused()

	for _, marker := range markers {
		n.Must(os.Remove(marker))
	}
	status, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: "new"})
	if status.GetIndex() != saved+1 || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Fatalf("with room again, the refused call is %v: %v", status, err)
	}
}
