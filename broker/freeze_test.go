package broker_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) thaw(aheadMs uint64) {
	f.Helper()
	f.admin(f.b, registry.Change{Thaw: &registry.Thaw{Peer: "a", AheadMs: aheadMs}})
}

func (f *fixture) pool() *mempool.Pool {
	target := txn.Target{Network: brokertest.Network, Ledger: "b"}
	return mempool.New(mempool.Config{
		Target: target, Verifiers: brokertest.Verifiers(), BlockSteps: f.b.Env.Steps, BlockBytes: f.b.Env.Bytes,
	}, f.b.View())
}

// pardoned requires b's mempool and b's block both to turn the delivery down.
func (f *fixture) pardoned(raw []byte) {
	f.Helper()
	f.equal(f.pool().Admit(raw).Admission, mempool.Invalid)
	f.unchanged(f.b, raw, broker.ErrPardoned)
}

func (f *fixture) freezes(raw []byte) {
	f.Helper()
	f.equal(f.pool().Admit(raw).Admission, mempool.Accepted)
	f.equal(f.b.Step(raw).Errors, []error{nil})
	_, frozen, _ := f.b.View().Receiver("a")
	f.equal(frozen, true)
}

// otherHistory runs a new ledger with a's keys from a time on, and returns every delivery that it could have made.
func (f *fixture) otherHistory(from time.Time, segments uint64) (deliveries [][]byte) {
	twin := newFixture(f.T, brokertest.Terms()).a
	twin.Env.Time = from
	for last := uint64(1); last <= segments; last++ {
		twin.Do(f.calls(0, "lost")...)
		for first := uint64(1); first <= min(last, 2); first++ {
			deliveries = append(deliveries, twin.Delivery("b", first, last))
		}
	}
	return deliveries
}

var gap = route.Message{Kind: route.Call, Pair: route.Pair{From: "app", To: "app"}, Index: 9}

func TestR15AThawPardonsAllOfALostHistoryAndNothingLater(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("clock ahead by ", ahead), func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.a.Do(f.calls(0, "ok")...)
			f.roundTrip()
			lost := f.otherHistory(f.b.Env.Time.Add(ahead), 20)
			f.freezes(lost[0])
			f.a.Do(f.calls(0, "ok")...)
			f.b.Env.Time = f.b.Env.Time.Add(time.Minute)
			f.thaw(uint64(ahead.Milliseconds()))

			// What the true history sealed during the freeze is as old, and is taken.
			f.equal(f.pool().Admit(f.a.Pending(f.b)[0]).Admission, mempool.Accepted)
			f.roundTrip()
			f.reasons(contract.Executed, contract.Executed)
			for _, raw := range lost {
				f.pardoned(raw)
			}
			f.freezes(f.otherHistory(f.b.Env.Time.Add(ahead), 1)[0])
			f.thaw(0)
			f.pardoned(lost[len(lost)-1])
		})
	}
}

func TestR15ASealThatAcksALaterSegmentIsNewWhateverItsTime(t *testing.T) {
	for _, acked := range []bool{false, true} {
		f := newFixture(t, brokertest.Terms())
		future := f.lie(route.Cursor{Segment: 1})
		f.freezes(future)
		f.thaw(math.MaxUint64)
		f.a.Do(f.calls(0, "ok")...)
		f.roundTrip()
		if acked {
			f.a.Do(f.calls(0, "ok")...)
			f.b.Receive(f.a)
		}
		f.pardoned(future)
		f.pardoned(f.lie(route.Cursor{}, gap))
		made, _, _ := f.a.View().Receiver("b")
		f.freezes(f.lie(made.Cursor, gap))
	}
}

func TestR15NewValidatorsInheritNoPardon(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.freezes(f.lie(route.Cursor{}, gap))
	f.thaw(math.MaxUint64)
	peer := f.b.View().Registry().Peers[0]
	for _, label := range []string{"next", "a"} {
		_, peer.Root = brokertest.Validators(label)
		f.admin(f.b, registry.Change{SetPeer: &peer})
	}
	f.a.Env.Time = f.b.Env.Time.Add(time.Second)
	f.freezes(f.lie(route.Cursor{}, gap))
}

// A pardoned delivery that continues the route must not take the place of the true one in the mempool.
func TestR15PardonedNonsenseCannotHoldUpARoute(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for range 3 {
		f.a.Do(f.calls(0, "ok")...)
	}
	unfrozen := maps.Clone(f.b.State)
	f.b.Step(f.a.Delivery("b", 1, 1))
	second := f.lie(route.Cursor{}, gap)
	f.b.State = unfrozen
	f.freezes(f.lie(route.Cursor{}, gap))
	f.b.Env.Time = f.a.Env.Time
	f.thaw(0)

	pool, before := f.pool(), maps.Clone(f.b.State)
	var admissions []mempool.Admission
	for _, raw := range [][]byte{
		f.a.Delivery("b", 1, 1), second, f.a.Delivery("b", 2, 2), second, f.a.Delivery("b", 3, 3),
	} {
		admissions = append(admissions, pool.Admit(raw).Admission)
	}
	f.equal(admissions,
		[]mempool.Admission{mempool.Accepted, mempool.Invalid, mempool.Accepted, mempool.Invalid, mempool.Accepted})
	f.equal(f.b.State, before)
}

// The first form of a thaw pardoned nothing, and ran only under rules 1.
func TestR15ABareThawThawsNothing(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.freezes(f.lie(route.Cursor{}, gap))
	f.codes(f.b.Step(f.b.Sign("admin", txn.Op{Kind: txn.Admin, Body: []byte(`{"thaw":"a"}`)})).Results, event.Rejected)
	f.unchanged(f.b, f.lie(route.Cursor{}, gap), broker.ErrFrozen)
}

// A thaw is up to people. An app is not told to retry until then, but work that was taken waits for it.
func TestR15AFreezeRefusesAppsForGoodAndHoldsHandlers(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	f.a.Do(f.calls(0, "stall+back")...)
	f.b.Receive(f.a)
	f.freezes(f.lie(route.Cursor{}, gap))
	f.stalling = false
	toA := f.calls(0, "ok")[0]
	toA.Peer.Ledger = "a"
	refusal := f.b.Do(toA)[0]
	f.equal([]any{refusal.Code, refusal.RetryAfter}, []any{event.PeerFrozen, time.Duration(0)})
	f.equal(f.pair(f.b, 0).Hold, ferryv1.Hold_HOLD_NOT_READY)
	f.thaw(0)
	f.roundTrip()
	f.reasons(contract.Executed)
}

// The false history's clock jumps ahead after the evidence, so its later seals look like those of a second restore.
func TestR15NoSealFromBeforeAThawFreezesAgain(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	evidence, afterJump := f.otherHistory(f.b.Env.Time, 1)[0], f.otherHistory(f.b.Env.Time.Add(time.Hour), 1)[0]
	f.freezes(evidence)
	f.thaw(0)
	f.pardoned(evidence)
	f.b.Step(afterJump)
	var wrong error
	if _, frozen, _ := f.b.View().Receiver("a"); frozen {
		wrong = errors.New("a seal that was made before the thaw has frozen the peer again")
	}
	openbug.Shows(t, "A false history whose clock jumped ahead can freeze a mended peer again", wrong)
}
