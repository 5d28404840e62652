package decide

import (
	"slices"
	"testing"
)

var fourValidators = []Address{"a", "b", "c", "d"}

var peerNames = []string{"b", "c", "d", "e", "f", "g", "x", "y", "spare"}

func (s *standing) hear(name string, r Report) { s.Hear(slices.Index(peerNames, name), r) }

func from(peer string, height int64, witness bool) Report {
	return Report{Height: height, Witness: witness, Keys: [][]byte{[]byte(peer)}}
}

// Node a has blocks up to a height, and has heard these reports.
func TestStanding(t *testing.T) {
	type reports map[string]Report
	for _, c := range []struct {
		name             string
		attested, height int64
		heard            reports
		// first is the first height that it signs unasked, or 0 if it signs nothing even when needed.
		first int64
	}{
		{"nobody heard", 0, 9, nil, 0},
		{"one witness", 0, 9, reports{"b": from("b", 9, true)}, 0},
		{
			"two witnesses: the third may hold its votes", 0, 9,
			reports{"b": from("b", 9, true), "c": from("c", 8, true)}, 12,
		},
		{"everyone", 0, 9, reports{"b": from("b", 9, true), "c": from("c", 9, true), "d": from("d", 9, true)}, 12},
		{
			"behind its witnesses", 0, 8,
			reports{"b": from("b", 9, true), "c": from("c", 9, true), "d": from("d", 8, true)}, 0,
		},
		{
			"one peer claims too much", 0, 9,
			reports{"b": from("b", 9, true), "c": from("c", 9, true), "d": from("d", 1<<60, true)}, 12,
		},
		{
			"one peer claims too little", 0,
			0, reports{"b": from("b", 9, true), "c": from("c", 9, true), "d": from("d", 0, true)}, 0,
		},
		{
			"three empty disks, and the fourth is away", 0, 0,
			reports{"b": from("b", 0, false), "c": from("c", 0, false)}, 0,
		},
		{"genesis", 0, 0, reports{"b": from("b", 0, false), "c": from("c", 0, false), "d": from("d", 0, false)}, 3},
		{
			"all data rewound, watermarks kept", 9, 5,
			reports{"b": from("b", 5, false), "c": from("c", 5, false), "d": from("d", 5, false)}, 0,
		},
		{
			"it alone saw the last decision, and lost it", 9, 9,
			reports{"b": from("b", 9, true), "c": from("c", 9, true)}, 12,
		},
		{
			"one peer claims every key", 0, 9,
			reports{"b": {Height: 9, Witness: true, Keys: [][]byte{{'b'}, {'c'}, {'d'}}}}, 0,
		},
		{
			"spares are no witnesses", 0, 9,
			reports{"b": from("b", 9, true), "x": from("x", 9, true), "y": from("y", 9, true)}, 0,
		},
	} {
		s := newStanding(len(peerNames), c.attested, 2)
		s.advance(c.height, fourValidators, []Address{"a"})
		for peer, r := range c.heard {
			s.hear(peer, r)
		}
		for height := c.height + 1; height < c.height+5; height++ {
			if got, want := s.maySign(height, false), c.first > 0 && height >= c.first; got != want {
				t.Errorf("%s: may sign at %d: %v", c.name, height, got)
			}
		}
		if want := c.first > 0; s.maySign(c.height+1, true) != want || s.mayAnswer() != (want && c.height > 0) {
			t.Errorf("%s: signs when needed %v, answers %v", c.name, s.maySign(c.height+1, true), s.mayAnswer())
		}
	}
}

// Nodes b and c have signed block 10 and lack its attestation. Node d, which is not heard, may have shown it.
func TestAStartingNodeDoesNotAnswerFromBeforeABlockThatItsWitnessesSigned(t *testing.T) {
	s := newStanding(len(peerNames), 0, 2)
	s.advance(9, fourValidators, []Address{"a"})
	for _, peer := range []string{"b", "c"} {
		r := from(peer, 9, true)
		r.Decided = 10
		s.hear(peer, r)
	}
	if s.mayAnswer() || !s.maySign(10, true) {
		t.Errorf("at block 9 it answers: %v; it helps: %v", s.mayAnswer(), s.maySign(10, true))
	}
	s.advance(10, fourValidators, []Address{"a"})
	if !s.mayAnswer() {
		t.Error("it does not answer at block 10")
	}
}

// Block 7 is decided, and cannot be attested without this node. Node d lies that it is far ahead.
func TestOneBoastDoesNotKeepANodeFromADecidedBlock(t *testing.T) {
	s := newStanding(len(peerNames), 7, 2)
	s.advance(6, fourValidators, []Address{"a"})
	boast, witness, short := from("d", 1000, true), from("b", 6, true), from("c", 6, false)
	boast.Oldest, witness.Decided, short.Decided = 1000, 7, 7
	for peer, r := range map[string]Report{"b": witness, "c": short, "d": boast} {
		s.hear(peer, r)
	}
	if s.tooFarBehind() || !s.canFollow() {
		t.Errorf("it copies: %v; it stops copying: %v", s.tooFarBehind(), s.canFollow())
	}
}

func TestLaggingOrCutOffNodeDoesNotAnswer(t *testing.T) {
	s := newStanding(len(peerNames), 0, 2)
	advance := func(height int64) { s.advance(height, fourValidators, []Address{"a"}) }
	expect := func(when string, want bool) {
		t.Helper()
		if s.mayAnswer() != want {
			t.Fatalf("%s: answers %v", when, !want)
		}
	}
	advance(9)
	for _, peer := range []string{"b", "c", "d"} {
		s.hear(peer, from(peer, 9, true))
	}
	s.hear("b", from("b", 20, true))
	expect("one peer says that it is ahead", true)
	s.hear("c", from("c", 20, true))
	expect("two do", false)
	if s.maySign(10, true) {
		t.Error("it signs at a height that is long decided")
	}
	advance(18)
	expect("nearly level", false)
	advance(19)
	expect("level", true)
	s.Lose(slices.Index(peerNames, "b"))
	s.Lose(slices.Index(peerNames, "c"))
	expect("the ledger has no quorum anywhere", true)
	s.Lose(slices.Index(peerNames, "d"))
	expect("the others may go on without it", false)
	s.hear("d", from("d", 30, true))
	expect("the first peer that it meets again is ahead", false)
}

// Under rules version 1 a block was shown as soon as one node had it.
func TestFirstBlockAfterTheUpgradeWaitsForEveryNode(t *testing.T) {
	s := newStanding(len(peerNames), 9, 2)
	s.awaited = 4
	s.advance(9, fourValidators, []Address{"a"})
	for _, peer := range []string{"b", "c", "d"} {
		s.hear(peer, from(peer, 9, false))
	}
	if s.maySign(10, true) || s.witness() {
		t.Error("it went on without hearing from the spare")
	}
	s.hear("spare", from("spare", 10, false))
	if s.maySign(10, true) {
		t.Error("it went on without the spare's last block")
	}
	s.advance(10, fourValidators, []Address{"a"})
	if !s.maySign(11, true) || s.maySign(11, false) {
		t.Error("it does not sign, though it has every node's blocks")
	}
}

func TestOnePeerCannotMakeAWorkingNodeCopyTheState(t *testing.T) {
	s := newStanding(len(peerNames), 0, 2)
	s.advance(9, fourValidators, []Address{"a"})
	far := func(peer string, oldest int64) Report {
		r := from(peer, 40, true)
		r.Oldest = oldest
		return r
	}
	s.hear("b", far("b", 25))
	if !s.tooFarBehind() {
		t.Error("a node that has just started does not believe its only peer")
	}
	s = newStanding(len(peerNames), 0, 2)
	s.advance(9, fourValidators, []Address{"a"})
	for _, peer := range []string{"b", "c", "d"} {
		s.hear(peer, from(peer, 9, true))
	}
	s.hear("b", far("b", 25))
	if s.tooFarBehind() {
		t.Error("one peer's word was enough")
	}
	s.hear("c", far("c", 10))
	if s.tooFarBehind() {
		t.Error("it copies the state, though a peer has its next block")
	}
	s.hear("d", far("d", 11))
	if !s.tooFarBehind() {
		t.Error("one peer's offer holds it back")
	}
}

func TestANodeThatLostItsLastSignedBlockVotesOnlyWithWitnesses(t *testing.T) {
	for _, witnesses := range []bool{true, false} {
		for _, marked := range []int64{10, 11} {
			s := newStanding(len(peerNames), marked, 2)
			s.advance(9, fourValidators, []Address{"a"})
			for _, peer := range []string{"b", "c", "d"} {
				s.hear(peer, from(peer, 9, witnesses))
			}
			if s.maySign(10, true) != (witnesses && marked == 10) || s.maySign(10, false) || s.mayAnswer() ||
				s.witness() {
				t.Errorf("having signed block %d, with witnesses %v: %+v", marked, witnesses, s)
			}
		}
	}
}

// Node a has block 9. Its witnesses last signed at these steps, and b may be lying.
func TestAFreshRoundIsTwoPastAQuorum(t *testing.T) {
	at := func(height int64, round int32) Step {
		return Step{Height: height, Round: round, Kind: Prevote}
	}
	for _, c := range []struct {
		signed []Step
		fresh  int32
	}{
		{[]Step{at(9, 7), at(9, 7)}, 2},
		{[]Step{at(10, 0), at(10, 0)}, 2},
		{[]Step{at(10, 3), at(10, 1)}, 5},
		{[]Step{at(10, 900), at(10, 1), at(10, 2)}, 4},
	} {
		s := newStanding(len(peerNames), 0, 2)
		s.advance(9, fourValidators, []Address{"a"})
		for i, signed := range c.signed {
			r := from(string(fourValidators[i+1]), 9, true)
			r.Signed = signed.Number()
			s.hear(string(r.Keys[0]), r)
		}
		if s.isFresh(10, c.fresh-1) || !s.isFresh(10, c.fresh) {
			t.Errorf("after %v the first fresh round is not %d", c.signed, c.fresh)
		}
	}
}

func TestOnlyOneOfFourMayBeABlockShortAndCountAsAWitness(t *testing.T) {
	short := func(peer string) Report { return Report{Height: 9, OneShort: true, Keys: [][]byte{[]byte(peer)}} }
	for _, c := range []struct {
		marked int64
		c      Report
		want   bool
	}{{9, from("c", 9, true), true}, {9, short("c"), false}, {10, from("c", 9, true), false}} {
		s := newStanding(len(peerNames), c.marked, 2)
		s.advance(9, fourValidators, []Address{"a"})
		s.hear("b", short("b"))
		s.hear("c", c.c)
		if s.maySign(10, true) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// Every key has changed since its last block, so it goes by the nodes.
func TestOverAThirdOfTheNodesMakeAWorkingNodeCopyTheState(t *testing.T) {
	s := newStanding(len(peerNames), 0, 2)
	s.advance(9, fourValidators, []Address{"a"})
	for _, peer := range []string{"b", "c", "d"} {
		s.hear(peer, from(peer, 9, true))
	}
	for i, peer := range []string{"b", "c"} {
		s.hear(peer, Report{Height: 40, Oldest: 25, Keys: [][]byte{[]byte("new " + peer)}})
		if s.tooFarBehind() != (i == 1) {
			t.Errorf("with %d of four nodes past it, it copies: %v", i+1, s.tooFarBehind())
		}
	}
}

func TestNoNumberOfSparesSendsAQuorumOffToCopy(t *testing.T) {
	s := newStanding(len(peerNames), 0, 2)
	s.advance(9, fourValidators, []Address{"a"})
	for _, peer := range peerNames {
		report := from(peer, 9, true)
		if peer != "b" && peer != "c" {
			report.Height, report.Oldest = 1<<40, 1<<39
		}
		s.hear(peer, report)
	}
	if s.tooFarBehind() || !s.canFollow() {
		t.Error("five spares and a validator were believed against three validators")
	}
	if s.proven = 40; !s.tooFarBehind() {
		t.Error("it does not copy, though a later block is proved")
	}
}

// Nodes b and c have lost their data too, and report their watermarks.
func TestPeersThatHaveLostTheirBlocksKeepNoNodeFromCopying(t *testing.T) {
	s := newStanding(len(peerNames), 40, 2)
	s.advance(0, fourValidators, []Address{"a"})
	for _, peer := range []string{"b", "c"} {
		empty := from(peer, 0, false)
		empty.Decided = 40
		s.hear(peer, empty)
	}
	for _, peer := range []string{"d", "spare"} {
		whole := from(peer, 40, true)
		whole.Decided, whole.Oldest = 40, 37
		s.hear(peer, whole)
	}
	if !s.tooFarBehind() || s.canFollow() {
		t.Error("it waits for block 1 from peers that lack it")
	}
	ahead := from("b", 0, false)
	ahead.Decided = 1
	if s.hear("b", ahead); s.tooFarBehind() {
		t.Error("it copies the state, though a peer has run its next block")
	}
}
