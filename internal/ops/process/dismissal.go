package process

import (
	"fmt"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/registry"
)

// checkNotDismissed fails if a member has shown a node what its own member has signed against its validators.
// No member's own word counts, or any could halt another.
func (w witnesses) checkNotDismissed(tip hindsight.Tip, member string, untrusted [][]byte) error {
	if tip.Registry == nil || w.isOverruled(member) {
		return nil
	}
	for _, shown := range untrusted {
		if change, _, err := registry.DecodeChange(shown); err == nil && w.hasSigned(tip, member, change.Settle) {
			w.Latest.dismissed.Store(true)
			return fmt.Errorf("%w, since their member has signed a settlement with %s", hindsight.ErrDismissed, member)
		}
	}
	if in := w.unseatedIn(tip, untrusted); !in.IsZero() {
		w.Latest.dismissed.Store(true)
		return fmt.Errorf("%w, since their admins' order has replaced them in generation %s",
			hindsight.ErrDismissed, in)
	}
	return nil
}

func (w witnesses) hasSigned(tip hindsight.Tip, survivor string, s *registry.Settlement) bool {
	if s == nil || s.Peer != w.Ledger.Name || !s.IsSigned(w.Network.Name, survivor) {
		return false
	} else if record := tip.Registry.Member(s.Peer); record != nil {
		return s.Signer == record.Key
	}
	return tip.Registry.IsAdmin(s.Signer)
}
