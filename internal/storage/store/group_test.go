package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each store drops the members of ended groups at its own checkpoints, and keys are sent again all the while.
func TestNodesThatCheckpointApartForgetAlike(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a"}, brokertest.Spec{Name: "b"})
	a, b, genesis := ledgers[0], ledgers[1], maps.Clone(ledgers[0].State)
	var nodes []*Store
	for _, generationBytes := range []int{tiny, 20 * tiny, 0} {
		s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: generationBytes})
		defer s.Close()
		nodes = append(nodes, s)
	}
	window := registry.Change{SetKeyWindowS: 20}
	raws := [][]byte{a.Sign("admin", txn.Op{Kind: txn.Admin, Body: window.Encode()})}
	var sent []txn.Op
	answers := map[event.Code]int{}
	for range 100 {
		want := a.Step(raws...)
		for _, result := range want.Results {
			answers[result.Code]++
		}
		digests := map[[32]byte]bool{}
		for _, s := range nodes {
			d := s.Begin()
			for _, key := range slices.Sorted(maps.Keys(genesis)) {
				d.Set([]byte(key), genesis[key])
			}
			making := a.Broker.Begin(d, a.Env)
			for _, raw := range raws {
				tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: a.Name}, raw)
				must(t, err)
				must(t, making.Apply(tx))
			}
			results := making.End().Events.Results
			digests[d.Digest()] = true
			d.Seal()
			must(t, s.Commit(recordAt(a.Env.Height, "")))
			must(t, s.Attest(recordAt(a.Env.Height, "")))
			sameState := a.Env.Height%7 > 0 || maps.EqualFunc(exported(t, s), a.State, bytes.Equal)
			if !sameState || len(digests) > 1 || !bytes.Equal(results, want.Events.Results) {
				t.Fatalf("the nodes differ after block %d", a.Env.Height)
			}
		}
		genesis = nil
		b.Receive(a)
		var ops []txn.Op
		for range 10 {
			sent = append(sent, txn.Op{
				Kind: txn.Send, Service: broker.Echo, Peer: contract.Address{Ledger: "b", Service: broker.Echo},
				Key: txn.NewDatedKey(a.Env.Time.Add(-time.Duration(random.IntN(3)) * time.Second)),
			})
			ops = append(ops, sent[len(sent)-1], sent[random.IntN(len(sent))])
		}
		raws = append(b.Pending(a), a.Sign("gateway", ops...))
	}
	if answers[event.Forgotten] == 0 || answers[event.Known] == 0 || answers[event.Saved] != len(sent)-10 {
		t.Errorf("the answers were %v", answers)
	}
}
