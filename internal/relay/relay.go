// Package relay carries routes between ledgers. It keeps nothing on disk, and
// never talks to another relay.
//
// Every decision is made by the packages decide, rank and sweep. This package
// is the shell round them: it holds one stream to each ledger, verifies each
// delivery, and performs the effects.
//
// No lock is held across I/O, and the only queue that routes share is the one
// to their common destination, which refuses rather than blocks. So a ledger
// that is dead, slow or cut off delays only the routes that touch it.
package relay

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/sweep"
)

// startTimeout keeps a silent ledger from holding up Config.Ready.
const startTimeout = 3 * time.Second

// checkEvery is how often Config.Carrying is told.
const checkEvery = time.Second

// Topology is the part of a network that may change while a relay runs.
type Topology struct {
	// Roster names every relay. One that is taken off it hands over its routes.
	Roster []string
	// Ledgers gives each ledger's nodes, by its name.
	Ledgers map[string][]ledger.Node
	Sites   rank.Sites
}

// Config describes a relay.
type Config struct {
	Network string
	// Name and Key are those under which the ledgers have registered the relay.
	Name      string
	Key       ed25519.PrivateKey
	Verifiers *route.Verifiers
	Topology  Topology
	// Changes, if set, brings each later topology.
	Changes <-chan Topology
	// Ready, if set, is called once every ledger has been tried, or after startTimeout.
	Ready func()
	// Carrying, if set, is told from then on, every checkEvery, whether the relay reaches both ends of any route.
	Carrying func(bool)
	Logger   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

type relay struct {
	config  Config
	start   time.Time
	metrics *metrics
	view    atomic.Pointer[view]
	// hurry asks for an early sweep.
	hurry chan struct{}
	// trouble is raised by a route that fails or does not come level.
	trouble wake.Signal
	// prompts names each ledger that asks for one. Its receiver never blocks.
	prompts chan string
	// doubts are those of the last sweep to end.
	doubts    atomic.Pointer[sweep.Doubts]
	strain    strain
	inquiries inquiries
	// lateness is shared by all routes. Its lock is the last that anyone takes.
	lateness struct {
		sync.Mutex
		decide.Lateness
	}
	// workers counts every goroutine but the tracks' timers.
	workers sync.WaitGroup

	// mu guards the maps alone. It may be taken under a track's lock, never the reverse.
	mu     sync.RWMutex
	tracks map[ends]*track
	// units holds the same tracks. Its slices are replaced, never changed.
	units map[rank.Unit][]*track
}

// view is one topology, with a link to each ledger. It is immutable.
type view struct {
	roster *rank.Roster
	// place is this relay's position among the sorted names, or -1.
	place int
	links map[string]*link
}

// ends names a route by its links, so a ledger that moves gets new tracks.
type ends struct{ source, destination *link }

// Run carries routes until ctx ends. Ledgers that cannot be reached are tried
// again for as long as it runs.
func Run(ctx context.Context, config Config) error {
	if !slices.Contains(config.Topology.Roster, config.Name) {
		return fmt.Errorf("relay %q is not on the roster", config.Name)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &relay{
		config: config, start: time.Now(), hurry: make(chan struct{}, 1), prompts: make(chan string),
		tracks: map[ends]*track{}, units: map[rank.Unit][]*track{}, trouble: wake.NewSignal(),
	}
	r.view.Store(&view{roster: rank.NewRoster(nil)})
	r.metrics = newMetrics(r)
	if config.Metrics != nil {
		if err := config.Metrics.Register(r.metrics); err != nil {
			return fmt.Errorf("register the relay's metrics: %w", err)
		}
		defer config.Metrics.Unregister(r.metrics)
	}

	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, t := range r.allTracks() {
			t.close()
		}
		r.workers.Wait()
	}()
	if err := r.apply(ctx, config.Topology); err != nil {
		return err
	}
	r.workers.Go(func() { r.sweepForEver(ctx) })
	r.workers.Go(func() { r.suspectForEver(ctx) })
	if config.Ready != nil {
		r.awaitLinks(ctx)
		config.Ready()
	}
	var checks <-chan time.Time
	if config.Carrying != nil {
		config.Carrying(r.canCarry())
		checks = time.Tick(checkEvery)
	}
	for changes := config.Changes; ; {
		select {
		case <-checks:
			config.Carrying(r.canCarry())
		case <-ctx.Done():
			return nil
		case topology, open := <-changes:
			if !open {
				changes = nil
			} else if err := r.apply(ctx, topology); err != nil {
				config.Logger.Error("keeping the former topology", "error", err)
			}
		}
	}
}

// canCarry reports whether two ledgers are in reach, or the only one that there is.
func (r *relay) canCarry() bool {
	links, up := r.view.Load().links, 0
	for _, l := range links {
		if l.stream.Load() != nil {
			up++
		}
	}
	return up >= min(2, len(links))
}

func (r *relay) awaitLinks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, l := range r.view.Load().links {
		select {
		case <-l.tried:
		case <-ctx.Done():
		}
	}
}

// apply brings the links and tracks in line with a topology, or changes nothing.
func (r *relay) apply(ctx context.Context, topology Topology) error {
	old := r.view.Load()
	next := &view{
		roster: rank.NewRoster(topology.Roster).In(topology.Sites),
		place:  slices.Index(slices.Sorted(slices.Values(topology.Roster)), r.config.Name),
		links:  make(map[string]*link, len(topology.Ledgers)),
	}
	var fresh []*link
	for name, nodes := range topology.Ledgers {
		l := old.links[name]
		if l == nil || !slices.Equal(l.nodes, nodes) {
			var err error
			l, err = newLink(ctx, r, name, nodes)
			if err != nil {
				for _, l := range fresh {
					l.close()
				}
				return err
			}
			fresh = append(fresh, l)
		}
		next.links[name] = l
	}
	r.view.Store(next)
	for name, l := range old.links {
		if next.links[name] != l {
			l.close()
		}
	}

	for _, t := range r.allTracks() {
		rank := r.rank(next, t.unit)
		t.step(func(time.Duration) { t.core.SetRank(rank) })
	}
	ranks := map[rank.Unit]int{}
	for _, source := range next.links {
		for _, destination := range next.links {
			unit := rank.Route(source.name, destination.name)
			if _, known := ranks[unit]; !known {
				ranks[unit] = r.rank(next, unit)
			}
			if source != destination && ranks[unit] < decide.Watchers {
				source.watched.Store(true)
				r.track(ends{source, destination}).step(nil)
			}
		}
	}
	for _, l := range fresh {
		r.workers.Go(l.run)
	}
	if len(fresh) > 0 || len(next.links) != len(old.links) || !next.roster.Equal(old.roster) {
		r.config.Logger.Info("relaying", "ledgers", len(next.links), "relays", next.roster.Len(),
			"routes", len(r.allTracks()))
	}
	return nil
}

func (r *relay) rank(v *view, unit rank.Unit) int {
	if !v.roster.Has(r.config.Name) {
		return max(v.roster.Len(), decide.Watchers)
	}
	return v.roster.Rank(unit, r.config.Name)
}

// track returns the route's track, making it if there is none.
func (r *relay) track(e ends) *track {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tracks[e]
	if t == nil {
		t = newTrack(r, e)
		r.tracks[e], r.units[t.unit] = t, append(slices.Clip(r.units[t.unit]), t)
	}
	return t
}

func (r *relay) forget(t *track) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.tracks, t.ends)
	r.units[t.unit] = slices.DeleteFunc(slices.Clone(r.units[t.unit]), func(other *track) bool { return other == t })
	if len(r.units[t.unit]) == 0 {
		delete(r.units, t.unit)
	}
}

func (r *relay) siblings(unit rank.Unit) []*track {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.units[unit]
}

func (r *relay) findTrack(e ends) *track {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.tracks[e]
}

func (r *relay) allTracks() []*track {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Values(r.tracks))
}

func (r *relay) observe(now, late time.Duration) {
	r.lateness.Lock()
	defer r.lateness.Unlock()
	r.lateness.Observe(now, late)
}

func (r *relay) allowance(now time.Duration) time.Duration {
	r.lateness.Lock()
	defer r.lateness.Unlock()
	return r.lateness.Allowance(now)
}

// now is never zero, which as an echo or a deadline means none.
func (r *relay) now() time.Duration { return time.Since(r.start) + 1 }
