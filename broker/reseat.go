package broker

import (
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Reseat does what an admin's rotation does. It is for an engine that has checked the admins' word itself, since its
// validators can no longer decide a block.
func (b *Block) Reseat(root route.TrustRoot, signedBy func(registry.Key) bool) error {
	if err := b.rotate(root); err != nil {
		return err
	}
	change := registry.Change{Rotate: &root}
	signers, _ := b.settings.Approvers(signedBy)
	entry := registry.LogEntry{Standing: registry.Made, Change: change.Encode(), Signatures: b.signatures(signers...)}
	b.writeLog(&entry)
	b.overtake(change)
	return nil
}
