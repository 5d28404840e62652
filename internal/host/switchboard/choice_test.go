package switchboard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

// depot is a board with one gateway.
type depot struct {
	Board
	t         *testing.T
	summonses atomic.Int64
	relays    byte
}

func newDepot(t *testing.T) *depot {
	d := &depot{t: t}
	d.Ledger, d.Summon = "customs", func(string) { d.summonses.Add(1) }
	return d
}

// relay adds one that takes some time for each of a lender's pieces, and counts its errands.
func (d *depot) relay(pace func(lender string) time.Duration) *atomic.Int64 {
	d.relays++
	who, errands := Party{Key: registry.Key{d.relays}, Owner: "carrier"}, new(atomic.Int64)
	go func() {
		_ = d.Stand(d.t.Context(), who, func(call *carriagev1.StandResponse) error {
			if call.Fetch != nil {
				errands.Add(1)
				go func() {
					_ = d.Supply(who, func() (*carriagev1.SupplyRequest, error) {
						if !wake.Sleep(d.t.Context(), pace(call.Fetch.Lender)) {
							return nil, io.EOF
						}
						return &carriagev1.SupplyRequest{Errand: call.Errand}, nil
					})
				}()
			}
			return nil
		})
	}()
	synctest.Wait()
	return errands
}

func taking(pace time.Duration) func(string) time.Duration {
	return func(string) time.Duration { return pace }
}

func onlyPortAnswers(lender string) time.Duration {
	if lender == "port" {
		return time.Millisecond
	}
	return time.Hour
}

func (d *depot) fetch(lender string, pieces uint32) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	return d.Fetch(ctx, Party{Gateway: true}, &carriagev1.FetchRequest{Lender: lender, Count: pieces},
		func([]byte) error { return nil })
}

func TestRelaysThatFailOrTrickleGoBehindASoundOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t)
		if err := d.fetch("port", 4); err == nil || d.summonses.Load() != 1 {
			t.Fatalf("with no relay: %v, and %d summonses", err, d.summonses.Load())
		}
		hung, slow := d.relay(taking(time.Hour)), d.relay(taking(time.Second))
		for range 4 {
			_ = d.fetch("port", 4)
		}
		if hung.Load() != 2 || slow.Load() != 2 || d.summonses.Load() != 5 {
			t.Fatalf("they had %d and %d errands, with %d summonses", hung.Load(), slow.Load(), d.summonses.Load())
		}
		sound := d.relay(taking(time.Millisecond))
		for range 10 {
			_ = d.fetch("port", 4)
		}
		if sound.Load() != 10 || d.summonses.Load() != 5 {
			t.Errorf("the sound relay had %d of 10 errands, with %d summonses", sound.Load(), d.summonses.Load())
		}
	})
}

func TestProbesOfLendersThatHangTakeOnlyTheirOwnPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const banks = 40
		d := newDepot(t)
		errands := d.relay(onlyPortAnswers)
		for n := range banks * (lenderProbes + 1) {
			go func() { _ = d.fetch(fmt.Sprint("bank", n%banks), 1) }()
		}
		if synctest.Wait(); errands.Load() != banks*lenderProbes {
			t.Errorf("the relay has %d probes, want %d", errands.Load(), banks*lenderProbes)
		}
		if err := errors.Join(d.fetch("port", 1), d.fetch("port", 4)); err != nil {
			t.Error(err)
		}
	})
}

// fetchBeside fetches from port while some lenders have as many errands as they can get, and supply none.
func fetchBeside(t *testing.T, banks int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t)
		d.relay(onlyPortAnswers)
		for n := range banks * RelayErrands {
			go func() { _ = d.fetch(fmt.Sprint("bank", n%banks), 4) }()
			synctest.Wait()
		}
		err = d.fetch("port", 4)
	})
	return err
}

func TestLendersThatHangAfterTheirProbesLeaveAPlace(t *testing.T) {
	for banks := 1; banks < 12; banks++ {
		if err := fetchBeside(t, banks); err != nil {
			t.Errorf("beside %d: %v", banks, err)
		}
	}
	openbug.Shows(t, "Several peers that trickle documents can hold up the others'", fetchBeside(t, 12))
}
