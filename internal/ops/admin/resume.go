package admin

import (
	"bytes"
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/registry"
)

// A Command is one of which the registry cannot show whether its work is done, as when it makes new keys each time. A
// run that needs approvals notes what it signs, and the next reads that entry of the log.
type Command struct {
	// Name says what it acts on. A machine keeps one note for each.
	Name      string
	Arguments string
	// stands, if set, says whether a change that was made still has its effect. Some lose it with no admin's doing.
	stands func(made registry.Change, nowMs int64) (bool, error)
}

// The names of the commands that make new keys.
const (
	Rotation     = "rotate"
	Reencryption = "reencrypt"
)

// Done is a change that has taken effect. It is zero if there was nothing to change.
type Done struct {
	registry.Change
	Height uint64
	// Earlier says that an earlier run proposed it.
	Earlier bool
}

// Once sees through what an unfinished run of the command has proposed, or else the change that derive gives for the
// latest registry. The caller owes a Finish.
func (a *Admin) Once(
	ctx context.Context, command Command, derive func(*registry.Registry) (registry.Change, error),
) (done Done, _ error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return done, err
	}
	now, err := a.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return done, err
	}
	note := a.layout.Unfinished(a.Ledger.Name, command.Name)
	proposed, err := note.Read()
	if proposed != nil && proposed.Arguments == command.Arguments {
		done, err = a.resume(ctx, command, current, proposed, now.GetTimeUnixMs())
	}
	if err != nil || done.Earlier {
		return done, err
	}
	if done.Change, err = derive(current); err != nil || done.Change == (registry.Change{}) {
		return done, err
	}
	if current.Need() > 1 {
		err = note.Begin(netfile.Proposed{Arguments: command.Arguments, Change: done.Encode(), Height: now.GetHeight()})
	}
	if err == nil {
		done.Height, err = a.Admin(ctx, done.Change)
	}
	return done, err
}

// resume takes up a proposal that still waits, or that was made within a day and still stands.
func (a *Admin) resume(
	ctx context.Context, command Command, current *registry.Registry, proposed *netfile.Proposed, nowMs int64,
) (Done, error) {
	acts, err := a.acts(ctx)
	at := slices.IndexFunc(acts, func(own act) bool {
		return own.Height > proposed.Height && bytes.Equal(own.Change, proposed.Change)
	})
	if err != nil || at < 0 {
		return Done{}, err
	}
	switch own := acts[at]; {
	case own.Standing == registry.Waiting && a.checkNotOvertaken(acts, own) == nil:
		approval, err := a.approval(ctx, current, own)
		if err != nil {
			return Done{}, err
		}
		height, err := a.Admin(ctx, approval)
		return Done{own.change, height, true}, err
	case own.Standing == registry.Made && nowMs-own.TimeMs < registry.ProposalLife.Milliseconds():
		// A record shares its subject with a rotation, and leaves the validators as they are.
		later := a.madeSince(acts, own.Height+1, own.change.Subject(a.Ledger.Name))
		stands := !slices.ContainsFunc(later, func(other act) bool { return other.change.SetMember == nil })
		if stands && command.stands != nil {
			stands, err = command.stands(own.change, nowMs)
		}
		if stands && err == nil {
			return Done{own.change, own.Height, true}, nil
		}
	}
	return Done{}, err
}

// Finish says that all of a command's work is done.
func (c Command) Finish(layout netfile.Layout, ledger string) error {
	return layout.Unfinished(ledger, c.Name).End()
}

// unless is Once for a command that has nothing more to do. It makes a change unless the ledger has it already.
func (a *Admin) unless(
	ctx context.Context, command Command, change registry.Change, already func() bool,
) (uint64, error) {
	command.Arguments = string(change.Encode())
	done, err := a.Once(ctx, command, func(*registry.Registry) (registry.Change, error) {
		if already() {
			return registry.Change{}, nil
		}
		return change, nil
	})
	if err != nil && (!isRefusal(err) || !already()) {
		return 0, err
	}
	return done.Height, command.Finish(a.layout, a.Ledger.Name)
}
