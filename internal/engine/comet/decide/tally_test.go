package decide

import (
	"fmt"
	"testing"
)

// voting is a node of a set of validators that are named by their numbers.
type voting struct{ *Node }

func newVoting(validators int) voting {
	v, turns := voting{New(Config{Pacer: Pacer{Interval: 1000 * ms}})}, make(Turns, validators)
	for i := range turns {
		turns[i] = Address(fmt.Sprint(i))
	}
	v.Begin(origin, origin, Ballot{Height: 9, Turns: turns})
	return v
}

func (v voting) hearPrevote(by int, round int32, block uint32) {
	vote := Vote{Step: Step{9, round, Prevote}, Validator: v.ballot.Turns[by], Block: BlockID{Parts: block}}
	if v.WantsVote(vote) {
		v.Votes().Add(vote)
	}
}

// The faulty validators come first in a set. A quorum that needs all their votes may be in any round.
func TestFloodsOfVotesAreBoundedAndHideNoQuorum(t *testing.T) {
	const flood, locked = 3000, 1 << 20
	for _, faulty := range []int{1, 2, 5} {
		for _, round := range []int32{0, 3, 5000} {
			v := newVoting(3*faulty + 1)
			for liar := range faulty {
				for i := range uint32(flood) {
					v.hearPrevote(liar, round, i)
				}
				for i := range int32(flood) {
					v.hearPrevote(liar, 1+i, 0)
				}
			}
			if held := len(v.Votes().All()); held > 12*faulty {
				t.Errorf("%d faulty validators made a node hold %d votes", faulty, held)
			}
			for range 2 { // A peer sends what the node still lacks each time that it asks.
				for by := range 2*faulty + 1 {
					v.hearPrevote(by, round, locked)
				}
			}
			if !v.Votes().Backs(BlockID{Parts: locked}) {
				t.Errorf("%d faulty validators hid the quorum of round %d", faulty, round)
			}
		}
	}
}

func TestANodeThatJoinsLateTakesEverySoundVote(t *testing.T) {
	const rounds = 3000
	v := newVoting(4)
	for round := range int32(rounds) {
		v.hearPrevote(1, round, 0)
		v.hearPrevote(2, round, 0)
	}
	if held := len(v.Votes().All()); held != 2*rounds {
		t.Errorf("it holds %d of %d votes", held, 2*rounds)
	}
}
