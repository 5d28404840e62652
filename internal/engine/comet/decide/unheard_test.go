package decide

import (
	"slices"
	"testing"
)

// Nodes a to c are sound, and d tells each what it likes.
func TestNoLiarKeepsSoundValidatorsFromBackingEachOthersDoubts(t *testing.T) {
	listOf := func(lacks bool) []string { return slices.Repeat([]string{"bank"}, marked([]bool{lacks})) }
	for choice := range 1 << 6 {
		is := func(bit int) bool { return choice>>bit&1 == 1 }
		lacks, names := []bool{is(0), is(1), is(2)}, make([]bool, 3)
		wereLacking := marked(lacks)
		for range 3 {
			for self := range lacks {
				s := newStanding(4, 0, 1)
				s.advance(9, fourValidators, fourValidators[self:self+1])
				for other, lacking := range append(slices.Clone(lacks), is(3+self)) {
					r := from(string(fourValidators[other]), 9, true)
					r.Unheard, r.HasAsked = listOf(lacking), true
					s.Hear(other, r)
				}
				lacked, named := s.ShareDoubt(listOf(lacks[self]))
				lacks[self], names[self] = len(lacked) > 0, len(named) > 0
			}
		}
		switch {
		case marked(lacks) > 0 && marked(names) < 3:
			t.Errorf("case %06b: %v lack it, and only %v name it", choice, lacks, names)
		case wereLacking == 3 && marked(lacks) < 3:
			t.Errorf("case %06b: the liar has ended a doubt", choice)
		case wereLacking <= 1 && marked(names) > 0:
			t.Errorf("case %06b: two have heard it, and %v name it", choice, names)
		}
	}
}

func TestAValidatorThatHasYetToAskEndsNoDoubt(t *testing.T) {
	s := newStanding(3, 0, 1)
	s.advance(9, fourValidators, fourValidators[:1])
	for _, name := range peerNames[:3] {
		s.hear(name, from(name, 9, true))
	}
	if lacked, _ := s.ShareDoubt([]string{"bank"}); len(lacked) == 0 {
		t.Error("it lacks none")
	}
}
