package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/ops/hint"
)

// OldValidators is an operator's word on the validators that a recovery replaces.
type OldValidators struct {
	// Gone says that they are lost, and will never run again. They are still stopped if that can be done.
	Gone bool
	// Rehearsal says that they are to run on, beside a generation that keeps away from them.
	Rehearsal bool
	// DespiteSettlement says that a settlement which has stopped them will never be applied.
	DespiteSettlement bool
}

// UnstoppedRisk says what a recovery may cost that has not stopped the old validators.
const UnstoppedRisk = "if they ever run again, they can confirm calls that the recovered ledger will lack"

// A takeover is what a restore or a vouch knows when it is about to replace a ledger's validators.
type takeover struct {
	word OldValidators
	// doubt says why a stop may not reach them.
	doubt error
	// ranHere says that this machine remembers running each of its nodes, so those run nowhere else.
	ranHere bool
	// reseats says that validators lose their seats without their machines' having a say.
	reseats bool
	// heard says that another member has answered, as none does in a rehearsal.
	heard bool
	// ended has the running generations that would be stopped, and own is that of this machine's nodes.
	ended []Generation
	own   Generation
}

// check refuses a takeover that may leave the old validators running, or may stop a ledger by mistake.
func (t takeover) check() error {
	const orRehearse = "; for a rehearsal, add --rehearsal"
	isElsewhere := func(g Generation) bool { return !t.ranHere || g != t.own }
	switch {
	case t.word.Gone, t.word.Rehearsal:
	case t.doubt != nil && (t.reseats || !t.ranHere):
		return hint.Next(fmt.Errorf("the old validators cannot be stopped, since %w; %s", t.doubt, UnstoppedRisk),
			"use the archive that has their gates, or make sure that none can run again and add "+
				"--old-validators-gone"+orRehearse)
	case !t.heard && slices.ContainsFunc(t.ended, isElsewhere):
		return hint.Next(errors.New("this would stop the ledger's validators for good, and no other member has been "+
			"heard from, as in a rehearsal"), "if the ledger is really lost, add --old-validators-gone"+orRehearse)
	}
	return nil
}

// takeOver stops the validators that some nodes replace by entering a generation, unless that needs the operator's word
// and lacks it. again says that the last reading came before those stops.
func (s *Stopper) takeOver(
	ctx context.Context, local []*process, t takeover, done *Recovered, joins bool,
) (again bool, err error) {
	if t.word.Rehearsal {
		return false, nil
	}
	if t.doubt, t.reseats = s.doubt, s.unseats; t.doubt != nil {
		done.Unstopped = t.doubt.Error()
	}
	if len(s.done) == 0 {
		running, err := s.running(ctx)
		if err != nil {
			return false, err
		}
		t.ended = slices.DeleteFunc(running, func(g Generation) bool { return g == done.Generation })
		t.ranHere = !slices.ContainsFunc(local, func(p *process) bool { return !ranHere(p) })
		t.own, _ = generation.Read(vfs.Default, s.node.Layout.NodeState(s.node.Name)) // A new machine has none.
		if err := cmp.Or(s.checkUnsettled(ctx, t.word.DespiteSettlement), t.check()); err != nil {
			return false, err
		}
	}
	if err := s.announce(ctx, done.Generation, t.word.DespiteSettlement); err != nil {
		return false, err
	}
	return s.stopFor(ctx, done.Generation, joins)
}
