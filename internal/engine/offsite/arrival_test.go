package offsite

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/route"
)

// G3: seat 0 lies, and seat 1 lacks the last block. They alone have written to the new place when the ledger is lost.
func TestALiarAndALaggardDoNotEndTheHistoryAtANewPlace(t *testing.T) {
	h := newHistory(t)
	all := []*validator{h.validator(0), h.validator(1), h.validator(2), h.validator(3)}
	for _, v := range all {
		h.must(v.CheckCurrent(t.Context()))
	}
	former, next := h.Site, h.siteAt(t.TempDir())
	arrive := func(v *validator) { h.must(v.restart(next).CheckCurrent(t.Context())) }
	doubts := func() (ofRestore, ofStart error) {
		reader, err := Read(t.Context(), next, attest.NewVerifiers(), []route.TrustRoot{h.root})
		h.must(err)
		done, err := reader.Rebuild(t.TempDir(), func(uint64, route.Hash) bool { return false })
		h.must(err)
		_, ofStart = reader.Later(done.Height, h.generation)
		return done.Doubt, ofStart
	}
	h.add("first", 4)
	h.Site = &next
	h.add("second", 2)
	h.checkpoint(2)
	arrive(all[0])
	arrive(all[1])

	h.Site = former
	var confirmed Block
	h.addCopied("confirmed", func(b Block) { confirmed = Block{Record: catchup.Alias(b.Record), Writes: b.Writes} })
	arrive(all[2])
	if ofRestore, ofStart := doubts(); ofRestore == nil || ofStart == nil {
		t.Errorf("without the last block, a restore has the doubt %v, and a start %v", ofRestore, ofStart)
	}

	h.Site = &next
	for _, key := range h.keys[1:3] {
		h.must(h.putBlock(t.Context(), key, confirmed))
	}
	all[3].restart(next).config.Marked = 1 << 40 // Nor does one false gate keep a whole archive in doubt.
	h.must(all[3].CheckCurrent(t.Context()))
	h.must(errors.Join(doubts()))
	h.wantRebuilt(nil, 2, "confirmed")
}

// Seat 0 lies, and keeps a gate open at each place. Seat 1 has moved, and seat 2 has only begun to.
func TestNoTwoRecoveriesGoByTheTwoPlacesOfAMove(t *testing.T) {
	h := newHistory(t)
	all := []*validator{h.validator(0), h.validator(1), h.validator(2), h.validator(3)}
	for _, v := range all {
		h.must(v.sign(1, 0))
	}
	next := h.siteAt(t.TempDir())
	covering := func() (places [2]bool) {
		for i, site := range []Site{*h.Site, next} {
			gates, err := site.Gates(t.Context(), h.generation)
			h.must(err)
			places[i] = gates.Covers(h.root)
		}
		return places
	}
	h.must(errors.Join(h.validator(0).restart(next).sign(2, 0), all[1].restart(next).sign(2, 0),
		all[2].restart(next).CheckCurrent(t.Context())))
	if got := covering(); got != [2]bool{true, false} {
		t.Errorf("during the move, the two places' gates cover the validators: %v", got)
	}
	if h.must(all[2].sign(2, 0)); covering() != [2]bool{false, true} {
		t.Errorf("after it: %v", covering())
	}
}
