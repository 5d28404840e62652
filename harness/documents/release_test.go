package documents_test

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

// runAs starts the processes whose names begin so anew, with a binary. An empty one is this release's.
func (w *world) runAs(binary, prefix string) {
	specs := launch.Specs(w.Layout, slices.DeleteFunc(w.Network.Processes(), func(p netfile.Process) bool {
		return !strings.HasPrefix(p.Name, prefix)
	}))
	for i := range specs {
		specs[i].Binary = binary
		if w.Process(specs[i].Name) != nil {
			w.Stop(specs[i].Name)
		}
	}
	w.Must(w.Group.StartAll(w.Ctx, specs))
}

// buildWithoutDocuments compiles 0.6.0. A ledger still guards against its gateways, which drop attachments.
func buildWithoutDocuments(t *testing.T) (binary string) {
	return testnet.Build(t, filepath.Join(testnet.Source(t, "56d5d29148a68384ab90a32f7ceb1c6eb03508e4"), "cmd/ferry"))
}

// startBesideRules6 has the last release found the ledger older, which this one would lift.
func startBesideRules6(t *testing.T) *world {
	released, older := testnet.BuildLastRelease(t, "cmd/ferry"), plan("older")
	older.Rules = 6
	turn.Wait(t, 7)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	w := &world{Net: &testnet.Net{Operator: testnet.New(t), Ctx: ctx}}
	t.Cleanup(cancel)
	t.Cleanup(w.LogOnFailure)
	var err error
	w.Network, err = netfile.Generate(w.Layout,
		netfile.Plan{Name: "test", Ledgers: []netfile.LedgerPlan{older, plan("port")}, Relays: 1})
	w.Must(err)
	w.Must(process.Found(w.Network, ""))
	w.Start("port.node0", "port.gateway0", "port.gateway1", "relay-0")
	w.runAs(released, "older.")
	w.port = w.Client("port")
	return w
}

func TestA2APeerUnderRules6IsCalledAndSentNoDocument(t *testing.T) {
	t.Parallel()
	w := startBesideRules6(t)
	call := client.Call{From: "echo", To: "older/echo", Key: "k", Attachments: w.upload(w.port, random(100))}

	w.Eventually("admin show older", "in force rules 6")
	w.expectEnd(client.Call{From: "echo", To: "older/echo"}, 0, "")
	w.Expect("call older/echo port/echo", 0, "executed")
	brief, cancel := context.WithTimeout(w.Ctx, 2*time.Second)
	defer cancel()
	if _, err := w.port.Send(brief, call); err == nil {
		t.Fatal("a call with a document is saved for the older peer")
	}
	if _, err := w.Link("port", w.Token("port")).Call(w.Ctx, &ferryv1.CallRequest{Call: &ferryv1.Call{
		From: "echo", To: "older/echo", Key: "bare", Attachments: call.Attachments,
	}}); err == nil || !strings.Contains(err.Error(), "documents") {
		t.Errorf("the refusal is %v", err)
	}
	old := w.Client("older")
	_, err := old.Upload(w.Ctx, client.Document{Service: "echo", Content: bytes.NewReader([]byte("x"))})
	w.expectRefusal(err, ferryv1.Cause_CAUSE_INVALID)
	_, err = old.Send(w.Ctx, client.Call{From: "echo", To: "port/echo", Attachments: call.Attachments})
	w.expectRefusal(err, ferryv1.Cause_CAUSE_INVALID)
}

func TestA2NoProcessThatKnowsNoDocumentsLosesOne(t *testing.T) {
	t.Parallel()
	released := buildWithoutDocuments(t)
	w := start(t, nil)
	call := client.Call{From: "echo", To: "customs/echo", Key: "waits", Attachments: w.upload(w.port, random(100))}

	// A gateway drops the attachments, so the ledger refuses what it sends.
	w.runAs(released, "port.gateway0")
	if _, err := w.Link("port", w.Token("port")).Call(w.Ctx, &ferryv1.CallRequest{Call: &ferryv1.Call{
		From: "echo", To: "customs/echo", Key: "dropped", Attachments: call.Attachments,
	}}); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Fatalf("the older gateway answers %v", err)
	}
	w.runAs("", "port.gateway0")

	// A relay carries the call and not its document, so the call waits.
	w.runAs(released, "relay")
	_, err := w.port.Send(w.Ctx, call)
	w.Must(err)
	w.Eventually("trace waits", "no relay that carries documents")
	w.runAs("", "relay")
	w.expectEnd(call, 0, "")
}

func TestA2APeersDocumentDoesNotShutOutAServicesOlderGateways(t *testing.T) {
	t.Parallel()
	released := buildWithoutDocuments(t)
	w := start(t, nil)
	w.runAs(released, "customs.gateway")
	w.expectEnd(client.Call{From: "echo", To: "customs/echo"}, 0, "")
	_, err := w.port.Send(w.Ctx,
		client.Call{From: "echo", To: "customs/echo", Key: "k", Attachments: w.upload(w.port, random(10))})
	w.Must(err)
	w.Eventually("trace k", "for its document")
	w.Expect("call customs/echo port/echo", 0, "executed")

	// Once the service has the document, an app could attach it.
	w.runAs("", "customs.gateway1")
	w.Eventually("trace k", "executed")
	if _, err := w.Link("customs", w.Token("customs")).Call(w.Ctx, &ferryv1.CallRequest{
		Call: &ferryv1.Call{From: "echo", To: "port/echo", Key: "dropped"},
	}); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Errorf("the older gateway answers %v", err)
	}
}
