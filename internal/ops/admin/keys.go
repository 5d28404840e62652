package admin

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"tidewater.example/ferry/internal/wire/registry"
)

// SetKey registers a named key. One with no role keeps that of its name, or else is a reader's.
func (a *Admin) SetKey(ctx context.Context, key registry.NamedKey) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		for _, old := range r.AllKeys() {
			if old.Name == key.Name {
				key.Role = cmp.Or(key.Role, old.Role)
			}
		}
		key.Role = cmp.Or(key.Role, registry.RoleReader)
		return registry.Change{SetKey: &key}, nil
	})
}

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

// Cosign signs the change that waits under a number. It does not wait for further approvals.
func (a *Admin) Cosign(ctx context.Context, number uint64) error {
	entry, err := a.Entry(ctx, number)
	if err != nil || entry.Standing == registry.Made {
		return err
	}
	if entry.Standing != registry.Waiting {
		return fmt.Errorf("change %d of %s is %s, and waits for no approval", number, a.Ledger.Name, entry.Standing)
	}
	change, _, err := registry.DecodeChange(entry.Change)
	if err != nil {
		return fmt.Errorf("this program cannot read change %d: %w", number, err)
	}
	change.Approves = number
	_, _, err = a.Sign(ctx, change)
	return err
}
