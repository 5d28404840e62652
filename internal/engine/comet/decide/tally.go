package decide

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// maxVotesEach bounds what one faulty validator can make a node hold for a height.
const maxVotesEach = 2048

// Tally is the valid votes of one height, whether or not this node takes part in it. Peers are sent them
// when they connect or ask, which is how a validator learns what it signed before it lost its disk.
type Tally struct {
	needed int
	votes  []Vote
	// cast has more than one vote in a place only if that validator is faulty.
	cast     map[place][]Vote
	counts   map[Address]int
	prevotes map[choice]int
	// backed has the blocks that a quorum prevoted for in one round.
	backed map[BlockID]bool
	// highest is the last round in which each validator has voted, and top the last of those.
	highest map[Address]int32
	top     int32
}

type place struct {
	Step
	validator Address
}

type choice struct {
	round int32
	block BlockID
}

// NewTally is for a set of so many validators.
func NewTally(validators int) *Tally {
	return &Tally{
		needed: quorum.Threshold(validators), cast: map[place][]Vote{}, counts: map[Address]int{},
		prevotes: map[choice]int{}, backed: map[BlockID]bool{}, highest: map[Address]int32{},
	}
}

// InPlaceOf returns the votes that a vote's validator has cast at its step.
func (t *Tally) InPlaceOf(vote Vote) []Vote { return t.cast[place{vote.Step, vote.Validator}] }

// Wants reports whether a vote is new and has room, before its signature is checked.
func (t *Tally) Wants(vote Vote) bool {
	known := slices.ContainsFunc(t.InPlaceOf(vote), func(held Vote) bool { return held.Block == vote.Block })
	return !known && t.counts[vote.Validator] < maxVotesEach
}

// Add takes a valid vote, if it is wanted.
func (t *Tally) Add(vote Vote) {
	if !t.Wants(vote) {
		return
	}
	t.votes = append(t.votes, vote)
	t.cast[place{vote.Step, vote.Validator}] = append(t.InPlaceOf(vote), vote)
	t.counts[vote.Validator]++
	t.highest[vote.Validator], t.top = max(t.highest[vote.Validator], vote.Round), max(t.top, vote.Round)
	if vote.Kind == Prevote {
		chosen := choice{vote.Round, vote.Block}
		t.prevotes[chosen]++
		t.backed[vote.Block] = t.backed[vote.Block] || t.prevotes[chosen] >= t.needed
	}
}

// BacksABlock reports whether a quorum has prevoted for a block, so that a validator may be locked on it.
func (t *Tally) BacksABlock() bool {
	return slices.ContainsFunc(t.votes, func(vote Vote) bool { return vote.Block != BlockID{} && t.backed[vote.Block] })
}

// All lists the votes in the order of their steps.
func (t *Tally) All() []Vote {
	byStep := func(a, b Vote) int { return cmp.Compare(a.Number(), b.Number()) }
	return slices.SortedStableFunc(slices.Values(t.votes), byStep)
}

// Overruled reports whether a prevote's validator cast another in its place, which helped to back a block.
func (t *Tally) Overruled(vote Vote) bool {
	return vote.Kind == Prevote && slices.ContainsFunc(t.InPlaceOf(vote), func(other Vote) bool {
		return other.Block != vote.Block && t.prevotes[choice{vote.Round, other.Block}] >= t.needed
	})
}
