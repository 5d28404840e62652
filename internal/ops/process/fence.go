package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/ops/hint"
)

// OldValidators is an operator's word on the validators that a recovery replaces. Without one they are stopped, and the
// recovery is refused if that may fail or may be a mistake.
type OldValidators string

const (
	// StopOld writes the stops that can be written, and goes on even if they may reach nobody.
	StopOld OldValidators = "stop"
	// LeaveOld writes none, as a rehearsal must.
	LeaveOld OldValidators = "leave"
)

// UnstoppedRisk says what a recovery may cost that has not stopped the old validators.
const UnstoppedRisk = "if they ever run again, they can confirm calls that the recovered ledger will lack"

var (
	errNoFence  = errors.New("the ledger has no fence, which takes off-site blocks and rules 7")
	errUnwanted = errors.New("no stop was written, as you asked")
)

// A fence is a recovery's hold on the gates of a ledger's archive. The recovery makes every check first, so that a
// refusal stops nothing. It then stops, and reads again, until a reading leaves nothing more to stop.
type fence struct {
	node *process
	// site is nil if the ledger has no archive, or that is out of reach.
	site *offsite.Site
	// doubt says why stops may not reach the old validators.
	doubt error
	// stopped has the generations that were wholly stopped before the next reading.
	stopped []Generation
}

// openFence writes nothing.
func openFence(ctx context.Context, p *process, data comet.End) *fence {
	f, cfg := &fence{node: p}, storedConfig(p)
	if p.Ledger.Archive == "" {
		f.doubt = errNoFence
	} else if p.isAbsent(archiveName(p.Ledger)) {
		f.doubt = errors.New("the archive was named as absent")
	} else if cfg.History, f.doubt = historyOf(p); f.doubt == nil {
		hasRules := data.Registry != nil && data.Registry.InForce().Rules >= offsite.FenceRules
		f.survey(ctx, cfg.Site(), cfg.History.OffSite && hasRules)
	}
	return f
}

// survey goes by the last generation that has gates, since the recovery that began it has dealt with the earlier ones.
func (f *fence) survey(ctx context.Context, site offsite.Site, isFenced bool) {
	var gates offsite.Stopped
	gated, err := site.Gated(ctx)
	for i := len(gated) - 1; i >= 0 && err == nil && gates.Seats == 0; i-- {
		gates, err = site.Gates(ctx, gated[i])
	}
	switch {
	case !isFenced && len(gated) == 0:
		f.doubt = errNoFence
		return
	case err != nil:
		f.doubt = fmt.Errorf("their gates cannot be read: %w", err)
		return
	case gates.Seats == 0:
		f.doubt = fmt.Errorf("the archive at %s has none of their gates", site.Archive().Location)
	case len(gates.Elsewhere) > 0:
		f.doubt = fmt.Errorf("they read their gates at %.200q, and the archive at %s may be only a copy of that",
			gates.Elsewhere[0], site.Archive().Location)
	}
	f.site = &site
}

// heed refuses a recovery that needs the operator's word, and lacks it.
func (f *fence) heed(word OldValidators) error {
	switch {
	case errors.Is(f.doubt, errNoFence), word == StopOld, f.node.isAbsent(archiveName(f.node.Ledger)):
	case word == LeaveOld:
		f.site, f.doubt = nil, errUnwanted
	case f.doubt != nil:
		return hint.Next(fmt.Errorf("the old validators cannot be stopped, since %w; %s", f.doubt, UnstoppedRisk),
			"use the archive that they use; if that is lost, make sure that none can run again, and add "+
				"--old-validators stop; for a rehearsal, add --old-validators leave")
	case f.node.isCutOff():
		return hint.Next(errors.New("every other member is named as absent, as in a rehearsal, but this is the archive "+
			"that the ledger's validators use, and a restore stops them for good"),
			"if the ledger is really lost, add --old-validators stop; rehearse with a copy of the archive, and "+
				"--old-validators leave")
	}
	return nil
}

// isCutOff reports whether the ledger has fellow members, and the operator has named them all as absent.
func (p *process) isCutOff() bool {
	for _, l := range p.Network.Ledgers {
		if l.Name != p.Ledger.Name && !p.isAbsent(l.Name) {
			return false
		}
	}
	return len(p.Network.Ledgers) > 1
}

// begin returns the generation that a recovery is to begin: the one proposed, unless that name has been stopped. It
// stops left, which may have no gate yet, and all others. again says that the last reading came before those stops.
func (f *fence) begin(ctx context.Context, left, next Generation, verb string) (_ Generation, again bool, err error) {
	for ; f.site != nil; next.Number++ {
		if stop, err := f.site.StopOf(ctx, next); err != nil {
			return next, false, err
		} else if stop == nil {
			break
		}
	}
	again, err = f.stop(ctx, left, verb, func(g Generation) bool { return g == next })
	return next, again, err
}

// join is begin for a generation that the operator has named. It never stops a later one.
func (f *fence) join(ctx context.Context, left, named Generation, verb string) (again bool, _ error) {
	if f.site == nil {
		return false, nil
	}
	ofNamed, errNamed := f.site.StopOf(ctx, named)
	ofLeft, errLeft := f.site.StopOf(ctx, left)
	if err := errors.Join(errNamed, errLeft); err != nil {
		return false, err
	} else if ofNamed != nil {
		return false, hint.Next(fmt.Errorf("generation %s is over: %w", named, ofNamed),
			"give the generation that the latest recovery printed, or leave out --generation to begin another")
	}
	again, err := f.stop(ctx, left, verb, func(g Generation) bool { return generation.Compare(g, named) >= 0 })
	// Otherwise the machine that began the generation has read after its own stops.
	return again && ofLeft == nil && left != named, err
}

// enter is begin, or join if a generation is named.
func (f *fence) enter(ctx context.Context, left, next, named Generation, verb string) (Generation, bool, error) {
	if named.IsZero() {
		return f.begin(ctx, left, next, verb)
	}
	again, err := f.join(ctx, left, named, verb)
	return named, again, err
}

// stop reports whether it has stopped a generation that it had not before.
func (f *fence) stop(ctx context.Context, left Generation, verb string, spare func(Generation) bool) (bool, error) {
	if f.site == nil {
		return false, nil
	}
	before := len(f.stopped)
	gated, err := f.site.Gated(ctx)
	for _, g := range append(gated, left) {
		if err == nil && !spare(g) && !slices.Contains(f.stopped, g) {
			_, err = f.site.Stop(ctx, g, f.node.PrivateKey, fmt.Sprintf("ferry %s, as %s", verb, f.node.Name))
			f.stopped = append(f.stopped, g)
		}
	}
	if err != nil {
		return false, hint.Next(fmt.Errorf("stop the old validators, some of whom may now be stopped: %w", err),
			"let this machine write to the archive, and run this again")
	}
	return len(f.stopped) > before, nil
}

// unstopped is a Recovered's.
func (f *fence) unstopped() string {
	if f.doubt == nil {
		return ""
	}
	return f.doubt.Error()
}

// Fence lets a settlement stop a ledger that it has read from the archive.
type Fence struct {
	fence *fence
	left  Generation
}

// Fence writes nothing. Its result outlasts the copy, and is nil unless that is the archive of a fenced ledger.
func (s *Stored) Fence(ctx context.Context) *Fence {
	q := s.question
	if !q.archiveRead {
		return nil
	}
	if f := openFence(ctx, q.asker, q.data); !errors.Is(f.doubt, errNoFence) {
		return &Fence{f, q.data.Generation}
	}
	return nil
}

// Doubt is nil if Stop reaches the ledger's validators.
func (f *Fence) Doubt() error {
	if f.fence.doubt == nil {
		return nil
	}
	return fmt.Errorf("its validators cannot be stopped, since %w", f.fence.doubt)
}

// Stop ends every generation for good. again says that the archive must be read once more.
func (f *Fence) Stop(ctx context.Context) (again bool, _ error) {
	return f.fence.stop(ctx, f.left, "admin settlement sign", func(Generation) bool { return false })
}
