package relay_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/wake"
)

// P5. Nothing is amiss at any ledger but one.
func TestR16ALastSoundRelaySoonFindsTheOneLedgerWhoseRelaysCarryNothing(t *testing.T) {
	// Visits go in a random order, so a relay may be lucky.
	const soon, tries = 20 * time.Second, 4
	t.Parallel()
	var waits atomic.Bool
	t.Cleanup(func() {
		var wrong error
		if waits.Load() {
			wrong = errors.New("the call still waits")
		}
		openbug.Shows(t, "Faulty relays can keep the last sound one from a ledger for minutes", wrong)
	})
	for range tries {
		t.Run("", func(t *testing.T) {
			n := newNetwork(t, 5000, ledgerNames(100)...)
			n.staff(0)
			n.do(func() { n.ledgers["a"].seal("b", []byte("call")) })
			n.start(n.strangerTo("", "a", "b"))
			wake.Sleep(t.Context(), soon)
			n.do(func() { waits.CompareAndSwap(false, n.ledgers["b"].receiver("a").Cursor.Segment == 0) })
		})
	}
}
