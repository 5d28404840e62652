package webhook_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestARestoredServiceGetsNoOfferBeforeItsLostVerdicts(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.start("hook", "--from-block", "1")
	port := d.Client("port")
	d.call(port, 0, "crate")
	d.hears(0, "offer 1 crate", "verdict 1 executed crate cleared")
	d.Process("hook").Kill()
	d.forget()
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		if e.Data.Lane == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return e.Data.Lane == 0
	})
	d.Revive("hook")
	d.Eventually("doctor", "503")
	_, err := port.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: 1, Timeout: time.Minute})
	d.Must(err)
	var wrong error
	if len(d.lane(1)) > 0 {
		wrong = errors.New("a new call was offered before the service had its lost verdict again")
	}
	openbug.Shows(t, "A restored HTTP service gets new offers during its replay", wrong)
}
