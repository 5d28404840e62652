package webhook_test

import (
	"net/http"
	"testing"

	"tidewater.example/ferry/client"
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
