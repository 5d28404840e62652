package route

import (
	"errors"
	"fmt"
)

// The ways in which a Receiver turns a delivery down. Anyone can cause all but ErrFork.
var (
	ErrMisaddressed = errors.New("delivery is for another route")
	ErrReplay       = errors.New("delivery brings nothing new")
	ErrGap          = errors.New("delivery starts past the cursor")
	ErrProof        = errors.New("bad proof")
	// ErrFork means that the source's validators attested two histories of the route (R15).
	ErrFork = errors.New("attested fork of the route")
)

// Receiver is the destination's end of a route.
type Receiver struct {
	Network, Source, Destination string
	Cursor                       Cursor
	// Root attests the segment after Cursor.
	Root TrustRoot
	// Key is the last encryption key that the source announced.
	Key HeldKey
	// NowMs is the destination's block time, by which Root may have expired (R22).
	NowMs int64
}

// Intake is what an accepted delivery brings.
type Intake struct {
	// AttestedMs is the time of the seal's block. It alone is set beside ErrFork too.
	AttestedMs int64
	// Fresh are the bodies of the segments past the cursor, and Cursors the place after each.
	Fresh   [][]byte
	Cursors []Cursor
	// Next is the receiver once it has them, with the new trust root if they announce one.
	Next Receiver
}

// Place makes the checks that need no hashing: it returns ErrMisaddressed, ErrReplay, ErrGap or nil.
func (r Receiver) Place(untrusted *Heading) error {
	seal := &untrusted.Seal
	switch {
	case seal.Network != r.Network || seal.Source != r.Source || seal.Destination != r.Destination:
		return ErrMisaddressed
	case seal.Head.Segment < r.Cursor.Segment || seal.Head == r.Cursor:
		return ErrReplay
	case untrusted.Start.Segment > r.Cursor.Segment:
		return ErrGap
	}
	return nil
}

// Check is R12. Beside the errors of Place, it returns ErrProof unless the delivery hashes to a seal
// that Root attests, and ErrFork if it does but has another link at the cursor.
func (r Receiver) Check(verifiers *Verifiers, untrusted *Delivery) (Intake, error) {
	if err := r.Place(&untrusted.Heading); err != nil {
		return Intake{}, err
	}
	if err := verifiers.CheckExpiry(r.Root, r.NowMs); err != nil {
		return Intake{}, err
	}
	attested, err := untrusted.checkProof(verifiers, r.Root)
	if err != nil {
		return Intake{}, err
	}
	chain, err := untrusted.hash()
	if err != nil {
		return Intake{}, err
	}
	known := r.Cursor.Segment - untrusted.Start.Segment
	theirs := untrusted.Start
	if known > 0 {
		theirs = chain[known-1].cursor
	}
	if theirs != r.Cursor {
		return Intake{AttestedMs: attested.TimeMs}, fmt.Errorf("%w at segment %d", ErrFork, r.Cursor.Segment)
	}
	r.Cursor = untrusted.Seal.Head
	cursors := make([]Cursor, 0, len(chain[known:]))
	for _, segment := range chain[known:] {
		cursors = append(cursors, segment.cursor)
	}
	// Only the block that makes a rotation hands over. Any other rotation is from before the present root,
	// and to follow it would bring back validators who have left, or whose keys were stolen (R14).
	if rotation := chain[len(chain)-1].rotation; rotation != nil && !untrusted.Seal.Resealed {
		// A root that does not decode attests nothing, and the broker freezes its sender.
		r.Root, _ = DecodeTrustRoot(rotation[1:])
		r.Key = r.Key.After(r.Root)
	}
	return Intake{AttestedMs: attested.TimeMs, Fresh: untrusted.Bodies[known:], Cursors: cursors, Next: r}, nil
}
