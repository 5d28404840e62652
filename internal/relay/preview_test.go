package relay_test

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func (n *network) awaitPreview() {
	n.t.Helper()
	n.await("b has the preview", func() bool {
		for s := range n.ledgers["b"].streams {
			if s.preview != nil {
				return true
			}
		}
		return false
	})
}

// R12: a previewed segment is completed by its attestation, or else read again and sent whole.
func TestPreviews(t *testing.T) {
	for _, c := range []struct {
		name          string
		spoil         func(attestation []byte)
		lose, reorg   bool
		wantPreviewed int
	}{
		{name: "completed", wantPreviewed: 1},
		{name: "forged attestation", spoil: func(attestation []byte) { attestation[len(attestation)-1]++ }},
		{name: "sent again after a reorg", reorg: true, wantPreviewed: 1},
		{name: "lost by the destination", lose: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNetwork(t, 1, "a", "b")
			a, b := n.ledgers["a"], n.ledgers["b"]
			n.start("relay-0")
			n.send("a", "b")
			var publish func(func([]byte))
			n.do(func() { publish = a.prepare("b") })
			n.awaitPreview()
			if c.reorg {
				n.do(func() { publish = a.prepare("b") })
			}
			n.do(func() {
				for s := range b.streams {
					if c.lose {
						s.preview = nil
					}
				}
				publish(c.spoil)
			})
			n.arrive("a", "b")
			n.do(func() {
				if b.previewed != c.wantPreviewed || b.answers[ledgerv1.Admission_ADMISSION_INVALID] != 0 {
					t.Errorf("%d previews completed, want %d; answers %v", b.previewed, c.wantPreviewed, b.answers)
				}
			})
		})
	}
}

// R16: a preview that does not arrive makes the standby step in while the block is not yet final.
func TestStandbyStepsInBeforeFinality(t *testing.T) {
	n := newNetwork(t, 2, "a", "b")
	standby := n.order("b")[1]
	n.start(standby)
	n.awaitInterest(standby, heads)
	n.do(func() { n.ledgers["a"].prepare("b") })
	n.awaitInterest(standby, deliveries)
}
