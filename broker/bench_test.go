package broker_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// BenchmarkCall is a call's three steps over state in memory, with parsing, hashing and signatures.
func BenchmarkCall(b *testing.B) {
	const perBlock = 1000
	for _, lanes := range []int{1, 256} {
		b.Run(strconv.Itoa(lanes)+"-pairs", func(b *testing.B) {
			accept := contract.Contract{Execute: func(contract.Context, contract.Call) ([]byte, error) {
				return []byte("cleared"), nil
			}}
			ledgers := brokertest.New(b, brokertest.Terms(),
				brokertest.Spec{Name: "a"},
				brokertest.Spec{Name: "b", Services: map[string]contract.Contract{"gate": accept}})
			source, destination := ledgers[0], ledgers[1]
			ops, payload := make([]txn.Op, perBlock), make([]byte, 300)
			b.ReportAllocs()
			for sent := 0; sent < b.N; sent += perBlock {
				for i := range ops {
					ops[i] = txn.Op{
						Kind: txn.Send, Service: "echo", Key: strconv.FormatUint(rand.Uint64(), 36),
						Peer: contract.Address{Ledger: "b", Service: "gate"}, Lane: uint8(rand.IntN(lanes)),
						Body: payload,
					}
				}
				source.Do(ops...)
				destination.Receive(source)
				if applied := source.Receive(destination).Stats.Applied; applied != perBlock {
					b.Fatalf("%d outcomes for %d calls", applied, perBlock)
				}
			}
		})
	}
}
