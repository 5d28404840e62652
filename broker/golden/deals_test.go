package golden_test

import (
	"fmt"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// Three deals are saved on ledgers of their own. One commits, one is refused, and one is disowned, since its source is
// cut off before it has reached the last leg.
func deals(w *world) { dealsOn(w, "") }

func dealsWithTerms(w *world) { dealsOn(w, "shipment S1") }

func dealsOn(w *world, terms string) {
	all := brokertest.New(w, brokertest.Terms(), brokertest.Spec{Name: "s", Rules: w.rules},
		brokertest.Spec{Name: "a", Rules: w.rules}, brokertest.Spec{Name: "b", Rules: w.rules})
	carry := func(rounds int, among ...*brokertest.Ledger) {
		for range rounds {
			for _, l := range among {
				var deliveries [][]byte
				for _, peer := range among {
					deliveries = append(deliveries, peer.Pending(l)...)
				}
				w.step(l, deliveries...)
			}
		}
	}
	deal := func(service string) {
		w.keys++
		op := txn.Op{Kind: txn.Send, Service: "echo", Key: fmt.Sprint("k", w.keys), Terms: []byte(terms)}
		op.SetLegs([]contract.Leg{
			{To: txn.AddressOf("a/echo"), Payload: []byte("x")}, {To: txn.AddressOf("b/" + service)},
		})
		w.do(all[0], op)
	}
	for _, service := range []string{"echo", "echo", "missing"} { // The first attempt has the peers greeted.
		deal(service)
		carry(6, all...)
	}
	deal("echo")
	carry(1, all[:2]...)
	for _, l := range all {
		l.Env.Time = l.Env.Time.Add(time.Hour)
	}
	carry(3, all[1:]...)
	carry(3, all...)
}
