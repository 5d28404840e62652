package recall

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// The ledger has a block every 100 ms, and the key's date is that of dateHeight.
const blockMs, dateHeight, lastHeight = 100, 1000, 3000

var (
	key        = fmt.Sprintf("~t%d.late", dateHeight*blockMs/1000)
	errTooLate = errors.New("the request has ended")
)

// archived is a history in which each read takes a time, and the key's call settled at one height.
type archived struct {
	settled uint64
	takes   time.Duration
	reads   atomic.Int64
}

// attempt looks the key up for 30 s.
func (a *archived) attempt(c *Calls) (*ferryv1.CallStatus, error) {
	end := time.Now().Add(30 * time.Second)
	history := func(height uint64) (*ledgerv1.Block, error) {
		if time.Sleep(min(a.takes, time.Until(end))); !time.Now().Before(end) {
			return nil, errTooLate
		}
		a.reads.Add(1)
		block := &ledgerv1.Block{Height: height, TimeUnixMs: int64(height) * blockMs}
		if height == a.settled {
			place := event.Place{Peer: "customs", Pair: route.Pair{From: "echo", To: "clerk"}, Index: 1}
			block.Outcomes = (&event.Outcome{Place: place, Key: key}).AppendTo(nil)
		}
		return block, nil
	}
	return c.Complete(history, lastHeight, "echo", &ferryv1.CallStatus{Key: key, Stage: ferryv1.Stage_STAGE_FORGOTTEN})
}

func newCalls() *Calls {
	return New("port", func(timeMs int64) (uint64, error) { return uint64(timeMs / blockMs), nil })
}

func TestR7ASearchThatOutlastsItsRequestGoesOnWhereItWas(t *testing.T) {
	const first, last, window = dateHeight - 600, dateHeight + 1200, 1801
	for settled, want := range map[uint64]uint64{
		dateHeight: dateHeight, dateHeight - 1: dateHeight - 1, first: first, last: last, first - 1: 0, last + 1: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			c, a := newCalls(), &archived{settled: settled, takes: 2 * time.Second}
			status, err := a.attempt(c)
			for attempts := 1; errors.Is(err, errTooLate) && attempts < 100; attempts++ {
				status, err = a.attempt(c)
			}
			if err != nil || status.GetSettledHeight() != want || a.reads.Load() > window+4*mostAtOnce {
				t.Errorf("the call of block %d is %v after %d reads: %v", settled, status, a.reads.Load(), err)
			}
		})
	}
}

func TestR7ASearchOfADistantArchiveFitsOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status, err := (&archived{takes: 100 * time.Millisecond}).attempt(newCalls())
		if status.GetStage() != ferryv1.Stage_STAGE_FORGOTTEN {
			t.Errorf("a key that was never saved is %v: %v", status, err)
		}
	})
}
