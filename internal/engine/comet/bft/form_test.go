package bft

import (
	"crypto/ed25519"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
)

// unknownField is one that protobuf skips.
var unknownField = []byte{14 << 3, 1}

// reshaped returns a proposal as a peer reads it, once its proposer has edited the block and added to its encoding.
func (c council) reshaped(sound *Block, edit func(*cmtproto.Block), padding []byte) *Block {
	var message cmtproto.Block
	must(0, message.Unmarshal(sound.part.Bytes))
	edit(&message)
	parts := types.NewPartSetFromData(append(marshal(&message), padding...), types.BlockPartSizeBytes)
	signed := *sound.proposal
	signed.BlockID = types.BlockID{Hash: must(types.BlockFromProto(&message)).Hash(), PartSetHeader: parts.Header()}
	key := c.keys[c.Proposer(height, sound.Round)]
	signed.Signature = ed25519.Sign(key, types.ProposalSignBytes(c.ChainID, signed.ToProto()))
	r := codec.NewReader((&Block{part: parts.GetPart(0), proposal: &signed}).Encode())
	return must(ReadProposal(&r, height))
}

func unedited(*cmtproto.Block) {}

func TestABlockHasOnlyOneForm(t *testing.T) {
	c := newCouncil(4)
	other := c.commit(height-1, someBlock("other")).BlockID.ToProto()
	for _, parent := range []*types.Commit{nil, c.commit(height-1, someBlock("parent"))} {
		sound := c.propose(0, parent, "manifest")
		if err := c.CheckForm(c.reshaped(sound, unedited, nil)); err != nil {
			t.Errorf("a sound block is refused: %v", err)
		}
		for name, twin := range map[string]*Block{
			"an unknown field": c.reshaped(sound, unedited, unknownField),
			"an app hash":      c.reshaped(sound, func(b *cmtproto.Block) { b.Header.AppHash = []byte{1} }, nil),
			"a parent's round": c.reshaped(sound, func(b *cmtproto.Block) { b.LastCommit.Round++ }, nil),
			"a parent's block": c.reshaped(sound, func(b *cmtproto.Block) { b.LastCommit.BlockID = other }, nil),
		} {
			if c.CheckProposal(twin) != nil || c.CheckForm(twin) == nil {
				t.Errorf("%s of the proposer's choice is not refused for its form", name)
			}
		}
	}
}

// giveQuorum gives a starter's machine the votes of the other three validators.
func (c council) giveQuorum(m *Machine, at decide.Step, block decide.BlockID) {
	for turn := range int32(3) {
		m.GiveVote(c.vote(c.Proposer(height, turn), at, block), false)
	}
}

// outvoteByTwin returns a machine that holds a block, for whose twin the others have voted. Validators on an earlier
// release may do so.
func (c council) outvoteByTwin(t *testing.T) *Machine {
	m, held := c.starter(t, height, nil, decide.Outlook{Patience: time.Hour})(), c.propose(0, nil, "manifest")
	t.Cleanup(m.Stop)
	m.GiveProposal(held)
	voteAt(t, m, step(height, 0, decide.Prevote))
	for _, kind := range []decide.Kind{decide.Prevote, decide.Precommit} {
		c.giveQuorum(m, step(height, 0, kind), c.reshaped(held, unedited, unknownField).ID)
	}
	return m
}

func TestAMachineGivesNoDecisionOfABlockWhoseTwinItHolds(t *testing.T) {
	m := newCouncil(4).outvoteByTwin(t)
	for output := range m.Outputs {
		switch output := output.(type) {
		case error, Decided:
			t.Fatalf("it gave %+v", output)
		case Entered:
			if output.Height > height {
				return
			}
		}
	}
}
