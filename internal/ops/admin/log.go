package admin

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"tidewater.example/ferry/internal/wire/registry"
)

// Log reads the admins' log from a number to its present end.
func (a *Admin) Log(ctx context.Context, from uint64) iter.Seq2[registry.LogEntry, error] {
	return func(yield func(registry.LogEntry, error) bool) {
		for {
			entries, last, err := a.AdminLog(ctx, from, 0)
			if err != nil {
				yield(registry.LogEntry{}, err)
				return
			}
			for _, entry := range entries {
				if from = entry.Number + 1; !yield(entry, nil) {
					return
				}
			}
			if len(entries) == 0 || from > last {
				return
			}
		}
	}
}

// Entry reads one entry of the log.
func (a *Admin) Entry(ctx context.Context, number uint64) (registry.LogEntry, error) {
	entries, last, err := a.AdminLog(ctx, number, 1)
	if err == nil && len(entries) == 0 {
		err = fmt.Errorf("the log of %s has no entry %d: its last is %d", a.Ledger.Name, number, last)
	}
	if err != nil {
		return registry.LogEntry{}, err
	}
	return entries[0], nil
}

// An act is an entry of the log with its change, which is zero for an order to skip.
type act struct {
	registry.LogEntry
	change registry.Change
}

// acts reads the whole log, since an early entry may have been made late.
func (a *Admin) acts(ctx context.Context) (acts []act, _ error) {
	for entry, err := range a.Log(ctx, 1) {
		if err != nil {
			return nil, err
		}
		change, _, _ := registry.DecodeChange(entry.Change)
		acts = append(acts, act{entry, change})
	}
	return acts, nil
}

// madeSince lists the changes to a subject that took effect at a height or later.
func (a *Admin) madeSince(acts []act, height uint64, subject string) []act {
	return slices.DeleteFunc(slices.Clone(acts), func(other act) bool {
		return other.Standing != registry.Made || other.Height < height ||
			other.change.Subject(a.Ledger.Name) != subject
	})
}

// lastMade is the latest change to a subject that has taken effect, or zero.
func (a *Admin) lastMade(ctx context.Context, subject string) (last act, _ error) {
	acts, err := a.acts(ctx)
	for _, made := range a.madeSince(acts, 0, subject) {
		if made.Height >= last.Height {
			last = made
		}
	}
	return last, err
}

// Made lists the changes that have taken effect, on whichever machine they were proposed.
func (a *Admin) Made(ctx context.Context) (made []registry.Change, _ error) {
	acts, err := a.acts(ctx)
	for _, act := range acts {
		if act.Standing == registry.Made {
			made = append(made, act.change)
		}
	}
	return made, err
}
