package route

import (
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
)

// A rotation is told only to the peers that a ledger has at the time. One that it admits later may hold an earlier
// root, from which no segment leads on. An opening moves that root to the one under which the route began (R14). It has
// the form of an announcement, with the seal of the route's first segment in place of the key.

// readOpening returns nil unless a statement is the first seal of a route. A reseal is not that.
func readOpening(statement []byte) *Seal {
	if seal, err := DecodeSeal(statement); err == nil && seal.Head.Segment == 1 && !seal.Resealed {
		return &seal
	}
	return nil
}

// IsOpening reports whether the announcement is of a route's first seal, and so has no key.
func (a *Announcement) IsOpening() bool { return a.opens != nil }

// PlaceAnnouncement makes the checks of Hear that need no hashing.
func (r Receiver) PlaceAnnouncement(untrusted *Announcement) error {
	switch seal := untrusted.opens; {
	case seal == nil:
		return untrusted.Place(r.Key)
	case seal.Network != r.Network || seal.Source != r.Source || seal.Destination != r.Destination:
		return ErrMisaddressed
	case r.Cursor.Segment > 0:
		return ErrReplay
	}
	return nil
}

// Hear returns the receiver after an announcement of either kind. It follows no rotation to another kind of root, since
// validators' builds may differ in their verifiers.
func (r Receiver) Hear(verifiers *Verifiers, untrusted *Announcement) (_ Receiver, err error) {
	if err := untrusted.CheckKind(r.Root.Kind); err != nil {
		return r, err
	}
	if untrusted.IsOpening() {
		return r.open(verifiers, untrusted)
	}
	r.Key, err = r.CheckKey(verifiers, untrusted)
	return r, err
}

func (r Receiver) open(verifiers *Verifiers, untrusted *Announcement) (Receiver, error) {
	if err := r.PlaceAnnouncement(untrusted); err != nil {
		return r, err
	}
	if err := verifiers.CheckExpiry(r.Root, r.NowMs); err != nil {
		return r, err
	}
	trusted := Trust{Network: r.Network, Ledger: r.Source, Root: r.Root}
	rotatedAt := trusted.Advance(verifiers, 0, untrusted.rotations)
	if trusted.Root.Equal(r.Root) {
		return r, ErrReplay
	}
	attested, err := verifiers.Check(trusted.Root, ReadProof(new(codec.NewReader(untrusted.proof))))
	if err == nil && attested.Height <= rotatedAt {
		err = errors.New("it is from before its validators took over")
	}
	// A root's keys are slow to check, so that comes last.
	if err == nil {
		err = verifiers.CheckRoot(trusted.Root)
	}
	if err != nil {
		return r, fmt.Errorf("%w: the first seal of %s: %w", ErrProof, r.Source, err)
	}
	r.Root, r.Key = trusted.Root, r.Key.After(trusted.Root)
	return r, nil
}
