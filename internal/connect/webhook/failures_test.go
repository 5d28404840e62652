package webhook_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestTheStatusAloneAnswersAVerdict(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		if e.Type == "call.verdict" {
			w.Header().Set("Content-Encoding", "gzip")
		}
		return false
	})
	d.start("hook")
	d.call(d.Client("port"), 0, "a")
	d.hears(0, "offer 1 a", "verdict 1 executed a cleared")
	d.call(d.Client("port"), 0, "b")
	d.hears(0, "offer 1 a", "verdict 1 executed a cleared", "offer 2 b", "verdict 2 executed b cleared")
}

func TestAnOffersTroubleEndsWithItsCall(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.interfere(func(_ http.ResponseWriter, e *event) bool { return e.Type == "call.offer" })
	d.start("hook")
	port := d.Client("port")
	saved, err := port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk"})
	d.Must(err)
	d.Eventually("doctor", "is no vote")
	_, err = port.Cancel(d.Ctx, "echo", saved.Key)
	d.Must(err)
	d.Eventually("doctor", "Found 0 problems")
}

func TestANewCallIsOfferedWhileOldVerdictsAreDelivered(t *testing.T) {
	t.Parallel()
	const calls = 400
	d := newDesk(t)
	d.start("hook")
	state := filepath.Join(d.Layout.Data, "webhooks", "customs/desk")
	d.Process("hook").Kill()
	behind, err := os.ReadFile(state)
	d.Must(err)
	d.Revive("hook")
	port := d.Client("port")
	sender := port.NewSender()
	for range calls {
		_, err := sender.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk"})
		d.Must(err)
	}
	d.Until("all has come", func() bool { return d.count() == 2*calls })
	var repeats atomic.Int64
	d.interfere(func(_ http.ResponseWriter, e *event) bool {
		if e.Type == "call.verdict" {
			wake.Sleep(d.Ctx, 200*time.Millisecond) // The service is slow.
			repeats.Add(1)
		}
		return false
	})
	// This is the file of a copy that has been away while another served.
	d.Process("hook").Kill()
	d.Must(os.WriteFile(state, behind, 0o600))
	d.Revive("hook")
	d.Until("the pair is behind", func() bool { return repeats.Load() > 10 })
	if status := d.call(port, 0, "new"); string(status.Result) != "cleared" {
		t.Errorf("the new call ended as %v", status)
	}
}
