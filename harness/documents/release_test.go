package documents_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// runAs starts the processes whose names begin so again, with a binary. An empty one is this release's.
func (w *world) runAs(binary, prefix string) {
	specs := launch.Specs(w.Layout, slices.DeleteFunc(w.Network.Processes(), func(p netfile.Process) bool {
		return !strings.HasPrefix(p.Name, prefix)
	}))
	for i := range specs {
		specs[i].Binary = binary
		w.Stop(specs[i].Name)
	}
	w.Must(w.Group.StartAll(w.Ctx, specs))
}

func TestA2NoProcessOfTheLastReleaseLosesADocument(t *testing.T) {
	t.Parallel()
	released := testnet.BuildOldestRelease(t, "cmd/ferry")
	older := plan("older")
	older.Rules = broker.OldestRules
	w := start(t, nil, older)
	call := client.Call{From: "echo", To: "older/echo", Key: "k", Attachments: w.upload(w.port, random(100))}

	// A peer is sent none, and has nowhere to put one.
	w.runAs(released, "older.")
	w.expectEnd(client.Call{From: "echo", To: "older/echo"}, 0, "")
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
	call.To, call.Key = "customs/echo", "waits"
	_, err = w.port.Send(w.Ctx, call)
	w.Must(err)
	w.Eventually("trace waits", "no relay that carries documents")
	w.runAs("", "relay")
	w.expectEnd(call, 0, "")
}

func TestA2APeersDocumentDoesNotShutOutAServicesOlderGateways(t *testing.T) {
	t.Parallel()
	released := testnet.BuildOldestRelease(t, "cmd/ferry")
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
