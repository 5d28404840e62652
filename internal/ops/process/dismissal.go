package process

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/registry"
)

// heed fails if a member has shown a node what its own member has signed against its validators, unless that has been
// overruled. No member's own word counts, or any could halt another.
func (w witnesses) heed(tip hindsight.Tip, member string, untrusted [][]byte) error {
	if tip.Registry == nil {
		return nil
	}
	var reasons []string
	if slices.ContainsFunc(untrusted, func(shown []byte) bool {
		change, _, err := registry.DecodeChange(shown)
		return err == nil && w.hasSigned(tip, member, change.Settle)
	}) {
		reasons = append(reasons, "their member has signed a settlement with "+member)
	}
	if in := w.unseatedIn(tip, untrusted); !in.IsZero() {
		reasons = append(reasons, replacedIn(in))
	}
	for _, reason := range reasons {
		if err := dismissedSince(reason); !w.isVoid(err.Error()) {
			w.Latest.shown.Store(member, err.Error())
			return err
		}
	}
	return nil
}

func dismissedSince(reason string) error {
	return fmt.Errorf("%w, since %s", hindsight.ErrDismissed, reason)
}

func replacedIn(g Generation) string {
	return "their admins' order has replaced them in generation " + g.String()
}

func (p *process) isVoid(sentence string) bool {
	_, void := p.Latest.void.Load(sentence)
	return void
}

// isOverruled reports whether the last dismissal that a member has shown is void by now.
func (p *process) isOverruled(member string) bool {
	sentence, shown := p.Latest.shown.Load(member)
	return shown && p.isVoid(sentence.(string))
}

func (p *process) areAllOverruled() bool {
	for member := range p.Latest.shown.Range {
		if !p.isOverruled(member.(string)) {
			return false
		}
	}
	return true
}

func (w witnesses) hasSigned(tip hindsight.Tip, survivor string, s *registry.Settlement) bool {
	if s == nil || s.Peer != w.Ledger.Name || !s.IsSigned(w.Network.Name, survivor) {
		return false
	} else if record := tip.Registry.Member(s.Peer); record != nil {
		return s.Signer == record.Key
	}
	return tip.Registry.IsAdmin(s.Signer)
}
