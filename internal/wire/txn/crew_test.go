package txn

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestACrewStaysEvenAndMovesOnlyTheLotsThatItMustW5(t *testing.T) {
	var baton Baton
	random, had := rand.New(rand.NewPCG(1, 2)), map[[2]uint64]bool{}
	for range 2000 {
		name, before := 1+random.Uint32N(7), baton
		joins := !before.InCrew(name)
		if baton = before.Left(name); joins {
			baton = before.Joined(name)
		}
		counts := slices.Collect(maps.Values(baton.lots()))
		if baton.InCrew(name) != joins || len(counts) > 0 && slices.Max(counts) > slices.Min(counts)+1 {
			t.Fatalf("copy %d joined: %t, and the lots are %v", name, joins, baton.lots())
		}
		for lot, shift := range baton.Crew {
			if len(before.Crew) > 0 && before.Crew[lot] == shift {
				continue
			}
			if shift.Name() != name && before.Crew[lot].Name() != name {
				t.Fatalf("lot %d moved between two other copies than %d", lot, name)
			}
			given := [2]uint64{uint64(lot), uint64(shift)}
			if had[given] || baton.Admits(shift) {
				t.Fatalf("lot %d has shift %x, which it had before or which could take the baton", lot, shift)
			}
			had[given] = true
		}
	}
}

func TestAFullCrewTakesNoMoreCopies(t *testing.T) {
	var baton Baton
	for name := range uint32(Lots + 1) {
		if baton = baton.Joined(name + 1); baton.InCrew(name+1) != (name < Lots) {
			t.Fatalf("copy %d is in the crew: %t", name+1, name >= Lots)
		}
	}
}

func TestTwoCopiesShareTwoLanes(t *testing.T) {
	crew := Baton{}.Joined(1).Joined(2).Crew
	if crew[LotOf("port", "desk", 0)].Name() == crew[LotOf("port", "desk", 1)].Name() {
		t.Error("one copy has both")
	}
}
