package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheLogIsKeptForASiblingThatLacksItWithinABound(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny, siblingLogBytes: 40 * tiny})
	defer s.Close()
	expect := func(when string, height uint64, kept bool) {
		t.Helper()
		<-s.checkpointing
		if _, err := s.Logged(height); kept && err != nil || !kept && !errors.Is(err, ErrNoBlock) {
			t.Fatalf("%s, block %d gives %v", when, height, err)
		}
	}
	s.Share()
	s.KeepFor("slow", 0)
	s.KeepFor("gone", 0)
	fill(t, s, 100)
	expect("while no sibling has been heard", 1, true)

	s.Disown("gone")
	s.KeepFor("slow", 60)
	s.KeepFor("slow", 10)
	fill(t, s, 150)
	expect("for a sibling at block 60", 61, true)
	expect("for a sibling at block 60", 20, false)

	for _, err := s.Logged(61); err == nil && s.Height() < 10_000; _, err = s.Logged(61) {
		fill(t, s, s.Height()+50)
	}
	expect("past the bound", 61, false)
	expect("once that sibling must copy the state", s.Height()-100, false)
}
