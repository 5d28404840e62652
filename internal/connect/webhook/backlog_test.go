package webhook_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestANewCallDoesNotWaitForTheVerdictsOfABacklogThatExpired(t *testing.T) {
	t.Parallel()
	const backlog = 200
	d := newDesk(t)
	d.start("hook")
	d.Process("hook").Kill()
	port := d.Client("port")
	var expiring errgroup.Group
	for range backlog {
		expiring.Go(func() error {
			_, err := port.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk", Timeout: time.Second})
			return err
		})
	}
	d.Must(expiring.Wait())

	var verdicts atomic.Int64
	d.interfere(func(_ http.ResponseWriter, e *event) bool {
		if e.Type == "call.verdict" {
			verdicts.Add(1)
			time.Sleep(300 * time.Millisecond)
		}
		return false
	})
	d.Revive("hook")
	if status := d.call(port, 0, "new"); status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED ||
		verdicts.Load() >= backlog {
		t.Errorf("after %d verdicts, the new call ended as %v", verdicts.Load(), status)
	}
}
