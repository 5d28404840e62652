package broker_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// R8, R17: what a pair's own record holds from rules 3 shows in no answer, also for calls that span the upgrade.
func TestWindowsAndLookUpsAreTheSameUnderRules2And3(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			stayed, upgraded := playWindows(t, seed, false), playWindows(t, seed, true)
			for i := range stayed {
				if !proto.Equal(stayed[i], upgraded[i]) {
					t.Fatalf("answer %d is %v under rules 2, and %v under rules 3", i, stayed[i], upgraded[i])
				}
			}
		})
	}
}

// playWindows crowds small windows with calls, cancels and late deliveries, and returns the answers after each block.
func playWindows(t *testing.T, seed uint64, upgrade bool) (answers []proto.Message) {
	const lanes, blocks = 3, 120
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairCalls, terms.PairBytes, terms.RouteCalls, terms.RouteBytes = 1000, 6, 1500, 24, 8000
	terms.IntakeMessages = 5
	execute := func(_ contract.Context, call contract.Call) ([]byte, error) {
		return make([]byte, 1000-len(call.Payload)), nil
	}
	services := map[string]contract.Contract{"app": {Execute: execute}}
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services, FirstRules: true},
		brokertest.Spec{Name: "b", Services: services, FirstRules: true})
	f, random := &fixture{T: t, a: ledgers[0], b: ledgers[1]}, rand.New(rand.NewPCG(seed, 0))
	for block := range blocks {
		at := random.IntN(2)
		l, peer := ledgers[at], ledgers[1-at]
		pending := peer.Pending(l)
		txs := pending[:random.IntN(len(pending)+1)]
		if l == f.a {
			ops := f.calls(uint8(random.IntN(lanes)), many(strings.Repeat("x", random.IntN(900)), random.IntN(4))...)
			cancel := txn.Op{Kind: txn.Cancel, Service: "app", Key: fmt.Sprint("k", f.keys-random.IntN(6))}
			txs = append(txs, l.Sign("gateway", append(ops, cancel)...))
		}
		if upgrade && block > blocks/4 && l.View().Registry().InForce().Rules == 2 {
			change := registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: 3}}}
			txs = append(txs, l.Sign("admin", txn.Op{Kind: txn.Admin, Body: change.Encode()}))
		}
		l.Step(txs...)
		view := l.View()
		f.equal(view.Routes()[0].GetFrozen(), "")
		answers = append(answers, view.Routes()[0])
		for lane := range uint32(lanes) {
			status := f.pair(l, lane)
			answers = append(answers, status)
			for index := range status.GetOutbound() {
				call, err := view.LookupIndex(&ferryv1.Pair{From: "a/app", To: "b/app", Lane: lane}, index+1)
				f.equal(err, nil)
				answers = append(answers, call)
			}
		}
	}
	f.equal(len(f.a.Outcomes()) > 10, true)
	f.equal(f.a.View().Registry().InForce().Rules == 3, upgrade)
	return answers
}

func TestAQuietPairsCallAndItsAckWriteNoRecordsOfTheirOwn(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	wrote := func(block brokertest.Block, tag byte) (count int) {
		for _, key := range block.Written {
			if key[0] == tag {
				count++
			}
		}
		return count
	}
	const call, pair = 'c', 'p'
	f.equal(wrote(f.a.Step(f.a.Sign("gateway", f.calls(0, "ok", "ok", "ok")...)), call), 1)
	f.b.Receive(f.a)
	f.equal(wrote(f.a.Receive(f.b), call), 1)
	f.equal(f.pair(f.b, 0).Window.Calls, uint64(3))
	f.a.Do(f.calls(1, "ok")...)
	f.equal(wrote(f.b.Receive(f.a), pair), 1)
	f.equal(f.pair(f.b, 0).Window.Calls, uint64(0))
}
