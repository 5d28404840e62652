package relay_test

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestR16ARouteRecoversFromATacitDeliveryThatIsRefusedOrLost(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	a, b := n.ledgers["a"], n.ledgers["b"]
	n.do(func() { b.holds = true })
	r := n.start("relay-0")
	n.awaitCarrying("relay-0")
	sendUntilTacit := func() {
		t.Helper()
		for before, tries := n.metric(r, "deliveries_total", "tacit"), 0; ; tries++ {
			if n.send("a", "b"); n.metric(r, "deliveries_total", "tacit") > before {
				return
			}
			if tries == 1000 {
				t.Fatal("every delivery asks for an answer")
			}
		}
	}

	sendUntilTacit()
	n.do(func() {
		b.full = true
		a.seal("b", []byte("refused"))
		a.push("b")
	})
	n.await("the relay hears the refusal", func() bool { return n.metric(r, "deliveries_total", "full") > 0 })
	n.do(func() {
		b.full = false
		b.notify("a", nil, 0, ledgerv1.Admission_ADMISSION_UNSPECIFIED)
	})
	n.arrive("a", "b")

	sendUntilTacit()
	n.do(func() {
		b.incoming["a"] = b.incoming["a"][:len(b.incoming["a"])-1]
		b.notify("a", nil, 0, ledgerv1.Admission_ADMISSION_UNSPECIFIED)
	})
	n.arrive("a", "b")
}
