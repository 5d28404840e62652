package broker_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// BenchmarkBesidePending is a block of a thousand ordinary calls, on pairs that have so many pending.
func BenchmarkBesidePending(b *testing.B) {
	for _, pending := range []int{0, 1_000_000} {
		b.Run(strconv.Itoa(pending), func(b *testing.B) {
			desk := contract.Contract{Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
				_ = ctx.Defer() // Any other call is executed.
				return nil, nil
			}}
			both := brokertest.New(b, brokertest.Terms(), brokertest.Spec{Name: "a"},
				brokertest.Spec{Name: "b", Services: map[string]contract.Contract{"desk": desk}})
			source, destination, ops := both[0], both[1], make([]txn.Op, 1000)
			carry := func(long bool) {
				for i := range ops {
					ops[i] = txn.Op{
						Kind: txn.Send, Service: "echo", Key: fmt.Sprint(source.Env.Height, ".", i), Long: long,
						Peer: contract.Address{Ledger: "b", Service: "desk"}, Lane: uint8(i), Timeout: 100 * time.Hour,
					}
				}
				source.Do(ops...)
				destination.Receive(source)
				source.Receive(destination)
			}
			// Both cases have had as many calls.
			for sent := 0; sent <= 1_000_000; sent += len(ops) {
				carry(sent > 0 && sent <= pending)
			}
			for b.Loop() {
				carry(false)
			}
			if got := source.View().Routes()[0].Pending; got != uint64(pending) {
				b.Fatalf("%d calls are pending", got)
			}
		})
	}
}
