package broker_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// The shape of one ledger at the consortium's peak: each block has two calls to and from each peer.
const meshPeers, meshServices, meshCallsPerRoute, meshBlocks = 59, 8, 2, 200

// mesh is a hub's first state, and its blocks with their transactions parsed and their proofs checked.
type mesh struct {
	hub       *broker.Broker
	verifiers *route.Verifiers
	genesis   kv.Memory
	envs      []broker.Env
	blocks    [][]*txn.Tx
}

func recordMesh(b *testing.B) mesh {
	count := func(ctx contract.Context, pair contract.Pair) {
		ctx.Set(pair.From.Ledger, append(ctx.Get(pair.From.Ledger)[:0], "counted"...))
	}
	app := contract.Contract{
		Send: func(ctx contract.Context, call contract.Call) error { count(ctx, call.Pair); return nil },
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			count(ctx, call.Pair)
			return call.Payload[:32], nil
		},
		Callback: func(ctx contract.Context, outcome contract.Outcome) error { count(ctx, outcome.Pair); return nil },
	}
	services, specs := map[string]contract.Contract{}, make([]brokertest.Spec, 1+meshPeers)
	for i := range meshServices {
		services[fmt.Sprint("service-", i)] = app
	}
	for i := range specs {
		specs[i] = brokertest.Spec{Name: fmt.Sprint("ledger-", i), Services: services}
	}
	ledgers := brokertest.New(b, brokertest.Terms(), specs...)
	hub, random := ledgers[0], rand.New(rand.NewPCG(1, 2))
	calls := func(to *brokertest.Ledger) (ops []txn.Op) {
		service := func() string { return fmt.Sprint("service-", random.IntN(meshServices)) }
		for range meshCallsPerRoute {
			ops = append(ops, txn.Op{
				Kind: txn.Send, Service: service(), Key: txn.NewDatedKey(hub.Env.Time),
				Peer: contract.Address{Ledger: to.Name, Service: service()}, Body: make([]byte, 250),
			})
		}
		return ops
	}
	m := mesh{verifiers: brokertest.Verifiers(), genesis: maps.Clone(hub.State)}
	m.hub = broker.New(broker.Config{
		Network: brokertest.Network, Ledger: hub.Name, Contracts: services, Verifier: m.verifiers,
	})
	for range meshBlocks {
		var raws [][]byte
		var ops []txn.Op
		for _, peer := range ledgers[1:] {
			peer.Step(append(hub.Pending(peer), peer.Sign("gateway", calls(hub)...))...)
			raws, ops = append(raws, peer.Pending(hub)...), append(ops, calls(peer)...)
		}
		raws = append(raws, hub.Sign("gateway", ops...))
		hub.Step(raws...)
		txs := make([]*txn.Tx, len(raws))
		for i, raw := range raws {
			txs[i], _ = txn.Parse(txn.Target{Network: brokertest.Network, Ledger: hub.Name}, raw) // Step has parsed it
		}
		m.envs, m.blocks = append(m.envs, hub.Env), append(m.blocks, txs)
	}
	return m
}

// BenchmarkMesh is one block of a ledger with many peers and small segments, on a real store. It leaves out
// what the mempool has done before the block, and the disk after it.
func BenchmarkMesh(b *testing.B) {
	m := recordMesh(b)
	b.ReportAllocs()
	b.ResetTimer()
	for made := 0; made < b.N; made += meshBlocks {
		m.replay(b, min(meshBlocks, b.N-made))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*meshPeers*meshCallsPerRoute), "ns/call")
}

func (m *mesh) replay(b *testing.B, blocks int) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	b.StopTimer()
	s, err := store.Open(b.TempDir(), store.Options{Logger: slog.New(slog.DiscardHandler)})
	must(err)
	defer s.Close()
	for i, txs := range m.blocks[:blocks] {
		draft := s.Begin()
		if i == 0 {
			for key, value := range m.genesis {
				draft.Set([]byte(key), value)
			}
		}
		view := m.hub.View(draft)
		for _, tx := range txs[:len(txs)-1] {
			receiver, _, _ := view.Receiver(tx.Delivery.Seal.Source)
			_, err := receiver.Check(m.verifiers, tx.Delivery)
			must(err)
		}
		b.StartTimer()
		block := m.hub.Begin(draft, m.envs[i])
		for _, tx := range txs {
			must(block.Apply(tx))
		}
		block.End()
		draft.Seal()
		b.StopTimer()
		record := &ledgerv1.Block{Height: uint64(i + 1)}
		must(s.Commit(record))
		must(s.Attest(record))
	}
}
