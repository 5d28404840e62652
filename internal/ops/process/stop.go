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
	"tidewater.example/ferry/internal/wire/route"
)

const allowWrites = "let this machine write to the archive, and run this again"

var errNoFence = errors.New("the ledger has no fence, which takes off-site blocks and rules 7")

// A Stopper is a recovery's hold on the gates in a ledger's archive. The recovery makes every check first, so that a
// refusal stops nothing. It then stops, and reads again, until a reading leaves nothing more to stop.
type Stopper struct {
	node *process
	purpose
	// left is the generation of the data that it has read.
	left Generation
	// site is nil if no stop is to be written.
	site *offsite.Site
	// doubt says why the stops may not reach the old validators.
	doubt error
	// quorum is where the survey has found the gates of a quorum, unless there is a doubt.
	quorum gatesOf
	// done has the generations that were wholly stopped before the next reading.
	done []Generation
}

// gatesOf names those of some validators in one generation.
type gatesOf struct {
	in    Generation
	seats route.TrustRoot
}

// A purpose is what a recovery tells its Stopper.
type purpose struct {
	// command is named in each stop.
	command string
	// joined is a generation that is to be left running, or zero.
	joined Generation
	// unseats says that validators lose their seats without their machines' having a say.
	unseats bool
}

// newStopper writes nothing.
func newStopper(ctx context.Context, p *process, why purpose, data comet.End) *Stopper {
	s, cfg := &Stopper{node: p, purpose: why, left: data.Generation}, storedConfig(p)
	if p.isAbsent(archiveName(p.Ledger)) {
		s.doubt = errors.New("the archive was named as absent")
	} else if cfg.History, s.doubt = historyOf(p); s.doubt == nil && cfg.History.Archive == nil {
		s.doubt = errNoFence
	} else if s.doubt == nil {
		s.survey(ctx, &cfg, data)
	}
	return s
}

// survey finds out whether a stop would reach a quorum. A ledger that has given up its off-site blocks is stopped all
// the same, since some of its validators may still have them.
func (s *Stopper) survey(ctx context.Context, cfg *comet.Config, data comet.End) {
	site, rules := cfg.Site(), uint32(0)
	gated, errGated := site.Gated(ctx)
	if data.Height > 0 {
		rules = data.Registry.InForce().Rules
	} else if len(gated) > 0 {
		rules = offsite.FenceRules // An empty node knows no rules, but only those that have a fence make gates.
	}
	isFenced := cfg.Fence(rules).IsFenced()
	gates, isCovered, err := s.findQuorum(ctx, site, data, gated)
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

// findQuorum reads the gates through which the ledger's validators last signed. Those are the data's own generation's,
// if that has made a block, and those of the last generation that has any.
func (s *Stopper) findQuorum(
	ctx context.Context, site offsite.Site, data comet.End, gated []Generation,
) (gates offsite.Stopped, isCovered bool, err error) {
	// A restore that was cut short may have added an order's block, and not yet named the generation that follows it.
	if data.Height > data.Generation.Height && !data.Reseated {
		s.quorum = gatesOf{data.Generation, data.Tip.Root}
		if gates, err = site.Gates(ctx, data.Generation); err != nil || !gates.Covers(data.Tip.Root) {
			return gates, false, err
		}
		isCovered = true
	}
	for _, g := range slices.Backward(gated) {
		if isCovered && generation.Compare(g, data.Generation) <= 0 {
			break
		} else if !s.joined.IsZero() && generation.Compare(g, s.joined) >= 0 {
			continue
		}
		sets := []route.TrustRoot{data.Tip.Root}
		isLater := data.Height > 0 && generation.Compare(g, data.Generation) > 0
		if isLater || data.Reseated || data.Height == 0 {
			known, err := knownRoots(s.node)
			if sets = append(sets, known...); err != nil {
				return gates, false, err
			}
		}
		found, err := site.Gates(ctx, g)
		if at := slices.IndexFunc(sets, found.Covers); at >= 0 {
			s.quorum = gatesOf{g, sets[at]}
			return found, true, err
		} else if err != nil {
			return found, false, err
		}
		if matters, err := s.matters(ctx, site, g, found, isLater); matters || err != nil {
			return found, false, err
		}
	}
	return gates, isCovered, nil
}

// matters reports whether a generation that has too few gates casts a doubt. One that has none has yet to start, and
// one that is stopped is over. A faulty node may have made up a later one, or one machine's mistake have begun it.
func (s *Stopper) matters(
	ctx context.Context, site offsite.Site, g Generation, found offsite.Stopped, isLater bool,
) (bool, error) {
	isHere := len(found.Elsewhere) == 0
	if found.Seats == 0 || isLater && isHere && !s.unseats {
		return false, nil
	}
	if stop, err := site.StopOf(ctx, g); err != nil || stop != nil && isHere {
		return false, err
	} else if isLater {
		return site.IsAnnounced(ctx, g)
	}
	return true, nil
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

// toEnter returns the generation that the operator has named, or else the first from next on that is neither stopped
// nor begun by another recovery, whose name follows from the same data. Data that is in a generation passes that on.
func (s *Stopper) toEnter(ctx context.Context, next, named Generation) (Generation, error) {
	for ; s.site != nil; next.Number++ {
		if stop, err := s.site.StopOf(ctx, next); stop == nil {
			if err != nil || !named.IsZero() || next == s.left {
				return next, err
			}
			if gates, err := s.site.Gates(ctx, next); err != nil || gates.Seats == 0 {
				return next, err
			}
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

// checkUnsettled refuses a ledger whose member may have signed a settlement, unless the operator takes that back.
func (s *Stopper) checkUnsettled(ctx context.Context, despite bool) error {
	if s.site == nil || despite {
		return nil
	}
	end, err := s.site.EndOf(ctx)
	if end == nil {
		return err
	}
	return hint.Next(fmt.Errorf("the ledger's member began a settlement at %s; if it was signed, the ledger could "+
		"now execute calls which that has rolled back", time.UnixMilli(end.TimeMs).UTC().Format(time.RFC3339)),
		"add --despite-settlement if that `sign` failed, or if no survivor has applied its file or ever will; "+
			"otherwise leave the ledger stopped")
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
	for _, g := range append(gated, s.left, cmp.Or(s.quorum.in, s.left)) {
		if err == nil && !isSpared(g) && !slices.Contains(s.done, g) {
			if err = s.stopOne(ctx, g); err == nil {
				s.done = append(s.done, g)
			}
		}
	}
	if err != nil {
		return false, hint.Next(fmt.Errorf("stop the old validators, some of whom may now be stopped: %w", err),
			allowWrites)
	}
	return len(s.done) > before, nil
}

// stopOne believes only what it reads back. It tries again, since validators may have opened their gates meanwhile.
func (s *Stopper) stopOne(ctx context.Context, g Generation) error {
	const tries = 3
	for range tries {
		gates, err := s.site.Stop(ctx, g, s.node.PrivateKey, s.reason())
		hasQuorum := s.doubt == nil && g == s.quorum.in || gates.Covers(s.quorum.seats)
		if err != nil || !hasQuorum || gates.Holds(s.quorum.seats) {
			return err
		}
	}
	return fmt.Errorf("too few gates of generation %s show the stop that was written to them", g)
}

// Stopper writes nothing. Its result outlasts the copy, and is nil unless that is the archive.
func (s *Stored) Stopper(ctx context.Context) *Stopper {
	if q := s.question; q.archiveRead {
		return newStopper(ctx, q.asker, purpose{command: "admin settlement sign", unseats: true}, q.data)
	}
	return nil
}
