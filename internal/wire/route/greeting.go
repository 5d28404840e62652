package route

import (
	"bytes"
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
)

// Features is a set of what a ledger can read on a route beyond calls, receipts, cancels and rotations. Anything else
// freezes its sender (R15), so a ledger sends it only to a peer that has named it (R26). A ledger's set only grows.
type Features uint64

// Each later kind of message, reason or field takes the next bit.
const (
	// ReadsTerms is for messages of kind Terms.
	ReadsTerms Features = 1 << iota
	// ReadsBacklog is for messages of kind Backlog. A ledger that has it also sends them (R8).
	ReadsBacklog
	// ReadsLoad is for messages of kind Load. A ledger that has it also acks in time for a source that paces (R27).
	ReadsLoad
	// ReadsLong is for long calls, the reason Pending, and messages of kind Ending.
	ReadsLong
	// ReadsDeals is for legs, and messages of kind Word.
	ReadsDeals
	// ReadsFullLegs is for a leg whose payload is within the terms, though its manifest takes it past them.
	ReadsFullLegs
	// ReadsDealTerms is for a manifest that has its deal's terms, in a leg or in a word.
	ReadsDealTerms
)

// ReadsDocuments is for messages that have a parcel, and those of kind Release.
const ReadsDocuments Features = 1 << 10

// ReadsLostLegs is for the question of a leg that has lost two others, to its deal's source.
const ReadsLostLegs Features = 1 << 11

// Has reports whether the set includes all of another.
func (f Features) Has(wanted Features) bool { return f&wanted == wanted }

// A greeting is a segment that has nothing but a salt, in whose place are greetingMark and its sender's features. To a
// ledger under rules 4, and to any relay, it is a segment with no messages. No other segment is a salt alone.
const greetingMark = "greeting"

var greetingHead = append([]byte{1 + SaltBytes, saltKind}, greetingMark...)

// Greeting returns the body of the segment that tells any peer, however old, of these features.
func Greeting(reads Features) []byte {
	return binary.BigEndian.AppendUint64(bytes.Clone(greetingHead), uint64(reads))
}

// ReadGreeting reports whether a segment's body is a greeting.
func ReadGreeting(body []byte) (reads Features, is bool) {
	if len(body) != SaltMessageBytes || !bytes.HasPrefix(body, greetingHead) {
		return 0, false
	}
	return Features(binary.BigEndian.Uint64(body[len(greetingHead):])), true
}

// Accepted has the numbers of a ledger's terms, in the order of the protocol's formats.
type Accepted [9]uint64

// Stated is the body of a message of kind Terms: what its sender reads, and what it accepts.
type Stated struct {
	Reads   Features
	Accepts Accepted
}

const maxStatedBytes = 256

// Encode gives the message's body.
func (s Stated) Encode() []byte {
	return codec.AppendUints(codec.AppendUints(nil, uint64(s.Reads)), s.Accepts[:]...)
}

// DecodeStated passes over whatever follows the fields that it knows, so that later rules can add more.
func DecodeStated(body []byte) (Stated, error) {
	r := codec.NewReader(body)
	stated := Stated{Reads: Features(r.Uint())}
	for i := range stated.Accepts {
		stated.Accepts[i] = r.Uint()
	}
	if len(body) > maxStatedBytes {
		r.Fail()
	}
	return stated, r.Err()
}
