package admin

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/registry"
)

// A Renewal is a kind of change that makes new keys each time, by its field in registry.Change. The registry cannot
// show whether a command's work is done, so a run that ends before its approval leaves a note for the next.
type Renewal string

// The renewals.
const (
	Rotation     Renewal = "rotate"
	Reencryption Renewal = "retire_key"
)

// Resume takes up a wanted renewal that an unfinished run has signed, if that still waits or was made within a day. It
// returns the height at which that is final, or else zero, and the caller makes its own. The caller owes a Finish.
func (a *Admin) Resume(
	ctx context.Context, current *registry.Registry, kind Renewal, wanted func(registry.Change) bool,
) (registry.Change, uint64, error) {
	note := a.layout.Unfinished(a.Ledger.Name, string(kind))
	since, begun, err := note.Since()
	if err != nil || !begun && current.Need() == 1 {
		return registry.Change{}, 0, err
	}
	now, err := a.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return registry.Change{}, 0, err
	} else if !begun {
		return registry.Change{}, 0, note.Begin(now.GetHeight())
	}
	own := registry.Key(identity.Public(a.Key()))
	for entry, err := range a.Log(ctx, 1) {
		if err != nil {
			return registry.Change{}, 0, err
		}
		change, field, _ := registry.DecodeChange(entry.Change) // An order to skip has no change.
		switch {
		case field != string(kind) || entry.Height <= since || !entry.SignedBy(own) || !wanted(change):
		case entry.Standing == registry.Waiting:
			change.Approves = entry.Number
			height, err := a.Admin(ctx, change)
			return change, height, err
		case entry.Standing == registry.Made && now.GetTimeUnixMs()-entry.TimeMs < registry.ProposalLife.Milliseconds():
			return change, entry.Height, nil
		}
	}
	return registry.Change{}, 0, note.Begin(now.GetHeight())
}

// Finish says that all the work of a renewal is done.
func (r Renewal) Finish(layout netfile.Layout, ledger string) error {
	return layout.Unfinished(ledger, string(r)).End()
}
