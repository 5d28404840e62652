package broker

import "tidewater.example/ferry/internal/wire/route"

// Reseat does what an admin's rotation does. It is for an engine that has checked the admins' word itself, since its
// validators can no longer decide a block.
func (b *Block) Reseat(root route.TrustRoot) error { return b.rotate(root) }
