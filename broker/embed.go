package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These methods are for a ledger that has programs and validators of its own, beside the broker's.

// Send runs a call that one of the ledger's own programs makes, as it would a gateway's. The operation
// must be a valid txn.Send. It returns ErrNoRoom, and changes nothing, if the block is full.
func (b *Block) Send(op txn.Op) (event.Result, error) {
	if b.Room() == 0 {
		return event.Result{}, ErrNoRoom
	}
	op.Digest = op.ContentDigest()
	result := b.send(&op, b.targetOf(&op))
	if result.Code != event.Saved {
		b.stats.Steps++
	}
	return result, nil
}

// Rotate has End announce a new trust root on every route, under the old validators' attestation (R14).
// The root must be fit, and the block must have no other rotation. The encryption key stays as it is.
func (b *Block) Rotate(root route.TrustRoot) {
	next := *b.settings.Registry
	next.Root, next.Rotations = root, append(slices.Clip(next.Rotations), b.env.Height)
	b.setRegistry(&next, "rotate")
	b.rotation = &root
	b.notice(event.Rotated, "", "this ledger has new validators")
}

// RestateKey states the encryption key again, under a higher number. It belongs in the block after Rotate,
// since a peer that has followed the rotation cannot check the earlier statement (R19).
func (b *Block) RestateKey() {
	if key := b.ownKey(); b.adopted == nil && !key.Public.IsZero() {
		b.stateKey(key, key.Public, key.Retired)
	}
}
