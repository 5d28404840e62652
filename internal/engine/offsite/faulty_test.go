package offsite

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// forgeStop has the first validator stop all that it may write to, and returns what keeps the others from going on.
func forgeStop(h *history, all []*validator) (halts error) {
	for _, v := range all {
		h.must(v.sign(1, 0))
	}
	faulty := all[0]
	h.must(folder{faulty.Site, h.generation}.stop(h.Context(), faulty.seat.Key.(ed25519.PrivateKey), "a lie"))
	h.want("the faulty validator's own block", faulty.sign(2, 0), ErrStopped)
	for _, v := range all[1:] {
		halts = errors.Join(halts, v.sign(2, 0), v.restart(*v.Site).sign(3, 0))
	}
	return halts
}

func TestAFaultyValidatorHaltsNoOtherThatHasAStoreOfItsOwn(t *testing.T) {
	l := newSpreadLedger(t)
	l.must(forgeStop(l.history, l.all))
}

func TestAFaultyValidatorHaltsNoOtherThatSharesItsStore(t *testing.T) {
	h := newHistory(t)
	halts := forgeStop(h, []*validator{h.validator(0), h.validator(1), h.validator(2), h.validator(3)})
	openbug.Shows(t, "One faulty validator can halt a fenced ledger whose nodes share a bucket", halts)
}
