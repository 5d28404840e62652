package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

func orderFor(handler string, index uint64, key string) skip.Order {
	return skip.Order{Height: 1, Call: skip.Call{Handler: handler, Index: index, Key: key, Pair: contract.Pair{
		From: contract.Address{Ledger: "a", Service: "app"}, To: contract.Address{Ledger: "b", Service: "app"},
	}}}
}

func signed(order skip.Order, ledger, signer string) []byte {
	return skip.Encode(order.Sign(txn.Target{Network: brokertest.Network, Ledger: ledger}, brokertest.Key(signer)))
}

// seenRuns is a watcher that keeps the name of each run.
type seenRuns []broker.Run

func (s *seenRuns) Started(run broker.Run) { *s = append(*s, run) }
func (*seenRuns) Panicked(any)             {}
func (*seenRuns) Reading()                 {}
func (*seenRuns) Ended()                   {}

func watch(l *brokertest.Ledger) *seenRuns {
	seen := new(seenRuns)
	l.Broker.Watch(seen)
	return seen
}

// order is zero if there was no such run.
func (s *seenRuns) order(handler string, index uint64) skip.Order {
	at := slices.IndexFunc(*s, func(r broker.Run) bool { return r.Handler == handler && r.Index == index })
	if at >= 0 {
		return (*s)[at].Order()
	}
	return skip.Order{}
}

// Each fixture is a history that the ledger may have after it has lost its blocks.
func TestR23AnOrderSparesAnotherCallThatGetsItsNumber(t *testing.T) {
	for handler, payload := range map[string]string{"Callback": "ok", "Rollback": "refuse", "Timer": "after 1"} {
		t.Run(handler, func(t *testing.T) {
			ran := func(orders []byte, vary func(*fixture, *txn.Op)) skip.Order {
				f := newFixture(t, brokertest.Terms())
				op := f.calls(0, payload)[0]
				if handler == "Timer" {
					f = deferring(t, brokertest.Terms())
					op = f.invocation(payload)
				}
				seen := watch(f.a)
				f.a.Env.Orders = orders
				vary(f, &op)
				f.a.Do(op)
				f.advance(time.Second)
				f.roundTrip()
				return seen.order(handler, 1)
			}
			same := func(*fixture, *txn.Op) {}
			later := func(f *fixture, _ *txn.Op) { f.advance(time.Second) }
			other := func(f *fixture, op *txn.Op) {
				if op.Key = "other"; handler == "Timer" {
					f.advance(time.Second) // It is due at the same time.
					op.Body = []byte("after 0")
				}
			}
			orders := signed(ran(nil, same), "a", "admin")
			got := []string{ran(orders, same).Handler, ran(orders, later).Handler, ran(orders, other).Handler}
			if !slices.Equal(got, []string{"", handler, handler}) {
				t.Errorf("for the same call, a later one and another, these ran: %q", got)
			}
		})
	}
}

// rehearsed returns the order against a handler of a that a fixture has yet to run, from a twin that runs it.
func rehearsed(t *testing.T, handler string, index uint64, story func(*fixture)) skip.Order {
	f := newFixture(t, brokertest.Terms())
	seen := watch(f.a)
	story(f)
	f.roundTrip()
	return seen.order(handler, index)
}

func TestR23ASkippedExecuteFailsAndItsServiceRestsForTheBlock(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok", "ok", "ok")...)
	f.b.Env.Orders = signed(orderFor("Execute", 2, ""), "b", "admin")
	f.b.Receive(f.a)
	f.runs(f.b, "run1")
	f.roundTrip()
	f.runs(f.b, "run1 run3")
	f.reasons(contract.Executed, contract.Failed, contract.Executed)
	f.equal(string(f.a.Outcomes()[1].Result), "skipped")
	f.runs(f.a, "lock1 lock2 lock3 pay1 refund2 pay3")
}

func TestR23ASkippedCallbackOrRollbackIsWaived(t *testing.T) {
	for handler, payload := range map[string]string{"Callback": "ok", "Rollback": "refuse"} {
		f := newFixture(t, brokertest.Terms())
		send := func(f *fixture) { f.a.Do(f.calls(0, payload, "ok")...) }
		send(f)
		f.a.Env.Orders = signed(rehearsed(t, handler, 1, send), "a", "admin")
		f.roundTrip()
		f.a.Step()
		f.runs(f.a, "lock1 lock2 pay2")
		outcomes := f.a.Outcomes()
		f.equal([]bool{outcomes[0].Waived, outcomes[1].Waived}, []bool{true, false})
	}
}

// Sound nodes let go of an order once its handler has returned. The command then takes it back, and says that nothing
// was skipped.
func TestR23AnOrderThatALiarKeptWaivesNothing(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.failing = true
	seen := watch(f.a)
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.equal(len(f.a.Outcomes()), 0)
	kept := seen.order("Callback", 1)
	other := kept
	other.Height++
	f.equal(f.a.Admin(registry.Change{VoidOrder: new(kept.ID())}).Code, event.Done)
	f.equal(f.a.Admin(registry.Change{VoidOrder: new(other.ID())}).Code, event.Done)
	f.failing, f.a.Env.Orders = false, signed(kept, "a", "admin")
	for range 30 {
		f.a.Step()
	}
	f.equal(f.a.Outcomes()[0].Waived, false)
	f.runs(f.a, "lock1 pay1")

	// A later order for the same call is another order.
	f.failing = true
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	other = seen.order("Callback", 2)
	f.equal(f.a.Admin(registry.Change{VoidOrder: new(other.ID())}).Code, event.Done)
	other.Height++
	f.a.Env.Orders = signed(other, "a", "admin")
	for range 30 {
		f.a.Step()
	}
	f.equal(f.a.Outcomes()[1].Waived, true)
}

func TestR23AVoidOrderIsRememberedWhileItIsInReach(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	void := func(height uint64) (heights []uint64) {
		f.a.Admin(registry.Change{VoidOrder: new(skip.Order{Height: height}.ID())})
		for _, id := range f.a.View().Registry().VoidOrders {
			heights = append(heights, id.Height)
		}
		return heights
	}
	const far = 3 * skip.Reach
	void(1)
	void(far)
	for f.a.Env.Height < skip.Reach-1 {
		f.a.Step()
	}
	f.equal(void(far), []uint64{1, far})
	f.equal(void(2), []uint64{far, 2})
}

func TestR23ASkippedSendRefusesItsKeyAndUsesNoIndex(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Env.Orders = signed(orderFor("Send", 0, "k2"), "a", "admin")
	calls := f.calls(0, "ok", "ok", "ok")
	results := f.a.Do(calls...)
	f.codes(results, event.Saved, event.Declined, event.Full)
	f.equal(results[1], event.Result{Code: event.Declined, Detail: "skipped"})
	f.equal(f.a.Do(calls[2])[0].Index, uint64(2))
	f.runs(f.a, "lock1 lock2")
}

func TestR23AnOrderIsObeyedOnlyAsTheAdminGaveIt(t *testing.T) {
	order, far := orderFor("Execute", 1, ""), orderFor("Execute", 1, "")
	far.Height += skip.Reach
	moved := skip.Decode(signed(orderFor("Execute", 2, ""), "b", "admin"))[0]
	moved.Index = 1
	whole := signed(order, "b", "admin")
	for name, orders := range map[string][]byte{
		"a gateway's": signed(order, "b", "gateway"), "for another ledger": signed(order, "a", "admin"),
		"for a far height": signed(far, "b", "admin"), "altered": skip.Encode(moved), "cut short": whole[:len(whole)-1],
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.a.Do(f.calls(0, "ok")...)
			f.b.Env.Orders = orders
			f.roundTrip()
			f.reasons(contract.Executed)
		})
	}
}
