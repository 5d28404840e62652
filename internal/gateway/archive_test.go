package gateway_test

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestReadsFollowOldBlocksIntoTheArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n, port := start(t, func(plan *netfile.LedgerPlan) {
		plan.Archive, plan.ArchiveVersioned, plan.BlockMS, plan.FinalityMS = dir, true, 10, 5
	})
	app := n.Client("port")
	call := func(key string, payload []byte) {
		_, err := app.Call(n.Ctx, client.Call{From: "echo", To: "bank/echo", Key: key, Payload: payload})
		n.Must(err)
	}
	call("first", []byte("hello"))
	freeFirstBlocks(n, app)
	n.Revive("port.node0")

	heard := 0
	for res, err := range app.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{}) {
		if n.Must(err); heard == 0 && len(res.Outcomes) > 0 && string(res.Outcomes[0].Result) != "hello" {
			t.Errorf("the first outcome is %v", res.Outcomes[0])
		}
		if heard += len(res.Outcomes); heard == 1+largeCalls {
			break
		}
	}
	status, err := app.Lookup(n.Ctx, "echo", "first")
	if n.Must(err); string(status.Result) != "hello" {
		t.Errorf("the first call is %v", status)
	}
	_, err = app.Prove(n.Ctx, "echo", "first")
	n.Must(err)

	// With the archive down, a node starts, new calls settle, and a quiet service reads nothing old.
	n.Must(os.Rename(filepath.Join(dir, "port"), filepath.Join(dir, "lost")))
	n.Must(os.Rename(dir, dir+".down"))
	n.Revive("port.node0")
	call("during", nil)
	if calls := listAll(n, port, &ferryv1.ListCallsRequest{Service: "desk"}); len(calls) != 0 {
		t.Errorf("a quiet service has the calls %v", calls)
	}
	quiet, err := port.Verdicts(n.Ctx, &ferryv1.VerdictsRequest{Service: "clerk"})
	n.Must(err)
	for passed := uint64(0); passed <= status.SettledHeight; {
		res, err := quiet.Receive()
		n.Must(err)
		passed = res.Height
	}
	oldReads := func() (errs []error) {
		stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
		n.Must(err)
		_, errList := port.ListCalls(n.Ctx, &ferryv1.ListCallsRequest{Service: "echo"})
		_, errProve := port.Prove(n.Ctx, &ferryv1.ProveRequest{Service: "echo", Key: "first"})
		_, errLookup := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: "first"})
		return []error{drain(stream.Receive), errList, errProve, errLookup}
	}
	for _, err := range oldReads() {
		wantFailure(t, err, connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Retry_RETRY_SAME_KEY)
	}

	// It comes back without the ledger's objects.
	n.Must(os.Rename(dir+".down", dir))
	_, errWithdraw := port.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "first"})
	_, errCancel := port.Cancel(n.Ctx, &ferryv1.CancelRequest{Service: "echo", Key: "first"})
	_, errCall := port.Call(n.Ctx, &ferryv1.CallRequest{
		Call: &ferryv1.Call{From: "echo", To: "bank/echo", Key: "first", Payload: []byte("hello")}, Wait: true,
	})
	for _, err := range append(oldReads(), errWithdraw, errCancel, errCall) {
		wantFailure(t, err, connect.CodeDataLoss, ferryv1.Cause_CAUSE_HISTORY_LOST, ferryv1.Retry_RETRY_NEVER)
	}
}
