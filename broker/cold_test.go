package broker_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

const coldPeers, coldServices, coldPairs, coldPartOf = 14, 8, 3400, 8

// recorded is the blocks of one ledger that calls its peers and is called by them.
type recorded struct {
	ledger  *brokertest.Ledger
	genesis kv.Memory
	envs    []broker.Env
	blocks  [][][]byte
}

// record makes blocks of so many calls each way. Of those, hot are on one pair.
func record(b *testing.B, blocks, calls, hot int) recorded {
	services := map[string]contract.Contract{}
	for i := range coldServices {
		services["s"+strconv.Itoa(i)] = app.Contract()
	}
	var specs []brokertest.Spec
	for i := range 1 + coldPeers {
		specs = append(specs, brokertest.Spec{Name: "port-" + strconv.Itoa(i), Services: services})
	}
	ledgers := brokertest.New(b, brokertest.Terms(), specs...)
	own, peers := ledgers[0], ledgers[1:]
	own.PartOf = coldPartOf
	random := rand.New(rand.NewPCG(1, 2))
	popular, made := rand.NewZipf(random, 1.01, 2, coldPairs), uint32(0)
	call := func(rank int, to string) txn.Op {
		made++
		id, n := app.NewID(1, made), rank/coldPeers
		spec := app.Spec{PayloadBytes: 100 + random.Uint32N(400), ResultBytes: 36}
		return txn.Op{
			Kind: txn.Send, Service: "s" + strconv.Itoa(n%coldServices), Body: app.AppendPayload(nil, id, spec),
			Key:  txn.DatedKeyPrefix + strconv.FormatInt(own.Env.Time.Unix(), 10) + "." + app.Key(id, spec),
			Peer: contract.Address{Ledger: to, Service: "s" + strconv.Itoa(n/coldServices%coldServices)},
			Lane: uint8(n / coldServices / coldServices),
		}
	}
	r := recorded{ledger: own, genesis: maps.Clone(own.State)}
	for range blocks {
		outgoing, incoming := make([][]txn.Op, 9), make([][]txn.Op, coldPeers)
		for i := range calls {
			rank := 0
			if i >= hot {
				rank = int(popular.Uint64())
			}
			outgoing[i%9] = append(outgoing[i%9], call(rank, peers[rank%coldPeers].Name))
			incoming[rank%coldPeers] = append(incoming[rank%coldPeers], call(rank, own.Name))
		}
		var txs [][]byte
		for i, peer := range peers {
			batches := own.Pending(peer)
			for ops := range slices.Chunk(incoming[i], txn.MaxBatchOps) {
				batches = append(batches, peer.Sign("gateway", ops...))
			}
			peer.Step(batches...)
			if txs = append(txs, peer.Pending(own)...); i < len(outgoing) {
				txs = append(txs, own.Sign("gateway", outgoing[i]...))
			}
		}
		own.Step(txs...)
		r.envs, r.blocks = append(r.envs, own.Env), append(r.blocks, txs)
	}
	return r
}

// BenchmarkColdBlock runs a ledger's blocks as a validator does: on a real store, in parts, and with the processor's
// caches emptied before each. It gives the median block's time for each step, and that of its End.
func BenchmarkColdBlock(b *testing.B) {
	const warmUp = 10
	evicting := make([]byte, 64<<20)
	evict := func() {
		for i := 0; i < len(evicting); i += 64 {
			evicting[i]++
		}
	}
	for _, load := range []struct{ calls, hot int }{{830, 0}, {5000, 2500}} {
		b.Run(strconv.Itoa(3*load.calls)+"-steps", func(b *testing.B) {
			r := record(b, warmUp+b.N, load.calls, load.hot)
			s, err := store.Open(b.TempDir(), store.Options{})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			var parsing, running, ending []float64
			for i, raws := range r.blocks {
				draft := s.Begin()
				for key, value := range r.genesis {
					draft.Set([]byte(key), value)
				}
				r.genesis = nil
				began, txs := time.Now(), parseAll(b, r.ledger.Name, raws)
				parsed, ran := time.Since(began), time.Duration(0)
				block := r.ledger.Broker.Begin(draft, r.envs[i])
				for part := range slices.Chunk(txs, coldPartOf) {
					evict()
					began = time.Now()
					for _, tx := range part {
						if err := block.Apply(tx); err != nil {
							b.Fatal(err)
						}
					}
					block.Work(r.envs[i].Steps, r.envs[i].Bytes)
					ran += time.Since(began)
				}
				began = time.Now()
				out := block.End()
				ended := time.Since(began)
				draft.Seal()
				record := out.Record(r.envs[i].Height, r.envs[i].Time, r.envs[i].Time)
				if s.Commit(record) != nil || s.Attest(record) != nil {
					b.Fatal(s.Err())
				}
				if steps := float64(out.Stats.Steps); i >= warmUp {
					parsing, running = append(parsing, float64(parsed)/steps), append(running, float64(ran+ended)/steps)
					ending = append(ending, float64(ended.Microseconds()))
				}
			}
			for unit, values := range map[string][]float64{"parse-ns": parsing, "ns/op": running, "end-µs": ending} {
				slices.Sort(values)
				b.ReportMetric(values[len(values)/2], unit)
			}
		})
	}
}

func parseAll(b *testing.B, ledger string, raws [][]byte) (txs []*txn.Tx) {
	for _, raw := range raws {
		tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: ledger}, raw)
		if err == nil && tx.Delivery != nil {
			err = tx.Delivery.CheckChain()
		}
		if err != nil {
			b.Fatal(err)
		}
		txs = append(txs, tx)
	}
	return txs
}
