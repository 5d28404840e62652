package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// brood has each call that starts with a generation's number make that generation's calls back.
type brood struct {
	calls []int
	bytes int
	// stuck holds up the last generation.
	stuck *bool
	keys  *[]string
}

func (b brood) execute(ctx contract.Context, call contract.Call) ([]byte, error) {
	generation := int(call.Payload[0])
	if generation == len(b.calls) {
		if b.stuck != nil && *b.stuck {
			return nil, contract.ErrNotReady
		}
		return nil, nil
	}
	for range b.calls[generation] {
		child, err := ctx.Send(contract.Request{
			To: call.From, Payload: append([]byte{byte(generation + 1)}, make([]byte, b.bytes)...),
		})
		if err != nil {
			return nil, err
		}
		if b.keys != nil {
			*b.keys = append(*b.keys, child.Key)
		}
	}
	return nil, nil
}

func (b brood) ledgers(t *testing.T) *fixture {
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 640
	terms.PayloadBytes, terms.PairBytes, terms.RouteBytes = 1000, 16_000, 64_000
	return twoLedgers(t, terms, contract.Contract{Execute: b.execute})
}

// fill has an app send until it is refused, and returns how many calls were saved.
func (f *fixture) fill(l *brokertest.Ledger, peer string, lanes int) int {
	ops := f.calls(0, many("\x00", 400)...)
	for i := range ops {
		ops[i].Peer.Ledger, ops[i].Lane = peer, uint8(i%lanes)
	}
	return saved(l.Do(ops...))
}

// An outage has let both ledgers' apps fill their windows.
func TestR8HandlersThatSendMoreThanTheyGetDoNotDeadlock(t *testing.T) {
	for name, c := range map[string]struct {
		brood
		lanes int
	}{
		"two calls":           {brood{calls: []int{2}}, 1},
		"from many lanes":     {brood{calls: []int{3}}, 8},
		"the most calls":      {brood{calls: []int{broker.MaxSends}}, 1},
		"several generations": {brood{calls: []int{2, 2, 1}}, 1},
		"one larger call":     {brood{calls: []int{1}, bytes: 900}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := c.ledgers(t)
			due := f.fill(f.a, "b", c.lanes) + f.fill(f.b, "a", c.lanes)
			f.equal(due >= 300, true)
			for generation, i := due, 0; i < len(c.calls); i++ {
				generation *= c.calls[i]
				due += generation
			}
			for range 20 + due/100 {
				f.roundTrip()
			}
			outcomes := append(f.a.Outcomes(), f.b.Outcomes()...)
			rolledBack := func(o event.Outcome) bool { return o.Reason != contract.Executed }
			f.equal([]any{len(outcomes), slices.ContainsFunc(outcomes, rolledBack)}, []any{due, false})
			for _, l := range []*brokertest.Ledger{f.a, f.b} {
				f.equal([]any{l.View().Routes()[0].Frozen, l.View().Due()}, []any{"", false})
				for key := range l.State {
					if strings.ContainsRune("gj", rune(key[0])) {
						t.Fatalf("%s still has %q", l.Name, key)
					}
				}
			}
		})
	}
}

func TestR8CallsThatMultiplyForGenerationsAllSettle(t *testing.T) {
	f := brood{calls: []int{4, 4, 4}}.ledgers(t)
	due := (f.fill(f.a, "b", 1) + f.fill(f.b, "a", 1)) * (1 + 4 + 16 + 64)
	settled := func() int { return len(f.a.Outcomes()) + len(f.b.Outcomes()) }
	var wrong error
	for before := 0; wrong == nil && before < due; before = settled() {
		for range 20 {
			f.roundTrip()
		}
		if settled() == before {
			wrong = fmt.Errorf("after %d of %d outcomes, each ledger's handlers wait for the other's", before, due)
		}
	}
	openbug.Shows(t, "Calls that multiply for several generations between two ledgers can outgrow any bounded queue",
		wrong)
}

func TestR8AWaitlistIsBoundedAndKeepsOnlyItsPairWaiting(t *testing.T) {
	f := brood{calls: []int{2}, stuck: new(true)}.ledgers(t)
	for range 25 {
		f.fill(f.a, "b", 1)
		f.roundTrip()
	}
	// It holds twice the route's window, in whole runs, and then backpressure reaches the app.
	f.equal([]any{(f.b.View().Routes()[0].Unsealed + 1) / 2, f.fill(f.a, "b", 1)}, []any{uint64(640), 0})
	ops := append(f.calls(0, "\x01"), f.echoes(1)...)
	ops[0].Peer.Ledger, ops[1].Peer.Ledger = "a", "a"
	f.codes(f.b.Do(ops...), event.Full, event.Saved)
}

func TestR8NoCallIsWaitlistedForACallerThatHasRoom(t *testing.T) {
	f := brood{calls: []int{2}, stuck: new(true)}.ledgers(t)
	for range 10 {
		f.a.Do(f.calls(0, many("\x00", 10)...)...)
		f.roundTrip()
	}
	f.equal([]uint64{f.pair(f.b, 0).Inbound, f.b.View().Routes()[0].Unsealed}, []uint64{75, 0})
}

func TestR4ACancelFollowsAWaitlistedCall(t *testing.T) {
	var keys []string
	f := brood{calls: []int{2}, keys: &keys}.ledgers(t)
	f.fill(f.a, "b", 1)
	f.b.Receive(f.a)
	f.equal(f.b.View().Routes()[0].Unsealed, uint64(140))
	f.codes(f.b.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: keys[299]}), event.Done)
	for range 5 {
		f.roundTrip()
	}
	outcomes := f.b.Outcomes()
	f.equal([]any{len(outcomes), outcomes[298].Reason, outcomes[299].Reason},
		[]any{300, contract.Executed, contract.Cancelled})
}
