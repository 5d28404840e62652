package decide

import "testing"

// Node a answers from block 9, of time 900, and then hears its peers again.
func TestR15ANodeAnswersNothingOnceTheOthersHaveAnotherHistory(t *testing.T) {
	at := func(height, timeMs int64) Report {
		return Report{Height: height, Decided: height, Last: Dated{height, timeMs}, Witness: true, Signing: true}
	}
	for name, c := range map[string]struct {
		peers   []string
		heard   []Report
		answers bool
	}{
		"two are level":                {[]string{"b", "c"}, []Report{at(9, 900)}, true},
		"two are far behind":           {[]string{"b", "c"}, []Report{at(2, 200)}, true},
		"all are a little behind":      {[]string{"b", "c", "d"}, []Report{at(7, 700)}, true},
		"all are of the last release":  {[]string{"b", "c", "d"}, []Report{at(9, 0)}, true},
		"a validator and a spare lie":  {[]string{"b", "spare"}, []Report{at(8, 5000)}, true},
		"a lower block is later":       {[]string{"b", "c"}, []Report{at(8, 5000)}, false},
		"its last block has a rival":   {[]string{"b", "c"}, []Report{at(9, 850)}, false},
		"they have just passed it":     {[]string{"b", "c"}, []Report{at(8, 5000), at(10, 5200)}, false},
		"they are back on its history": {[]string{"b", "c"}, []Report{at(8, 5000), at(9, 900)}, true},
		"its own blocks are dated on":  {[]string{"b", "c", "d"}, []Report{at(2, 200)}, false},
	} {
		s := newStanding(len(peerNames), 9, 2)
		s.last = Dated{9, 900}
		s.advance(9, fourValidators, []Address{"a"})
		for _, peer := range peerNames[:3] {
			s.hear(peer, from(peer, 9, true))
		}
		for _, report := range c.heard {
			for _, peer := range c.peers {
				report.Keys = [][]byte{[]byte(peer)}
				s.hear(peer, report)
			}
		}
		if s.mayAnswer() != c.answers {
			t.Errorf("%s, and it may answer: %v", name, !c.answers)
		}
	}
}

// Node a alone has the attestation of block 9, which b and c have signed. Node d has a longer, false history.
func TestR15ANodeCopiesNothingWhilePeersAwaitItsLastAttestation(t *testing.T) {
	s := newStanding(len(peerNames), 9, 2)
	s.advance(9, fourValidators, []Address{"a"})
	far := from("d", 400, true)
	far.Oldest = 380
	s.hear("d", far)
	for _, peer := range []string{"b", "c"} {
		short := from(peer, 8, false)
		short.Decided, short.OneShort = 9, true
		s.hear(peer, short)
	}
	if s.tooFarBehind() || !s.canFollow() {
		t.Errorf("it copies: %v; it stops copying: %v", s.tooFarBehind(), s.canFollow())
	}
	for _, peer := range []string{"b", "c"} {
		emptied := from(peer, 0, false)
		emptied.Decided = 9
		s.hear(peer, emptied)
	}
	if !s.tooFarBehind() {
		t.Error("peers that have lost their data keep it from copying")
	}
}
