package comet

import (
	"cmp"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// maxVotesEach bounds what one faulty validator can make a node hold for a height.
const maxVotesEach = 2048

// tally is the valid votes of one height, whether or not this node takes part in it. Peers are sent them
// when they connect or ask, which is how a validator learns what it signed before it lost its disk.
type tally struct {
	epoch *epoch
	// cast has more than one vote in a place only if that validator is faulty.
	cast   map[seat][]*types.Vote
	counts map[int32]int
	// highest is the last round in which each validator has voted, and top the last of those.
	highest map[address]int32
	top     int32
}

type seat struct {
	step
	validator int32
}

func newTally(e *epoch) *tally {
	return &tally{epoch: e, cast: map[seat][]*types.Vote{}, counts: map[int32]int{}, highest: map[address]int32{}}
}

func seatOf(vote *types.Vote) seat {
	return seat{step{vote.Height, vote.Round, vote.Type}, vote.ValidatorIndex}
}

// wants reports whether a vote is new and has room, before its signature is checked.
func (t *tally) wants(vote *types.Vote) bool {
	known := slices.ContainsFunc(t.cast[seatOf(vote)], func(held *types.Vote) bool {
		return held.BlockID.Equals(vote.BlockID)
	})
	return !known && t.counts[vote.ValidatorIndex] < maxVotesEach
}

// add takes a valid vote that it wants, and returns that validator's votes in the same place.
func (t *tally) add(vote *types.Vote) []*types.Vote {
	at := seatOf(vote)
	t.cast[at] = append(t.cast[at], vote)
	t.counts[vote.ValidatorIndex]++
	validator := address(vote.ValidatorAddress)
	t.highest[validator], t.top = max(t.highest[validator], vote.Round), max(t.top, vote.Round)
	return t.cast[at]
}

func (t *tally) contested(vote *types.Vote) bool { return len(t.cast[seatOf(vote)]) > 1 }

// all lists the votes in the order of their steps.
func (t *tally) all() (votes []*types.Vote) {
	for _, cast := range t.cast {
		votes = append(votes, cast...)
	}
	slices.SortStableFunc(votes, func(a, b *types.Vote) int {
		return cmp.Compare(seatOf(a).number(), seatOf(b).number())
	})
	return votes
}

// backed reports whether over two thirds prevoted for a block in one round.
func (t *tally) backed(block types.BlockID) bool { return len(t.backing(block)) > 0 }

// backing lists the rounds in which they did.
func (t *tally) backing(block types.BlockID) (rounds []int32) {
	counts := map[int32]int{}
	for at, cast := range t.cast {
		if at.kind == cmtproto.PrevoteType &&
			slices.ContainsFunc(cast, func(vote *types.Vote) bool { return vote.BlockID.Equals(block) }) {
			if counts[at.round]++; counts[at.round] == quorum.Threshold(len(t.epoch.turns)) {
				rounds = append(rounds, at.round)
			}
		}
	}
	return rounds
}

// overruled reports whether a prevote's validator cast another in its place, which helped to back a block.
func (t *tally) overruled(vote *types.Vote) bool {
	return vote.Type == cmtproto.PrevoteType && slices.ContainsFunc(t.cast[seatOf(vote)], func(other *types.Vote) bool {
		return !other.BlockID.Equals(vote.BlockID) && slices.Contains(t.backing(other.BlockID), vote.Round)
	})
}
