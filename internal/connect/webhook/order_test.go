package webhook_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

// reserved returns the indexes that a service would reserve for on lane 0, if it refuses only the offers whose verdicts
// it has had.
func (d *desk) reserved() (indexes []uint64) {
	ended := map[uint64]bool{}
	for _, e := range d.lane(0) {
		if e.Type == "call.verdict" {
			ended[e.Data.Index] = true
		} else if !ended[e.Data.Index] {
			indexes = append(indexes, e.Data.Index)
		}
	}
	return indexes
}

func (d *desk) send(port *client.Client, timeout time.Duration) client.Saved {
	saved, err := port.Send(d.Ctx, client.Call{From: "echo", To: "customs/desk", Timeout: timeout})
	d.Must(err)
	d.Until("the call has arrived", func() bool {
		pairs, err := d.Client("customs").Pairs(d.Ctx, &ferryv1.Pair{From: "port/echo", To: "customs/desk"})
		return err == nil && pairs[0].Received >= saved.Index
	})
	return saved
}

// The first copy's offer of call 1 is held up, and the call is cancelled. The service is too busy for its verdict.
func TestAnOfferThatALostCopyHasSentComesBeforeAnyLaterOneP13(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	held, late := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(late) })
	defer release()
	var refusals atomic.Int64
	d.interfere(func(w http.ResponseWriter, e *event) bool {
		busy := e.Type == "call.verdict" && len(d.lane(0)) == 0
		if e.Type == "call.offer" && e.Data.Index == 1 {
			close(held)
			<-late
		} else if busy {
			refusals.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return busy
	})
	d.start("hook")
	port := d.Client("port")
	first := d.send(port, time.Hour)
	<-held
	d.Process("hook").Kill()
	_, err := port.Cancel(d.Ctx, "echo", first.Key)
	d.Must(err)
	_, err = port.Await(d.Ctx, "echo", first)
	d.Must(err)
	d.Revive("hook")
	d.send(port, time.Hour)
	d.Until("call 2 is offered, or has waited", func() bool { return len(d.lane(0)) > 0 || refusals.Load() > 7 })
	release()
	d.Until("both calls have ended", func() bool { return len(d.lane(0)) == 4 })
	if got := d.reserved(); !slices.IsSorted(got) {
		t.Errorf("the service has reserved in the order %v", got)
	}
}

func TestACallWhosePassIsLostIsNotOfferedAfterALaterOneP13(t *testing.T) {
	t.Parallel()
	if err := loseAPass(t, registry.GuardedRules); err != nil {
		t.Error(err)
	}
}

func TestUnderRules7ACallWhosePassIsLostIsNotOfferedAfterALaterOneP13(t *testing.T) {
	t.Parallel()
	openbug.Shows(t, "Under rules 7, a webhook can be offered a call after a later one", loseAPass(t, 7))
}

// loseAPass has call 2 passed over while the ledger's clock is ahead, and that pass lost with the copy.
func loseAPass(t *testing.T, rules uint32) error {
	plan := testnet.Ledger("customs", [2]string{"desk", "worker"})
	plan.Rules = rules
	d := deskOn(testnet.Start(t, testnet.Ledger("port"), plan))
	d.OK("admin", "service", "set", "customs/desk", "--stall-limit", "1h")
	var offered atomic.Bool
	answer := make(chan struct{})
	d.interfere(func(_ http.ResponseWriter, e *event) bool {
		if e.Type == "call.offer" && e.Data.Index == 1 {
			offered.Store(true)
			<-answer
		}
		return false
	})
	d.start("hook")
	port, customs, control := d.Client("port"), d.Client("customs"), d.Control("customs")
	awaitBlocks := func(count uint64) {
		before, err := customs.Info(d.Ctx)
		d.Must(err)
		d.Until("blocks have gone by", func() bool {
			info, err := customs.Info(d.Ctx)
			return err == nil && info.Height >= before.Height+count
		})
	}
	upset := func(ahead time.Duration, lost float64) {
		_, err := control.SkewClock(d.Ctx, &simv1.SkewClockRequest{OffsetMs: ahead.Milliseconds()})
		d.Must(err)
		_, err = customs.Withdraw(d.Ctx, "desk", "a block with that time")
		d.Must(err)
		_, err = control.DropTransactions(d.Ctx, &simv1.DropTransactionsRequest{Share: lost})
		d.Must(err)
	}
	d.send(port, 2*time.Hour)
	d.Until("call 1 is offered", offered.Load)
	d.send(port, 5*time.Minute)
	d.send(port, 2*time.Hour)
	upset(10*time.Minute, 1)
	close(answer)
	if rules == 7 {
		d.hears(0, "offer 1", "offer 3")
	} else {
		awaitBlocks(25) // Call 3 must not be offered, so nothing else shows that the gateway has come to it.
	}
	d.Process("hook").Kill()
	d.Process("customs.gateway0").Kill()
	d.Revive("customs.gateway0")
	awaitBlocks(3) // The node drops a transaction only when it fills a block.
	_, err := control.DropTransactions(d.Ctx, &simv1.DropTransactionsRequest{})
	d.Must(err)
	upset(0, 0)
	d.Revive("hook")
	d.Until("all have ended", func() bool { return len(d.lane(0)) >= 6 })
	if got := d.reserved(); !slices.IsSorted(got) {
		return fmt.Errorf("the service has reserved in the order %v", got)
	}
	return nil
}
