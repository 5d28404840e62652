package webhook_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/client"
)

// Another copy may still be offering those calls. The gateway's part is tested in internal/gateway/offer.
func TestACopyThatTakesAPairDeliversItsEarlierVerdictsBeforeAnyOffer(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook")
	d.Process("hook").Kill()
	port := d.Client("port")
	_, err := port.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk", Timeout: time.Second})
	d.Must(err)
	_, err = port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk"})
	d.Must(err)
	var tries atomic.Int64
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		fails := e.Type == "call.verdict" && tries.Add(1) <= 5
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	d.Revive("hook")
	d.hears(0, "verdict 1 rolled_back expired", "offer 2", "verdict 2 executed cleared")
}
