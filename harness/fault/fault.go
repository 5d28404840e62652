// Package fault injects a scenario's faults from outside the product: by signals, by swapping data
// directories, by proxies on the links concerned, and through a ledger's own admin interfaces.
//
// Every machine of a run plans the same episodes and acts on its own processes. Faults may overlap:
// the state of a process, link or ledger is always worked out from all the episodes then in force.
package fault

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// Never is the end of an event that was still in force when the run ended.
const Never = math.MaxInt64

// retryAfter is the wait before a ledger that did not answer is asked again.
const retryAfter = 100 * time.Millisecond

// Event is what became of one episode.
type Event struct {
	Name string
	Kind scenario.Kind
	// StartUs and EndUs are Unix times. StartUs is 0 if the run ended first.
	StartUs, EndUs int64
	Targets        []string
	// Faulted are the numbers of the ledgers that it alone left without a quorum, or cut off from all relays.
	Faulted []int
	// Unserved are the numbers of the ledgers with several gateways, all of which it happened to draw and stop.
	Unserved []int
	// Absent are the nodes of other ledgers that it kept from taking part. See Outages.
	Absent []string
	// Touched are the ledgers whose calls it could hold, or nil for all.
	Touched []int
	// Rejoins has how long each node that it restarted took to vote again, or scenario.Forever.
	Rejoins map[string]time.Duration
	// Lies counts those that it had this machine's nodes tell.
	Lies  map[liar.Way]uint64
	Notes []string
}

// Injector runs a scenario's faults on one machine.
type Injector struct {
	bed      *testbed.Testbed
	leads    bool
	pool     Pool
	logf     func(format string, args ...any)
	episodes []*episode
	// locks serialize what is done to each process. The map never changes.
	locks map[string]*sync.Mutex
	// numbers gives each ledger's number by its name.
	numbers map[string]int

	mu     sync.Mutex
	events []Event
	// gone holds the processes that are killed for good, and the relays that have not joined yet.
	gone       map[string]bool
	joined     int
	validators map[string][]identity.PublicKey
	wiring
}

// New plans the faults, and routes the links that they concern through proxies. It comes before the
// testbed's processes start. One machine of a run leads: it does what belongs to no single process.
func New(bed *testbed.Testbed, leads bool, pool Pool, logf func(format string, args ...any)) (*Injector, error) {
	in := &Injector{
		bed: bed, leads: leads, pool: pool, logf: logf, episodes: planEpisodes(bed), joined: bed.Plan.Relays.Count,
		locks: map[string]*sync.Mutex{}, numbers: map[string]int{}, gone: map[string]bool{},
		validators: map[string][]identity.PublicKey{},
	}
	for _, p := range bed.Processes() {
		in.locks[p.Name] = new(sync.Mutex)
	}
	for _, relay := range bed.Network.Relays[in.joined:] {
		in.gone[relay.Name] = true
	}
	for number, l := range bed.Network.Ledgers {
		in.numbers[l.Name], in.validators[l.Name] = number, l.Validators
	}
	hosts := len(hostsOf(bed.Network.Processes()))
	for _, e := range in.episodes {
		for _, d := range []*draw{e.a.draw, e.b.draw} {
			if d != nil && d.target.Scope == scenario.SomeHosts && hosts < max(2, d.target.Count) {
				return nil, fmt.Errorf("fault %s: the network has too few hosts to draw from: give `ferry bench "+
					"prepare` more", e.Name)
			}
		}
		in.events = append(in.events, Event{Name: e.Name, Kind: e.Kind, EndUs: Never})
	}
	if slices.ContainsFunc(in.episodes, (*episode).needsLiars) {
		bed.AllowLies()
	}
	if err := in.wire(); err != nil {
		in.Close()
		return nil, err
	}
	return in, nil
}

// NeedsOwnership reports whether a fault works only on processes that the harness started.
func NeedsOwnership(f scenario.Fault) bool {
	kinds := []scenario.Kind{scenario.Restart, scenario.AddRelays, scenario.Slow, scenario.Partition, scenario.Lie}
	return slices.Contains(kinds, f.Kind) || f.Target == scenario.Serving
}

// Run injects each episode at its time. It returns when ctx ends or the last episode has.
func (in *Injector) Run(ctx context.Context, start time.Time) error {
	group, episodeCtx := errgroup.WithContext(ctx)
	for _, e := range in.episodes {
		group.Go(func() error {
			if err := in.run(episodeCtx, e, start); err != nil && episodeCtx.Err() == nil {
				return fmt.Errorf("fault %s: %w", e.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (in *Injector) run(ctx context.Context, e *episode, start time.Time) error {
	if err := in.prepare(ctx, e, start); err != nil {
		return err
	}
	if err := sleepUntil(ctx, start.Add(e.at)); err != nil {
		return err
	}
	if err := in.resolve(ctx, e); err != nil {
		return err
	}
	if len(e.a.members()) == 0 {
		return nil // A wave has run out of targets, or they are all dead.
	}
	in.begin(e)
	end := start.Add(e.until)
	var err error
	switch e.Kind {
	case scenario.Kill:
		err = in.kill(e)
	case scenario.Restart:
		err = in.restart(ctx, e, end)
	case scenario.AddRelays:
		err = in.addRelays(ctx, e)
	case scenario.Reorg:
		err = in.reorg(ctx, e)
	case scenario.RotateValidators:
		err = in.rotate(ctx, e)
	case scenario.BadInput:
		err = in.forge(ctx, e, end)
	case scenario.Lie:
		err = in.lie(ctx, e, end)
	default:
		err = in.hold(ctx, e, end)
	}
	if err == nil {
		in.end(e)
		in.awaitVotes(ctx, e)
	}
	return err
}

// prepare does what must precede an episode.
func (in *Injector) prepare(ctx context.Context, e *episode, start time.Time) error {
	switch {
	case e.Disk == scenario.DiskOld:
		if err := sleepUntil(ctx, start.Add(e.at-scenario.Seconds(e.AgeS))); err != nil {
			return err
		}
		if err := in.resolve(ctx, e); err != nil {
			return err
		}
		return in.copyDisks(e)
	case e.Kind == scenario.BadInput && in.leads:
		if err := sleepUntil(ctx, start.Add(e.at-enlistLead)); err != nil {
			return err
		}
		return in.enlist(ctx, e)
	case e.onLinks() && (e.a.live() || e.b.live()):
		if err := sleepUntil(ctx, start.Add(e.at-rewireLead)); err != nil {
			return err
		}
		if err := in.resolve(ctx, e); err != nil {
			return err
		}
		return in.rewire()
	}
	return nil
}

// hold keeps an episode in force until its end.
func (in *Injector) hold(ctx context.Context, e *episode, end time.Time) error {
	if err := in.setActive(ctx, e, true); err != nil {
		return err
	}
	if err := sleepUntil(ctx, end); err != nil {
		return err
	}
	return in.setActive(ctx, e, false)
}

func (in *Injector) setActive(ctx context.Context, e *episode, active bool) error {
	in.mu.Lock()
	e.active = active
	in.setLinks()
	in.mu.Unlock()
	if e.onLinks() {
		return nil
	}
	return in.each(e.a.members(), func(p netfile.Process) error {
		if e.Kind == scenario.Lie {
			return in.setLying(ctx, e, p)
		}
		return in.enforce(ctx, p, e.Kind)
	})
}

// each acts on those of the processes that are this machine's, all at once.
func (in *Injector) each(processes []netfile.Process, act func(netfile.Process) error) error {
	var group errgroup.Group
	for _, p := range processes {
		if in.bed.Local(p.Name) {
			group.Go(func() error { return act(p) })
		}
	}
	return group.Wait()
}

func (in *Injector) begin(e *episode) {
	in.mu.Lock()
	defer in.mu.Unlock()
	event := &in.events[e.number]
	event.StartUs = time.Now().UnixMicro()
	for _, p := range e.a.members() {
		event.Targets = append(event.Targets, p.Name)
	}
	slices.Sort(event.Targets) // Hosts may find the same carriers in another order.
	event.Faulted, event.Absent, event.Touched = in.blame(e)
	event.Unserved = in.unserved(e)
	in.logf("fault %s: %s on %s", e.Name, e.Kind, Some(event.Targets))
}

func (in *Injector) end(e *episode) {
	in.mu.Lock()
	defer in.mu.Unlock()
	event, now := &in.events[e.number], time.Now()
	switch {
	case e.Kind == scenario.Kill && event.Excuses():
		// A ledger that has lost its quorum or its gateways for good stays faulted.
	case e.Kind == scenario.ClockSkew:
		// Block time never runs backwards, so a clock that was ahead is wrong until real time reaches it.
		event.EndUs = now.Add(scenario.Seconds(max(e.OffsetS, 0))).UnixMicro()
	default:
		event.EndUs = now.UnixMicro()
	}
	if e.until > e.at {
		in.logf("fault %s: over", e.Name)
	}
}

func (in *Injector) note(e *episode, format string, args ...any) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events[e.number].Notes = append(in.events[e.number].Notes, fmt.Sprintf(format, args...))
}

// Events returns one entry for each planned episode, in the same order on every machine. It comes after Run.
func (in *Injector) Events() []Event { return in.events }

// Heal ends every fault on this machine's ledgers and brings back the dead ones, so that their
// histories can be read. It comes after Run.
func (in *Injector) Heal(ctx context.Context) error {
	// A liar must be awake to be told to stop, so lies end last.
	for _, lies := range []bool{false, true} {
		for _, e := range in.episodes {
			if e.active && (e.Kind == scenario.Lie) == lies {
				if err := in.setActive(ctx, e, false); err != nil {
					return err
				}
			}
		}
	}
	return in.each(in.bed.Network.Processes(), func(p netfile.Process) error {
		if p.Role != netfile.RoleLedger || in.bed.Running(p.Name) {
			return nil
		}
		return in.bed.Start(ctx, p.Name, false)
	})
}

// Some lists the first few names.
func Some(names []string) string {
	const most = 4
	if len(names) > most {
		return fmt.Sprintf("%v and %d more", names[:most], len(names)-most)
	}
	return fmt.Sprint(names)
}

func sleepUntil(ctx context.Context, until time.Time) error {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
