package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
)

// heed fails if a member has shown a node what its own member has signed against its validators, with proof that it
// took effect, unless that has been overruled. No member's word counts alone, or any could halt another.
func (w witnesses) heed(tip hindsight.Tip, member string, untrusted [][]byte) error {
	if tip.Registry == nil {
		return nil
	}
	var reasons []string
	if settlement := w.settlementIn(tip, member, untrusted); w.isApplied(tip, member, settlement, untrusted) {
		reasons = append(reasons, settledWith(member, settlement))
	}
	in := w.unseatedIn(tip, untrusted)
	if !in.IsZero() {
		reasons = append(reasons, replacedIn(in))
	}
	for _, reason := range reasons {
		if err := dismissedSince(reason); !w.isVoid(err.Error()) {
			w.Latest.shown.Store(member, err.Error())
			if reason == replacedIn(in) && w.isListedFor(in, untrusted) {
				return relistedError{err}
			}
			return err
		}
	}
	return nil
}

// A relistedError dismisses a node that its operator means to run with the new validators. It must sign nothing more in
// its generation, but may follow them into theirs.
type relistedError struct{ error }

func (e relistedError) Unwrap() error { return e.error }

func isRelisted(dismissal error) bool { return errors.As(dismissal, new(relistedError)) }

// isListedFor reports whether the latest validators in the node's network file are those of a generation's order.
func (w witnesses) isListedFor(in Generation, untrusted [][]byte) bool {
	roots := w.Ledger.Roots()
	// The operator hands that file out while the node runs, and may have done so a moment ago.
	if network, err := netfile.Load(w.Layout.File); err == nil && network.Ledger(w.Ledger.Name) != nil {
		roots = network.Ledger(w.Ledger.Name).Roots()
	}
	return len(roots) > 1 && slices.ContainsFunc(unseatingsIn(untrusted), func(u unseating) bool {
		return u.Generation == in && u.Order != nil && roots[len(roots)-1].Equal(seatedBy(w.process, u.Order))
	})
}

// ownRecord is what a node shows to a member that may not list it. It is nil until its own member has signed one.
func (p *process) ownRecord() []byte {
	if record := p.Latest.after(context.Background(), nil).Record(p.Ledger.Name); record != nil && record.Number > 0 {
		return record.Encode()
	}
	return nil
}

// isAdded judges what ownRecord gives on another member's node. An earlier record counts for nothing, or the key of a
// node that has been removed could read a settlement.
func (p *process) isAdded(peer string, key identity.PublicKey, untrusted []byte) bool {
	var shown directory.Heard
	network := p.Latest.withHeard()
	shown.Take(network, [][]byte{untrusted})
	l := shown.Over(network).Ledger(peer)
	return l != nil && slices.ContainsFunc(l.Nodes, func(node netfile.Node) bool { return node.Key == key })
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
