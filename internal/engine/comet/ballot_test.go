package comet

import (
	"errors"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

func TestAVoterKeepsThePaceWhateverTheProposerDoes(t *testing.T) {
	block := contentOf(5)
	p := newCouncil(4).propose(0, nil, block.manifest)
	n := &node{cfg: &Config{Interval: time.Hour}, machine: &machine{inputs: make(chan func(*consensus.State), 1)}}
	n.ballot = &ballot{
		height: 5, proposals: map[int32]*offer{0: {proposal: p, timely: true}},
		gatherings: map[hash]*gathering{p.id: {content: block}},
	}
	for _, early := range []time.Duration{time.Hour, 16 * time.Minute, 14 * time.Minute} {
		n.ballot.slot = time.Now().Add(early)
		if n.giveProposal(); len(n.machine.inputs) > 0 != (early < 15*time.Minute) {
			t.Errorf("%v before its slot, the proposal was given %d times", early, len(n.machine.inputs))
		}
	}
}

func TestOnlyItsOwnTrueVoteSilencesASigner(t *testing.T) {
	c, at := newCouncil(4), step{10, 0, cmtproto.PrevoteType}
	for _, forged := range []bool{true, false} {
		self, keys := c.signer(t, t.TempDir(), c.turns[0]), newValidatorKeys("")
		keys.keys = c.keys
		n := &node{
			keys: keys, disk: &disk{lastSigned: self.last}, chain: &chain{epoch: c.epoch},
			ballot: &ballot{height: 10, votes: newTally(c.epoch)},
		}
		shown := c.vote(c.turns[0], at, someBlock("one"))
		if forged {
			shown.Signature = c.vote(c.turns[1], at, someBlock("one")).Signature
		}
		n.takeVote(shown.ToProto())
		if _, err := self.signVote(c.vote(c.turns[0], at, someBlock("two")).ToProto()); errors.Is(err,
			errWithheld) == forged {
			t.Errorf("shown a vote that is forged (%v), its signature gave %v", forged, err)
		}
	}
}
