package bft

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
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
	if len(e.checked.newer) != 4 {
		t.Fatalf("%d of four valid signatures are remembered", len(e.checked.newer))
	}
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

func TestOnlyTheLatestSignaturesAreRemembered(t *testing.T) {
	c := &checked{room: 2}
	for _, claimed := range []string{"a", "b", "c", "d", "e"} {
		c.add(claimed)
	}
	if c.has("b") || !c.has("c") || !c.has("e") {
		t.Errorf("it has %v and %v", c.older, c.newer)
	}
}

// BenchmarkQuorum is one step of a set of 16, as the driver and then CometBFT take it.
func BenchmarkQuorum(b *testing.B) {
	e, votes := prevotesOf(16)
	votes = votes[:10]
	for _, way := range []string{"twice", "once", "together"} {
		b.Run(way, func(b *testing.B) {
			set := e.remembering
			if way == "twice" {
				set = e.set
			}
			for b.Loop() {
				e.checked.newer, e.checked.older = nil, nil
				if way == "together" {
					e.CheckTogether(votes)
				}
				counted := types.NewVoteSet(e.ChainID, 1, 0, cmtproto.PrevoteType, set)
				for _, vote := range votes {
					_ = e.CheckVote(vote)
					_, _ = counted.AddVote(cometVote(vote))
				}
			}
		})
	}
}

// CometBFT prints the key of each bad vote, without the lock that guards what it remembers.
func TestARememberingKeyIsPrintedWithoutItsMemory(t *testing.T) {
	e, _ := prevotesOf(4)
	e.checked.add("remembered")
	want := fmt.Sprint(e.set.Validators[0].PubKey)
	for _, verb := range []string{"%s", "%v"} {
		if got := fmt.Sprintf(verb, e.remembering.Validators[0].PubKey); got != want {
			t.Errorf("%s prints %s, want %s", verb, got, want)
		}
	}
}
