package txn

import (
	"crypto/sha256"
	"hash"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// EarlyRules is the first version of the rules that has EarlyBallot, Retract and Clear.
	EarlyRules = 7
	// EarlyCalls is the most calls that an EarlyBallot names.
	EarlyCalls = BallotVotes
	// EarlyBytes bounds their payloads, and so what its one step hashes.
	EarlyBytes = 128 << 10
	// EarlyMark is flipped in the round that an early run is sent with. A ballot that repeats that round is void
	// wherever its run is not known, as at another gateway or once its stream has ended.
	EarlyMark = 1 << 31

	offersDomain = "ferry/offers/v1"
)

// OffersDigest names consecutive calls of a pair by all that a worker is shown of them (W7).
type OffersDigest struct{ hash hash.Hash }

// NewOffersDigest returns that of no calls.
func NewOffersDigest() OffersDigest {
	d := OffersDigest{sha256.New()}
	_, _ = d.hash.Write([]byte(offersDomain)) // No write fails.
	return d
}

// Add takes the next call.
func (d OffersDigest) Add(index uint64, deadlineMs int64, long bool, payload []byte) {
	heading := codec.AppendBool(codec.AppendUints(nil, index, uint64(deadlineMs)), long)
	_, _ = d.hash.Write(codec.AppendUints(heading, uint64(len(payload))))
	_, _ = d.hash.Write(payload)
}

// Sum is the digest of the calls so far.
func (d OffersDigest) Sum() route.Hash { return route.Hash(d.hash.Sum(nil)) }

// LastVoted is the highest index among a ballot's votes.
func (op *Op) LastVoted() (last uint64) {
	for i := range op.Votes {
		last = max(last, op.Votes[i].Index)
	}
	return last
}
