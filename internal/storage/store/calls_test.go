package store

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// storedLedger is a broker on a store, whose history goes to an archive that costs nothing.
type storedLedger struct {
	*brokertest.Ledger
	store *Store
	dir   string
}

// step makes a block, and returns its deliveries and how many calls it settled.
func (l *storedLedger) step(b *testing.B, transactions [][]byte) (deliveries [][]byte, settled int) {
	d := l.store.Begin()
	if l.Env.Height, l.Env.Time = d.Height(), l.Env.Time.Add(l.Env.Interval); d.Height() == 1 {
		for key, value := range l.State {
			d.Set([]byte(key), value)
		}
	}
	making := l.Broker.Begin(d, l.Env)
	for _, raw := range transactions {
		tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: l.Name}, raw)
		must(b, err)
		must(b, making.Apply(tx))
	}
	out := making.End()
	d.Seal()
	commitment := route.Commit(out.Statements)
	attestation, err := quorum.Attest(l.View().Registry().Root, l.Keys,
		quorum.Header{Height: l.Env.Height, TimeMs: l.Env.Time.UnixMilli(), Commitment: commitment.Root()})
	must(b, err)
	record := &ledgerv1.Block{
		Height: l.Env.Height, Results: out.Events.Results, Outcomes: out.Events.Outcomes, Verdicts: out.Events.Verdicts,
		Statements: out.Statements, Attestation: attestation,
	}
	must(b, l.store.Commit(record))
	must(b, l.store.Attest(record))
	must(b, l.store.Forget(l.Env.Height))
	for i, segment := range out.Segments {
		deliveries = append(deliveries,
			route.EncodeDelivery(segment.Previous, [][]byte{segment.Body}, commitment.Prove(i, attestation)))
	}
	return deliveries, out.Stats.Applied
}

// BenchmarkCalls settles one call an operation between two brokers on real stores, at 10,000 a block over 256 pairs.
// It logs the cost of each tenth of the run, for both ends together. Give it -benchtime 200000000x.
func BenchmarkCalls(b *testing.B) {
	const perBlock, perBatch = 10_000, 1000
	for name, newKey := range map[string]func(time.Time) string{
		"own": func(time.Time) string { return rand.Text() }, "dated": txn.NewDatedKey,
	} {
		b.Run(name, func(b *testing.B) {
			accept := contract.Contract{Execute: func(contract.Context, contract.Call) ([]byte, error) {
				return []byte("cleared"), nil
			}}
			var ends []*storedLedger
			for _, l := range brokertest.New(b, registry.DefaultTerms(100_000, 48<<20, time.Second),
				brokertest.Spec{Name: "a"},
				brokertest.Spec{Name: "b", Services: map[string]contract.Contract{"gate": accept}}) {
				l.Env.Steps, l.Env.Bytes = 100_000, 48<<20
				end := &storedLedger{Ledger: l, dir: b.TempDir()}
				end.store, ends = mustOpen(b, end.dir, Options{}), append(ends, end)
				defer end.store.Close()
			}
			source, destination := ends[0], ends[1]
			window := registry.Change{SetKeyWindowS: 120}
			source.step(b, [][]byte{source.Sign("admin", txn.Op{Kind: txn.Admin, Body: window.Encode()})})

			ops, payloads := make([]txn.Op, perBatch), make([]byte, perBlock*100)
			_, _ = rand.Read(payloads)
			var toSource, toDestination [][]byte
			var settled, reported int
			cpu, written := usage()
			for block := 1; block <= b.N/perBlock; block++ {
				for batch := range perBlock / perBatch {
					for i := range ops {
						ops[i] = txn.Op{
							Kind: txn.Send, Service: broker.Echo, Key: newKey(source.Env.Time),
							Body: payloads[100*(batch*perBatch+i):][:100],
							Peer: contract.Address{Ledger: "b", Service: "gate"}, Lane: uint8(mathrand.IntN(256)),
						}
					}
					toSource = append(toSource, source.Sign("gateway", ops...))
				}
				sealed, applied := source.step(b, toSource)
				toSource, _ = destination.step(b, toDestination)
				if toDestination, settled = sealed, settled+applied; settled < (block-2)*perBlock {
					b.Fatalf("%d calls have settled after %d blocks", settled, block)
				}
				if block%max(3, b.N/perBlock/10) == 0 {
					nowCPU, nowWritten := usage()
					state := source.store.tables.bytes.Load() + destination.store.tables.bytes.Load()
					calls := int64(settled - reported)
					fmt.Printf("%d calls: %v and %d bytes written each; state %d MB, all files %d MB\n", settled,
						(nowCPU-cpu)/time.Duration(calls), (nowWritten-written)/calls, state/1e6,
						(bytesIn(source.dir)+bytesIn(destination.dir))/1e6)
					cpu, written, reported = nowCPU, nowWritten, settled
				}
			}
		})
	}
}
