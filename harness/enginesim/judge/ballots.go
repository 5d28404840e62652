// Package judge checks a run from outside: what validators send each other, what nodes show, and what apps are told.
// It imports nothing of Ferry's but the API's messages. A method's error is a broken promise.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Kind is what a validator can sign.
type Kind string

// A Signature is that of an executed block. It has no round.
const (
	Proposal  Kind = "proposal"
	Prevote   Kind = "prevote"
	Precommit Kind = "precommit"
	Signature Kind = "signature"
)

// Vote is one thing that a validator has signed.
type Vote struct {
	Place
	// Block is empty in a vote for nothing.
	Block string
}

// Place has room for one vote.
type Place struct {
	Validator     int
	Height, Round int64
	Kind          Kind
}

func (v Vote) String() string {
	return fmt.Sprintf("validator %d's %s in %d/%d for %.8s", v.Validator, v.Kind, v.Height, v.Round,
		cmp.Or(v.Block, "nothing"))
}

// Ballots holds validators to the rules of Tendermint. Blocks fork only if over a third break them at once, so a
// broken rule shows far sooner than its harm.
type Ballots struct {
	validators int
	liars      map[int]bool
	// binding has the vote that a place must keep. cast has every vote, by height, in the order of first sight.
	binding map[Place]Vote
	cast    map[int64][]Vote
	// unlocked has the precommits whose validator has lost its data since.
	unlocked map[Vote]bool
	// lost has the votes whose validator has lost its signatures since.
	lost map[Vote]bool
}

// NewBallots is for a ledger with so many validators.
func NewBallots(validators int) *Ballots {
	return &Ballots{
		validators: validators, liars: map[int]bool{}, binding: map[Place]Vote{}, cast: map[int64][]Vote{},
		unlocked: map[Vote]bool{}, lost: map[Vote]bool{},
	}
}

// Excuse lets a validator break every rule.
func (b *Ballots) Excuse(validator int) { b.liars[validator] = true }

// Highest is the last height at which anything was signed.
func (b *Ballots) Highest() int64 { return slices.Max(append(slices.Collect(maps.Keys(b.cast)), 0)) }

// LoseData frees a validator from the locks that it has taken so far.
func (b *Ballots) LoseData(validator int) {
	for _, votes := range b.cast {
		for _, vote := range votes {
			if vote.Validator == validator {
				b.unlocked[vote] = true
			}
		}
	}
}

// LoseSignatures leaves a validator's votes so far only in the others' memories, which they may not have reached.
// Each binds it again once it is seen again. Its signatures of blocks always do: only one block can be decided.
func (b *Ballots) LoseSignatures(validator int) {
	for _, vote := range b.binding {
		if vote.Validator == validator && vote.Kind != Signature {
			b.lost[vote] = true
		}
	}
	b.LoseMemory()
}

// LoseMemory is for the end of any validator's process, which may have been the last to hold a lost vote.
func (b *Ballots) LoseMemory() {
	maps.DeleteFunc(b.binding, func(_ Place, vote Vote) bool { return b.lost[vote] })
}

// See takes a vote that is being sent, by its validator or by another.
func (b *Ballots) See(vote Vote) error {
	if !slices.Contains(b.cast[vote.Height], vote) {
		b.cast[vote.Height] = append(b.cast[vote.Height], vote)
	}
	if b.liars[vote.Validator] {
		return nil
	}
	if earlier, taken := b.binding[vote.Place]; taken && earlier != vote {
		return fmt.Errorf("signed twice: %v, and %v", earlier, vote)
	}
	b.binding[vote.Place] = vote
	for _, other := range b.cast[vote.Height] {
		bothSignBlocks := vote.Kind == Signature && other.Kind == Signature
		if bothSignBlocks && !b.liars[other.Validator] && other.Block != vote.Block {
			return fmt.Errorf("two blocks at one height: %v, and %v", other, vote)
		}
	}
	return nil
}

// Justified checks that each vote had the others that it needs. It is for the end of a run, when all have been seen.
func (b *Ballots) Justified() error {
	for _, height := range slices.Sorted(maps.Keys(b.cast)) {
		for _, vote := range b.cast[height] {
			if b.liars[vote.Validator] || vote.Block == "" {
				continue
			}
			if err := b.justify(vote); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Ballots) justify(vote Vote) error {
	inItsRound := func(other Vote) bool { return other.Round == vote.Round && other.Block == vote.Block }
	switch vote.Kind {
	case Precommit:
		if !b.quorum(vote, Prevote, inItsRound) {
			return fmt.Errorf("no quorum of prevotes stands behind %v", vote)
		}
		return b.keepsLock(vote)
	case Signature:
		if !b.quorum(vote, Precommit, func(other Vote) bool { return other.Block != "" }) {
			return fmt.Errorf("no quorum of precommits stands behind %v", vote)
		}
	}
	return nil
}

// keepsLock checks that after a precommit for a block, its validator prevotes for that block until a later round has
// a quorum of prevotes for something else.
func (b *Ballots) keepsLock(lock Vote) error {
	for _, later := range b.cast[lock.Height] {
		strays := later.Validator == lock.Validator && later.Kind == Prevote && later.Round > lock.Round &&
			later.Block != lock.Block
		frees := func(other Vote) bool {
			return other.Round > lock.Round && other.Round <= later.Round && other.Block != lock.Block
		}
		if strays && !b.unlocked[lock] && !b.quorum(lock, Prevote, frees) {
			return fmt.Errorf("broke its lock: %v, and then %v", lock, later)
		}
	}
	return nil
}

// quorum reports whether a vote's validator can have had votes of a kind from over two thirds, all in one round and for
// one block, that pass a test. It may have counted one of its own that never left it.
func (b *Ballots) quorum(by Vote, kind Kind, test func(Vote) bool) bool {
	cast := b.cast[by.Height]
	for _, own := range append([]Vote{by}, cast...) {
		own.Validator, own.Kind = by.Validator, kind
		voters := 0
		for validator := range b.validators {
			vote := own
			vote.Validator = validator
			unseenOwn := vote == own && !slices.ContainsFunc(cast, func(v Vote) bool { return v.Place == own.Place })
			if unseenOwn || slices.Contains(cast, vote) {
				voters++
			}
		}
		if test(own) && 3*voters > 2*b.validators {
			return true
		}
	}
	return false
}
