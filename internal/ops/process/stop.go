package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/ops/hint"
)

const allowWrites = "let this machine write to the archive, and run this again"

var errNoFence = errors.New("the ledger has no fence, which takes off-site blocks and rules 7")

// A Stopper is a recovery's hold on the gates in a ledger's archive. The recovery makes every check first, so that a
// refusal stops nothing. It then stops, and reads again, until a reading leaves nothing more to stop.
type Stopper struct {
	node *process
	// command is named in each stop, and left is the generation of the data that it has read.
	command string
	left    Generation
	// site is nil if no stop is to be written.
	site *offsite.Site
	// doubt says why the stops may not reach the old validators.
	doubt error
	// done has the generations that were wholly stopped before the next reading.
	done []Generation
}

// newStopper writes nothing.
func newStopper(ctx context.Context, p *process, command string, data comet.End) *Stopper {
	s, cfg := &Stopper{node: p, command: command, left: data.Generation}, storedConfig(p)
	if p.Ledger.Archive == "" {
		s.doubt = errNoFence
	} else if p.isAbsent(archiveName(p.Ledger)) {
		s.doubt = errors.New("the archive was named as absent")
	} else if cfg.History, s.doubt = historyOf(p); s.doubt == nil {
		s.survey(ctx, cfg.Site(), data, cfg.History.OffSite)
	}
	return s
}

// survey finds out whether a stop would reach a quorum. A ledger that has given up its off-site blocks is stopped all
// the same, since some of its validators may still have them.
func (s *Stopper) survey(ctx context.Context, site offsite.Site, data comet.End, isOffSite bool) {
	gated, errGated := site.Gated(ctx)
	hasRules := data.Registry != nil && data.Registry.InForce().Rules >= offsite.FenceRules
	// An empty node knows no rules, but only those that have a fence make gates.
	isFenced := isOffSite && (hasRules || data.Height == 0 && len(gated) > 0)
	gates, err := site.Gates(ctx, data.Generation)
	isCovered := gates.Covers(data.Tip.Root)
	// A generation that has made no block may have no gates yet. Those of the one before then stand for them.
	// A restore that was cut short may have added an order's block, and not yet named the generation that follows it.
	if (data.Height <= data.Generation.Height || data.Reseated) && !isCovered {
		gates = offsite.Stopped{}
		for i := len(gated) - 1; i >= 0 && err == nil && gates.Seats == 0; i-- {
			gates, err = site.Gates(ctx, gated[i])
		}
		isCovered = gates.Seats > 0 && len(gates.Elsewhere) == 0
	}
	switch err = cmp.Or(errGated, err); {
	case !isFenced:
		s.doubt = errNoFence
	case err != nil:
		s.doubt = fmt.Errorf("their gates cannot be read: %w", err)
	case !isCovered && len(gates.Elsewhere) > 0:
		s.doubt = fmt.Errorf("they read their gates at %.200q, and the archive at %s may be only a copy of that",
			gates.Elsewhere[0], site.Archive().Location)
	case !isCovered:
		s.doubt = fmt.Errorf("the archive at %s has too few of their gates", site.Archive().Location)
	}
	if err == nil && (isFenced || len(gated) > 0) {
		s.site = &site
	}
}

func (s *Stopper) reason() string { return fmt.Sprintf("ferry %s, as %s", s.command, s.node.Name) }

// Doubt is nil if the stops reach the ledger's validators.
func (s *Stopper) Doubt() error { return s.doubt }

// Misplaced is Doubt for a ledger that has a fence. Its validators may then have written later blocks elsewhere.
func (s *Stopper) Misplaced() error {
	if s.doubt == nil || errors.Is(s.doubt, errNoFence) {
		return nil
	}
	return fmt.Errorf("its validators cannot be stopped, since %w", s.doubt)
}

// StopAll ends every generation for good, and bars any other. again says that the archive must be read once more.
func (s *Stopper) StopAll(ctx context.Context) (again bool, _ error) {
	if s.site != nil {
		if err := s.site.End(ctx, s.node.PrivateKey, s.reason()); err != nil {
			return false, hint.Next(err, allowWrites)
		}
	}
	return s.stop(ctx, func(Generation) bool { return false })
}

// toEnter returns the generation that the operator has named, or else the first from next on that is not stopped.
func (s *Stopper) toEnter(ctx context.Context, next, named Generation) (Generation, error) {
	for ; s.site != nil; next.Number++ {
		if stop, err := s.site.StopOf(ctx, next); stop == nil {
			return next, err
		} else if !named.IsZero() {
			return next, hint.Next(fmt.Errorf("generation %s is over: %w", named, stop),
				"give the generation that the latest recovery printed, or leave out --generation to begin another")
		}
	}
	return next, nil
}

// running lists the generations that have begun, and have no stop.
func (s *Stopper) running(ctx context.Context) ([]Generation, error) {
	if s.site == nil {
		return nil, nil
	}
	gated, err := s.site.Gated(ctx)
	return slices.DeleteFunc(gated, func(g Generation) bool {
		stop, unread := s.site.StopOf(ctx, g)
		err = errors.Join(err, unread)
		return stop != nil
	}), err
}

// checkUnsettled refuses a ledger whose member has signed a settlement, unless the operator takes that back.
func (s *Stopper) checkUnsettled(ctx context.Context, despite bool) error {
	if s.site == nil || despite {
		return nil
	}
	end, err := s.site.EndOf(ctx)
	if end == nil {
		return err
	}
	return hint.Next(fmt.Errorf("the ledger's member signed a settlement at %s, and the ledger could now execute "+
		"calls which that has rolled back", time.UnixMilli(end.TimeMs).UTC().Format(time.RFC3339)),
		"leave it stopped; only if no survivor has applied a settlement, or ever will, add --despite-settlement")
}

// announce lets every later recovery stop a generation, and then looks for a settlement that has not.
func (s *Stopper) announce(ctx context.Context, g Generation, despite bool) error {
	if s.site == nil {
		return nil
	}
	err := s.site.Announce(ctx, g)
	if err == nil && despite {
		err = s.site.Revive(ctx)
	}
	if err != nil {
		return hint.Next(err, allowWrites)
	}
	return s.checkUnsettled(ctx, false)
}

// declareWhole follows a reading that has left nothing to stop.
func (s *Stopper) declareWhole(ctx context.Context, g Generation) error {
	if s.doubt == nil && len(s.done) > 0 {
		return hint.Next(s.site.DeclareWhole(ctx, g), allowWrites)
	}
	return nil
}

// stopFor stops the generations that another takes the place of. A machine that joins one stops no later one, and
// reads again only if the first machine's stops are not in this archive.
func (s *Stopper) stopFor(ctx context.Context, entered Generation, joins bool) (again bool, _ error) {
	if s.site == nil {
		return false, nil
	} else if !joins {
		return s.stop(ctx, func(g Generation) bool { return g == entered })
	}
	earlier, err := s.site.StopOf(ctx, s.left)
	if err != nil {
		return false, err
	}
	again, err = s.stop(ctx, func(g Generation) bool { return generation.Compare(g, entered) >= 0 })
	return again && earlier == nil && s.left != entered, err
}

// stop reports whether it has stopped a generation that it had not before. The data's own may have no gate yet.
func (s *Stopper) stop(ctx context.Context, isSpared func(Generation) bool) (bool, error) {
	if s.site == nil {
		return false, nil
	}
	before := len(s.done)
	gated, err := s.site.Gated(ctx)
	for _, g := range append(gated, s.left) {
		if err == nil && !isSpared(g) && !slices.Contains(s.done, g) {
			_, err = s.site.Stop(ctx, g, s.node.PrivateKey, s.reason())
			s.done = append(s.done, g)
		}
	}
	if err != nil {
		return false, hint.Next(fmt.Errorf("stop the old validators, some of whom may now be stopped: %w", err),
			allowWrites)
	}
	return len(s.done) > before, nil
}

// Stopper writes nothing. Its result outlasts the copy, and is nil unless that is the archive.
func (s *Stored) Stopper(ctx context.Context) *Stopper {
	if q := s.question; q.archiveRead {
		return newStopper(ctx, q.asker, "admin settlement sign", q.data)
	}
	return nil
}
