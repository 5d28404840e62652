package bft

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
)

// prevotesOf returns a new set's epoch, and each validator's prevote.
func prevotesOf(validators int) (*Epoch, []decide.Vote) {
	keys := map[decide.Address]ed25519.PrivateKey{}
	var public []ed25519.PublicKey
	for range validators {
		key := identity.NewKey()
		public = append(public, key.Public().(ed25519.PublicKey))
		keys[AddressOf(public[len(public)-1])] = key
	}
	e := NewEpoch(decide.Hash{}, attest.Root(public))
	step := decide.Step{Height: 1, Kind: decide.Prevote}
	var votes []decide.Vote
	for seat := range int32(validators) {
		vote := decide.Vote{Step: step, Validator: AddressOf(e.Key(seat)), Seat: seat}
		vote.Signature = ed25519.Sign(keys[vote.Validator], types.VoteSignBytes(e.ChainID, cometVote(vote).ToProto()))
		votes = append(votes, vote)
	}
	return e, votes
}

func TestARememberedSignatureProvesNoOtherVote(t *testing.T) {
	e, votes := prevotesOf(5)
	votes[4].Signature = votes[3].Signature
	e.CheckTogether(votes)
	e.CheckTogether(votes[:4])
	for _, vote := range votes[:4] {
		if err := e.CheckVote(vote); err != nil {
			t.Error(err)
		}
	}
	round, kind, block, longer := votes[0], votes[0], votes[0], votes[0]
	round.Round, kind.Kind, block.Block.Hash[0] = 1, decide.Precommit, 1
	longer.Signature = append(slices.Clone(longer.Signature), 0)
	for name, vote := range map[string]decide.Vote{
		"validator": votes[4], "round": round, "kind": kind, "block": block, "length": longer,
	} {
		for try := range 2 {
			if e.CheckVote(vote) == nil {
				t.Errorf("a signature passes with another %s, at try %d", name, try)
			}
		}
	}
}
