package broker_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestPendingLegsAreListedInPagesThatAnyClientTakes(t *testing.T) {
	// A gRPC client takes 4 MiB, and ledgers with the longest names would double these pages.
	const batches, each, mostBytes = 8, 512, 2 << 20
	f := newDealing(t, brokertest.Terms(), limit.DealLegs)
	legs := []contract.Leg{{To: appOf(f.legs[0].Name)}}
	for _, l := range f.legs[1:] {
		to := contract.Address{Ledger: l.Name, Service: strings.Repeat("x", limit.NameBytes)}
		legs = append(legs, contract.Leg{To: to})
	}
	for range batches {
		ops := make([]txn.Op, each)
		for i := range ops {
			ops[i] = f.deal("", "")
			ops[i].SetLegs(legs)
		}
		f.source.Do(ops...)
		f.legs[0].Receive(f.source)
	}
	listed := 0
	for from, more := uint64(0), true; more; more = from != 0 {
		page := new(ferryv1.ListPendingResponse)
		if page.Calls, from = f.legs[0].View().Pending("app", from); proto.Size(page) > mostBytes {
			t.Fatalf("a page has %d bytes", proto.Size(page))
		}
		for _, call := range page.Calls {
			listed++
			f.equal(call.Index, uint64(listed))
		}
	}
	f.equal(listed, batches*each)
}
