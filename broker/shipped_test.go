package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These are faults that other cross-ledger systems have shipped.

func withTimeout(timeout time.Duration, ops []txn.Op) []txn.Op {
	for i := range ops {
		ops[i].Timeout = timeout
	}
	return ops
}

// R12.
func TestShippedABacklogResubmittedOutOfOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		f := newFixture(t, brokertest.Terms())
		for range 3 {
			f.a.Do(f.calls(0, "ok")...)
		}
		backlog := [][]byte{f.a.Delivery("b", 1, 1+greeting), f.a.Delivery("b", 3, 3), f.a.Delivery("b", 4, 4)}
		for range 3 {
			f.b.Step(backlog[order[0]], backlog[order[1]], backlog[order[2]])
		}
		f.runs(f.b, "run1 run2 run3")
	}
}

// R3.
func TestShippedAPanicAtTheHeadOfAPair(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "panic", "panic+back", "ok")...)
	f.roundTrip()
	f.reasons(contract.Failed, contract.Failed, contract.Executed)
	f.runs(f.b, "run3")
}

// R3, R9: the backlog expires in bounded blocks, and its pair goes on.
func TestShippedMassExpiry(t *testing.T) {
	const expiring, steps = 3000, 500
	f := newFixture(t, brokertest.Terms())
	f.a.Do(withTimeout(time.Minute, f.calls(0, many("ok", expiring)...))...)
	f.a.Do(withTimeout(24*time.Hour, f.calls(0, "ok"))...)
	f.b.Env.Time, f.b.Env.Steps = f.b.Env.Time.Add(time.Hour), steps
	for block := f.b.Receive(f.a); block.Due; block = f.b.Step() {
		f.equal(block.Stats.Steps, steps)
	}
	f.a.Receive(f.b)
	f.reasons(append(slices.Repeat([]contract.Reason{contract.Expired}, expiring), contract.Executed)...)
	f.runs(f.b, fmt.Sprint("run", expiring+1))
}

// R3.
func TestShippedADeadlineThatPassesInFlight(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "ok", "ok", "ok")
	ops[1].Timeout = time.Second
	f.a.Do(ops...)
	f.b.Env.Time = f.b.Env.Time.Add(time.Minute)
	f.roundTrip()
	f.reasons(contract.Executed, contract.Expired, contract.Executed)
}

// R3, R4: the destination's block time decides to the millisecond, however late the source thinks it is.
func TestShippedExpiryByAnotherClock(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(slices.Concat(withTimeout(time.Minute-time.Millisecond, f.calls(0, "ok")),
		withTimeout(time.Minute, f.calls(0, "ok")))...)
	f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.Add(1000*time.Hour), f.b.Env.Time.Add(time.Minute)
	f.a.Step()
	f.roundTrip()
	f.reasons(contract.Expired, contract.Executed)
}

// R10: whatever the source takes, the destination takes too, and one byte more is refused before it has an index.
func TestShippedOneByteOverALimit(t *testing.T) {
	terms := brokertest.Terms()
	terms.SegmentBytes, terms.DeliveryBytes = limit.LeastSegmentBytes, limit.LeastSegmentBytes+limit.ProofBytes
	terms.PayloadBytes = terms.SegmentBytes - route.MaxMessageOverhead
	f := newFixture(t, terms)
	largest := int(terms.PayloadBytes)
	f.codes(f.a.Do(f.calls(0, strings.Repeat("x", largest+1), strings.Repeat("x", largest))...),
		event.TooLarge, event.Saved)
	// Beside the largest payload, these bring a segment to its limit and past it a byte at a time.
	const sizes = 2 * route.MaxMessageOverhead
	for size := range sizes {
		f.a.Do(f.calls(0, strings.Repeat("x", largest-100), strings.Repeat("x", size))...)
	}
	f.unchanged(f.b, f.a.Delivery("b", 1, 3), broker.ErrTooLarge)
	for range 3 {
		f.roundTrip()
	}
	f.reasons(slices.Repeat([]contract.Reason{contract.Executed}, 1+2*sizes)...)
}

// R12: deliveries have no signer and no sequence, and each run of a gateway has a sequence of its own.
func TestShippedTwoCarriersSharingANonce(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	key := brokertest.Key("gateway")
	var batches [][]byte
	for id := range byte(2) {
		batch := txn.Batch{
			Session: txn.Session{Signer: [32]byte(key[32:]), ID: [16]byte{id}}, Sequence: 1, Ops: f.calls(0, "ok"),
		}
		batches = append(batches, batch.Sign(txn.Target{Network: brokertest.Network, Ledger: "a"}, key))
	}
	f.codes(f.a.Step(batches[1]).Results, event.Saved)
	f.codes(f.a.Step(batches[0]).Results, event.Saved)

	f.c.Do(f.calls(0, "ok")...)
	block := f.b.Step(f.a.Delivery("b", 1, 1), f.a.Delivery("b", 1, 1), f.c.Delivery("b", 1, 1),
		f.a.Delivery("b", 1, 2+greeting))
	f.equal(block.Errors, []error{nil, route.ErrReplay, nil, nil})
	f.equal(block.Stats.Decided, 3)
}

// R13: neither time, nor blocks, nor the peer's other traffic prunes a segment.
func TestShippedPayloadsPrunedBeforeDelivery(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(withTimeout(limit.Timeout, f.calls(0, "precious"))...)
	for range 100 {
		back := f.calls(0, "ok")
		back[0].Peer.Ledger = "a"
		f.b.Do(back...)
		f.a.Env.Time = f.a.Env.Time.Add(24 * time.Hour)
		f.a.Receive(f.b)
	}
	f.roundTrip()
	f.equal(string(f.a.Outcomes()[0].Result), "precious")
}

// R1.
func TestShippedRegisteringAgainResetsCounters(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok", "refuse")...)
	old := f.a.Delivery("b", 1, 1)
	f.roundTrip()
	for _, l := range []*brokertest.Ledger{f.a, f.b} {
		f.admin(l, registry.Change{SetService: &registry.Service{
			Name: "app", Contract: "app", Callers: []string{"a/*"},
		}})
		f.admin(l, registry.Change{SetPeer: &l.View().Registry().Peers[0]})
	}
	f.unchanged(f.b, old, route.ErrReplay)
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	source, destination := f.pair(f.a, 0), f.pair(f.b, 0)
	f.equal([]uint64{source.Outbound, source.Callback, source.Rollback, destination.Inbound, destination.Rollback},
		[]uint64{3, 3, 2, 3, 2})
}

// R14.
func TestShippedATrustRootThatExpiresWhileIdle(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for year := range 10 {
		f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.AddDate(1, 0, 0), f.b.Env.Time.AddDate(1, 0, 0)
		keys, root := brokertest.Validators(fmt.Sprint("year ", year))
		f.a.Keys = append(f.a.Keys, keys...)
		f.admin(f.a, registry.Change{Rotate: &root})
	}
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.reasons(contract.Executed)
}

// R3, R6: a handler that sends on its own pair, or back along it, is not run again from inside itself.
func TestShippedAHandlerThatReentersTheBroker(t *testing.T) {
	depth, failures := 0, 1
	enter := func(ctx contract.Context, what string, index uint64, to contract.Address) error {
		if depth++; depth > 1 {
			t.Errorf("%s %d ran inside another handler", what, index)
		}
		defer func() { depth-- }()
		if note(ctx, what, index); index > 2 || to.Ledger == "" {
			return nil
		}
		call, err := ctx.Send(contract.Request{To: to})
		note(ctx, "sent", call.Index)
		return err
	}
	service := contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if _, err := ctx.Send(contract.Request{To: call.To}); err == nil {
				t.Error("a service called itself")
			}
			return nil, enter(ctx, "run", call.Index, contract.Address{})
		},
		Callback: func(ctx contract.Context, outcome contract.Outcome) error {
			err := enter(ctx, "pay", outcome.Index, outcome.To)
			if failures--; failures == 0 {
				return errors.New("fails once, after it has sent")
			}
			return err
		},
		Query: func(state contract.Reader, _ []byte) ([]byte, error) { return state.Get("runs"), nil },
	}
	services := map[string]contract.Contract{"app": service}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	f.a.Do(f.calls(0, "", "")...)
	for range 4 {
		f.roundTrip()
	}
	f.runs(f.a, "pay1 sent3 pay2 sent4 pay3 pay4")
	f.runs(f.b, "run1 run2 run3 run4")
}
