package route

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
)

const (
	saltDomain = "ferry/salt/v1"
	// SaltBytes is the size of a salt.
	SaltBytes = 16
	// SaltMessageBytes is what a salt adds to a segment: its length, its kind and itself.
	SaltMessageBytes = 2 + SaltBytes
	// saltKind is the kind of a segment's first message, which is no Message.
	saltKind = 5
)

// Seed is a block's secret random. It salts each hash that outsiders see, so that they cannot test a
// guess at what was hashed (R18). One salt tells nothing of another.
type Seed [32]byte

// What a salt is for.
const (
	saltOfSegment byte = iota + 1
	saltOfOutcome
	saltOfDigest
	saltOfVerdict
	saltOfParent
	saltOfLeg
	saltOfParcel
)

func (s *Seed) appendSalt(out []byte, use byte, position uint64) []byte {
	input := append(append(make([]byte, 0, 64), saltDomain...), s[:]...)
	sum := sha256.Sum256(codec.AppendUints(append(input, use), position))
	return append(out, sum[:SaltBytes]...)
}

// AppendSaltMessage starts the body of the segment whose seal is the block's statement at position.
func (s *Seed) AppendSaltMessage(body []byte, position uint64) []byte {
	return s.appendSalt(append(body, 1+SaltBytes, saltKind), saltOfSegment, position)
}

// AppendOutcomeSalt appends what comes before the block's outcome at position, in its leaf.
func (s *Seed) AppendOutcomeSalt(out []byte, position uint64) []byte {
	return s.appendSalt(out, saltOfOutcome, position)
}

// AppendVerdictSalt appends what comes before the block's verdict at position, in its leaf.
func (s *Seed) AppendVerdictSalt(out []byte, position uint64) []byte {
	return s.appendSalt(out, saltOfVerdict, position)
}

// SaltParent returns the salted parent of the block's outcome at position. The outcome's leaf has only its hash.
func (s *Seed) SaltParent(parent []byte, position uint64) []byte {
	return append(s.appendSalt(nil, saltOfParent, position), parent...)
}

// LegSalt hides the payload of the leg at an encoded place from its deal's other ledgers.
func (s *Seed) LegSalt(place []byte) []byte {
	sum := sha256.Sum256(append(s.appendSalt(nil, saltOfLeg, 0), place...))
	return sum[:SaltBytes]
}

// ParcelSecret is that of the call or result at an encoded place.
func (s *Seed) ParcelSecret(place []byte) document.Secret {
	sum := sha256.Sum256(append(s.appendSalt(nil, saltOfParcel, 0), place...))
	return document.Secret(sum[:])
}

// Conceal makes a digest of the ledger's state fit for a statement.
func (s *Seed) Conceal(digest Hash) Hash {
	return sha256.Sum256(append(s.appendSalt(nil, saltOfDigest, 0), digest[:]...))
}

// Unsalted returns the messages of a segment's body that follow its salt, if it has one.
func Unsalted(body []byte) []byte {
	if len(body) >= SaltMessageBytes && body[0] == 1+SaltBytes && body[1] == saltKind {
		return body[SaltMessageBytes:]
	}
	return body
}
