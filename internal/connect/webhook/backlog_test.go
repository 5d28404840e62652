package webhook_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// The verdicts take twice the stall limit. Another copy may have any of those calls in hand, so they come first.
func TestANewCallDoesNotStallBehindTheVerdictsOfABacklogThatExpired(t *testing.T) {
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
		verdicts.Load() < backlog {
		t.Errorf("after %d verdicts, the new call ended as %v", verdicts.Load(), status)
	}
}

func TestACallDoesNotStallWhileItWaitsForAConnectionW5(t *testing.T) {
	t.Parallel()
	const lanes, limit = 16, 5 * time.Second
	d := newDesk(t)
	d.OK("admin", "service", "set", "customs/desk", "--stall-limit", limit.String())
	d.interfere(func(_ http.ResponseWriter, e *event) bool {
		if e.Type == "call.offer" {
			time.Sleep(2 * limit / lanes)
		}
		return false
	})
	d.start("hook", "--connections", "1")
	port := d.Client("port")
	var calling sync.WaitGroup
	for lane := range uint8(lanes) {
		calling.Go(func() {
			status, err := port.Call(d.Ctx, client.Call{From: "echo", To: "customs/desk", Lane: lane})
			if status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
				t.Errorf("lane %d: %v, %v", lane, status.GetReason(), err)
			}
		})
	}
	calling.Wait()
}
