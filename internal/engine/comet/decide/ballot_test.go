package decide

import (
	"slices"
	"testing"
)

// nodeAfter plays lines of a script.
func nodeAfter(lines ...string) *Node {
	s := new(script)
	for _, line := range lines {
		s.play(line)
	}
	return s.node
}

// At height 9, b proposes in round 0 and c in round 1.
func TestOnlyTheRoundsProposerMaySendDraftsUpToAWholeOne(t *testing.T) {
	const b, c = 0, 1
	n := nodeAfter("0 settled 9")
	got := []bool{n.TakeDraft(c, true), n.TakeDraft(b, false), n.TakeDraft(b, true), n.TakeDraft(b, false)}
	if !slices.Equal(got, []bool{false, true, true, false}) {
		t.Errorf("in round 0 it took %v", got)
	}
	n = nodeAfter("0 settled 9", "10 entered 1")
	if n.TakeDraft(b, true) || !n.TakeDraft(c, true) {
		t.Error("in round 1 it does not go by that round's proposer")
	}
}

func TestOnlyPartsAreTakenFromTheValidatorThatWillProposeInPlaceOfAnAbsentOne(t *testing.T) {
	const b, c, d = 0, 1, 2
	if n := nodeAfter("0 settled 9"); n.TakeDraft(c, false) {
		t.Error("it takes parts from the second proposer while the first is level")
	}
	for _, absence := range []string{"lose b", "hear b 8", "hear b 6 signing"} {
		n := nodeAfter("0 settled 9", "10 "+absence)
		got := []bool{n.TakeDraft(d, false), n.TakeDraft(c, true), n.TakeDraft(c, false), n.TakeDraft(b, true)}
		if !slices.Equal(got, []bool{false, false, true, true}) {
			t.Errorf("after %q it took %v", absence, got)
		}
	}
}

// A machine asks for its round's block before it says that it has entered that round.
func TestPartsOutlastTheRoundsThatAreSkippedBeforeTheirs(t *testing.T) {
	n := nodeAfter("0 settled 11 parts", "1000 entered 0, wants")
	if !n.KeepsParts(oldestParts) || n.KeepsParts(oldestParts+ms) {
		t.Error("they do not last for oldestParts")
	}
}

func TestAProposerCannotMakeANodeHoldManyProposals(t *testing.T) {
	n := nodeAfter("0 settled 9", "10 entered 1, offer 2 X")
	for round, want := range map[int32]bool{0: true, 2: false, 9: true, 10: false} {
		if n.WantsOffer(round) != want {
			t.Errorf("it wants one for round %d: %v", round, !want)
		}
	}
}

func TestPartsAreDroppedOnceTheyAreOldOrHaveFailed(t *testing.T) {
	n := nodeAfter("0 settled 12 parts", "1000 entered 0, trial X")
	if !n.KeepsParts(250*ms) || n.KeepsParts(251*ms) {
		t.Error("they do not last a quarter of an interval")
	}
	n.Overran()
	if n.KeepsParts(0) {
		t.Error("they outlast their trial")
	}
}

func TestHealthNamesTheNodesThatDoNotSign(t *testing.T) {
	n := nodeAfter("0 settled 9", "10 lose b, hear c 8")
	validators, signing, idle := n.Health()
	if validators != 4 || signing != 2 || !slices.Equal(idle, []string{"b", "c"}) {
		t.Errorf("%d of %d sign, and %q do not", signing, validators, idle)
	}
}

func TestAPrevoteIsOverruledOnlyByOneThatBackedABlock(t *testing.T) {
	votes := NewTally(4)
	prevote := func(by Address, block byte) Vote {
		vote := Vote{Step: Step{9, 0, Prevote}, Validator: by, Block: BlockID{Hash: Hash{block}}}
		votes.Add(vote)
		return vote
	}
	first, second := prevote("a", 'X'), prevote("a", 'Y')
	prevote("b", 'Y')
	prevote("b", 'Y')
	if votes.Overruled(first) || votes.backed[second.Block] {
		t.Error("a repeated vote counts twice")
	}
	prevote("c", 'Y')
	if !votes.Overruled(first) || votes.Overruled(second) || len(votes.All()) != 4 {
		t.Errorf("of %d votes, the wrong one is overruled", len(votes.All()))
	}
}

// The machine may be a height ahead of the ballot.
func TestOnlyAnOwnVoteOfTheBallotIsCounted(t *testing.T) {
	n := nodeAfter("0 settled 9")
	n.Cast(Vote{Step: Step{9, 0, Precommit}, Validator: "a"})
	n.Cast(Vote{Step: Step{10, 0, Prevote}, Validator: "a"})
	if votes := n.Votes().All(); len(votes) != 1 || votes[0].Height != 9 {
		t.Errorf("it holds %v", votes)
	}
}

func TestPartsOutlastAWaitForTheLastBlockOnlyWhileValidatorsWouldTakeTheirStamp(t *testing.T) {
	n := nodeAfter("0 settled 12 parts, unattested", "2000 attested")
	if !n.KeepsParts(oldestParts) || n.KeepsParts(oldestParts+ms) {
		t.Error("they do not last for oldestParts")
	}
	if stamp := origin.Add(1700 * ms); n.CutOf(stamp, true) != origin.Add(2000*ms) || n.CutOf(stamp, false) != stamp {
		t.Error("their block does not count as cut when the wait ended")
	}
	if fastest := (Pacer{}); !fastest.timely(oldestParts+2*clockSlack, 0) {
		t.Error("a validator whose clock is ahead would refuse them")
	}
}
