package decide

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// These bound what a faulty validator can make a node hold. Neither keeps out a vote of a quorum, since each quorum
// has more sound validators than there are faulty ones. Their votes find room, and then make room for the rest.
const (
	// maxInPlace votes at one step prove a validator faulty. Another is taken only if a sound validator voted alike.
	maxInPlace = 2
	// maxFarVotes is how many a validator may have in rounds that no sound one is known to be near.
	maxFarVotes = 8
)

// Tally is the valid votes of one height, whether or not this node takes part in it. Peers are sent them
// when they connect or ask, which is how a validator learns what it signed before it lost its disk.
type Tally struct {
	needed, faulty int
	votes          []Vote
	// cast has more than one vote in a place only if that validator is faulty.
	cast  map[place][]Vote
	alike map[choice]int
	// rounds has the round of each vote, in rising order, for each of the voters.
	rounds map[Address][]int32
	voters []Address
	// backed has the blocks that a quorum prevoted for in one round.
	backed map[BlockID]bool
	// top is the last round in which anyone has voted.
	top int32
}

type place struct {
	Step
	validator Address
}

type choice struct {
	Step
	block BlockID
}

// NewTally is for a set of so many validators.
func NewTally(validators int) *Tally {
	return &Tally{
		needed: quorum.Threshold(validators), faulty: quorum.Faulty(validators), cast: map[place][]Vote{},
		alike: map[choice]int{}, rounds: map[Address][]int32{}, backed: map[BlockID]bool{},
	}
}

// InPlaceOf returns the votes that a vote's validator has cast at its step.
func (t *Tally) InPlaceOf(vote Vote) []Vote { return t.cast[place{vote.Step, vote.Validator}] }

// Has reports whether a vote is here already.
func (t *Tally) Has(vote Vote) bool {
	return slices.ContainsFunc(t.InPlaceOf(vote), func(held Vote) bool { return held.Block == vote.Block })
}

// hasRoom is for a node that has itself come to a round. A vote that finds none comes again when the node asks.
func (t *Tally) hasRoom(vote Vote, own int32) bool {
	if len(t.InPlaceOf(vote)) >= maxInPlace {
		return t.alike[choice{vote.Step, vote.Block}] > t.faulty
	}
	isNear := func(round int32) bool { return round-1 <= own || t.reached(round-1) > t.faulty }
	rounds := t.rounds[vote.Validator]
	return len(rounds) < maxFarVotes || isNear(min(vote.Round, rounds[len(rounds)-maxFarVotes]))
}

// reached counts the validators that have voted in a round or a later one.
func (t *Tally) reached(round int32) (count int) {
	for _, validator := range t.voters {
		if t.highest(validator) >= round {
			count++
		}
	}
	return count
}

// highest is the last round in which a validator has voted, or -1.
func (t *Tally) highest(validator Address) int32 {
	if rounds := t.rounds[validator]; len(rounds) > 0 {
		return rounds[len(rounds)-1]
	}
	return -1
}

// Add takes a valid vote, if it is new. For a peer's vote, the caller first asks Node.WantsVote.
func (t *Tally) Add(vote Vote) {
	if t.Has(vote) {
		return
	}
	t.votes = append(t.votes, vote)
	t.cast[place{vote.Step, vote.Validator}] = append(t.InPlaceOf(vote), vote)
	if t.rounds[vote.Validator] == nil {
		t.voters = append(t.voters, vote.Validator)
	}
	at, _ := slices.BinarySearch(t.rounds[vote.Validator], vote.Round)
	t.rounds[vote.Validator], t.top = slices.Insert(t.rounds[vote.Validator], at, vote.Round), max(t.top, vote.Round)
	chosen := choice{vote.Step, vote.Block}
	if t.alike[chosen]++; vote.Kind == Prevote && t.alike[chosen] >= t.needed {
		t.backed[vote.Block] = true
	}
}

// Backs reports whether a quorum has prevoted for this block.
func (t *Tally) Backs(block BlockID) bool { return t.backed[block] }

// All lists the votes in the order of their steps.
func (t *Tally) All() []Vote {
	byStep := func(a, b Vote) int { return cmp.Compare(a.Number(), b.Number()) }
	return slices.SortedStableFunc(slices.Values(t.votes), byStep)
}

// Overruled reports whether a prevote's validator cast another in its place, which helped to back a block.
func (t *Tally) Overruled(vote Vote) bool {
	return vote.Kind == Prevote && slices.ContainsFunc(t.InPlaceOf(vote), func(other Vote) bool {
		return other.Block != vote.Block && t.alike[choice{vote.Step, other.Block}] >= t.needed
	})
}
