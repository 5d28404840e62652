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
	"tidewater.example/ferry/internal/wire/limit"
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
			for ops := range slices.Chunk(incoming[i], limit.BatchOps) {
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

// timing is what one block took. running includes ending, and sealing the draft.
type timing struct {
	steps                    int
	parsing, running, ending time.Duration
}

// BenchmarkColdBlock runs a ledger's blocks as a validator does: on a real store, in parts, and with the processor's
// caches emptied before each. Other programs disturb that, so it takes each block's best of b.N replays.
func BenchmarkColdBlock(b *testing.B) {
	const warmUp, timed = 10, 30
	for _, load := range []struct{ calls, hot int }{{830, 0}, {5000, 2500}} {
		b.Run(strconv.Itoa(3*load.calls)+"-steps", func(b *testing.B) {
			r := record(b, warmUp+timed, load.calls, load.hot)
			var replays [][]timing
			for b.Loop() {
				replays = append(replays, r.replay(b))
			}
			var sum timing
			for i := warmUp; i < warmUp+timed; i++ {
				best := replays[0][i]
				for _, replay := range replays {
					took := replay[i]
					best.parsing, best.running = min(best.parsing, took.parsing), min(best.running, took.running)
					best.ending = min(best.ending, took.ending)
				}
				sum.steps, sum.parsing = sum.steps+best.steps, sum.parsing+best.parsing
				sum.running, sum.ending = sum.running+best.running, sum.ending+best.ending
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(sum.parsing)/float64(sum.steps), "parse-ns/step")
			b.ReportMetric(float64(sum.running)/float64(sum.steps), "run-ns/step")
			b.ReportMetric(float64(sum.ending.Microseconds())/timed, "end-µs")
		})
	}
}

func (r *recorded) replay(b *testing.B) (timings []timing) {
	s, err := store.Open(b.TempDir(), store.Options{})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	evicting := make([]byte, 64<<20)
	for i, raws := range r.blocks {
		draft, env := s.Begin(), r.envs[i]
		if i == 0 {
			for key, value := range r.genesis {
				draft.Set([]byte(key), value)
			}
		}
		began := time.Now()
		txs := parseAll(b, r.ledger.Name, raws)
		took := timing{parsing: time.Since(began)}
		var block *broker.Block
		for part := range slices.Chunk(txs, coldPartOf) {
			for i := 0; i < len(evicting); i += 64 {
				evicting[i]++
			}
			if began = time.Now(); block == nil {
				block = r.ledger.Broker.Begin(draft, env)
			}
			for _, tx := range part {
				if err := block.Apply(tx); err != nil {
					b.Fatal(err)
				}
			}
			block.Work(env.Steps, env.Bytes)
			took.running += time.Since(began)
		}
		began = time.Now()
		out := block.End()
		took.steps, took.ending = out.Stats.Steps, time.Since(began)
		draft.Seal()
		took.running += time.Since(began)
		timings = append(timings, took)
		if record := out.Record(env.Height, env.Time, env.Time); s.Commit(record) != nil || s.Attest(record) != nil {
			b.Fatal(s.Err())
		}
	}
	return timings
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
