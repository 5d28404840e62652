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
	rules uint32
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
	services := map[string]contract.Contract{"app": {Execute: b.execute}}
	both := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services, Rules: b.rules},
		brokertest.Spec{Name: "b", Services: services, Rules: b.rules})
	return &fixture{T: t, a: both[0], b: both[1]}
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
		"two calls":                        {brood{calls: []int{2}}, 1},
		"from many lanes":                  {brood{calls: []int{3}}, 8},
		"the most calls":                   {brood{calls: []int{broker.MaxSends}}, 1},
		"the most, under the oldest rules": {brood{calls: []int{broker.MaxSends}, rules: broker.OldestRules}, 1},
		"several generations":              {brood{calls: []int{2, 2, 1}}, 1},
		"one larger call":                  {brood{calls: []int{1}, bytes: 900}, 1},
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

// These are more than the quota holds. No ledger waits for a stall limit.
func TestR8CallsThatMultiplyForGenerationsAllSettle(t *testing.T) {
	f := brood{calls: []int{4, 4, 4}}.ledgers(t)
	f.equal(f.fill(f.a, "b", 1)+f.fill(f.b, "a", 1), 300)
	for before := uint64(0); ; {
		for range 10 {
			f.roundTrip()
		}
		ab, ba := f.a.View().Routes()[0], f.b.View().Routes()[0]
		f.equal(ab.Settled+ba.Settled > before, true)
		if before = ab.Settled + ba.Settled; before == ab.Saved+ba.Saved {
			break
		}
	}
	ofA, ofB := f.generations(f.a, "b"), f.generations(f.b, "a")
	for _, both := range [][2][4]generation{{ofA, ofB}, {ofB, ofA}} {
		own, peers := both[0], both[1]
		f.equal([]int{own[0].executed + own[0].busy, own[3].busy}, []int{150, 0})
		// A run that was executed made all of its calls, and one that was told busy made none.
		for i := range 3 {
			f.equal(peers[i+1].executed+peers[i+1].busy, 4*own[i].executed)
		}
	}
	var wrong error
	if busy := ofA[0].busy + ofA[1].busy + ofA[2].busy + ofB[0].busy + ofB[1].busy + ofB[2].busy; busy > 0 {
		wrong = fmt.Errorf("%d calls were rolled back as busy", busy)
	}
	openbug.Shows(t, "Calls that multiply for several generations can outgrow a route's waitlist", wrong)
}

// generation counts how a brood's calls of one generation ended.
type generation struct{ executed, busy int }

// generations checks that each call which a ledger has saved has one outcome, in order, and counts those.
func (f *fixture) generations(l *brokertest.Ledger, peer string) (ends [4]generation) {
	f.Helper()
	outcomes, to := l.Outcomes(), contract.Address{Ledger: peer, Service: "app"}
	f.equal(uint64(len(outcomes)), l.View().Routes()[0].Saved)
	for i, outcome := range outcomes {
		f.equal(outcome.Index, uint64(i+1))
		number := slices.IndexFunc([]byte{0, 1, 2, 3}, func(number byte) bool {
			return outcome.Digest == txn.ContentDigest(to, 0, []byte{number})
		})
		if end := fmt.Sprintf("%v %s", outcome.Reason, outcome.Result); end == "executed " {
			ends[number].executed++
		} else {
			f.equal(end, "refused busy")
			ends[number].busy++
		}
	}
	return ends
}

func TestR8PastItsQuotaAnExecuteWaitsForASlowCallee(t *testing.T) {
	f, sent := brood{calls: []int{2}}.ledgers(t), 0
	for range 25 {
		f.a.Env.Steps = 400
		sent += f.fill(f.a, "b", 1)
		f.a.Env.Steps = 310
		f.roundTrip()
	}
	f.equal(f.pair(f.b, 0).HoldDetail, "not ready: window_full")
	f.allExecuted(3*sent, f.a, f.b)
}

func TestR8PastItsQuotaAnExecuteIsToldOfAStuckCallee(t *testing.T) {
	f := brood{calls: []int{2}, stuck: new(true)}.ledgers(t)
	for range 5 {
		f.fill(f.a, "b", 1)
		f.roundTrip()
	}
	for range 5 {
		f.roundTrip()
	}
	// The pair's window and twice the route's hold the calls of 720 runs.
	outcomes := f.a.Outcomes()
	f.equal([]any{len(outcomes), outcomes[719].Reason, string(outcomes[len(outcomes)-1].Result)},
		[]any{750, contract.Executed, contract.ErrBusy.Error()})
	f.equal([]any{f.b.View().Routes()[0].Unsealed, f.b.View().Due()}, []any{uint64(1280), false})
	ops := append(f.calls(0, "\x01"), f.echoes(1)...)
	ops[0].Peer.Ledger, ops[1].Peer.Ledger = "a", "a"
	f.codes(f.b.Do(ops...), event.Full, event.Saved)
}

func TestR8PastItsQuotaAnExecuteWaitsForASilentPeer(t *testing.T) {
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 400
	forward := contract.Contract{Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
		_, err := ctx.Send(contract.Request{To: contract.Address{Ledger: "c", Service: broker.Echo}})
		return nil, err
	}}
	services := map[string]contract.Contract{"app": forward}
	all := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services}, brokertest.Spec{Name: "c"})
	f, sent := &fixture{T: t, a: all[0], b: all[1]}, 0
	for range 50 {
		sent += saved(f.a.Do(f.calls(0, many("x", 20)...)...))
		f.roundTrip()
	}
	f.equal([]any{sent, f.pair(f.b, 0).Inbound}, []any{1000, uint64(160 + 2*400)})
	f.allExecuted(2*sent, all...)
}

func TestR8CallsThatOlderRulesListedArePlacedAfterAnUpgrade(t *testing.T) {
	f := brood{calls: []int{3}, rules: broker.OldestRules}.ledgers(t)
	sent := f.fill(f.a, "b", 1)
	f.b.Receive(f.a)
	f.equal(f.b.View().Routes()[0].Unsealed > 0, true)
	f.upgrade(f.b)
	f.allExecuted(4*sent, f.a, f.b)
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
