// Package relay carries routes between ledgers. It keeps nothing on disk, and
// never talks to another relay.
//
// A relay attends a few ledgers, its posts, and waits there to be put on duty or summoned. It opens a track for each
// route that has work for it, and a link to each ledger that a track or a duty needs. What a track does is decided by
// package decide. This package verifies each delivery, and performs the effects.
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
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// startTimeout keeps a silent ledger from holding up Config.Ready.
const startTimeout = 3 * time.Second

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
	// Ready, if set, is called once each of the relay's posts has been tried, or after startTimeout.
	Ready func()
	// Carrying, if set, is told from then on whether the relay reaches two ledgers, whenever that changes.
	Carrying func(bool)
	// MemoryBytes, if set, is what the process may take.
	MemoryBytes int
	Logger      *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

type relay struct {
	config Config
	// ctx ends with Run.
	ctx     context.Context
	start   time.Time
	metrics *metrics
	view    atomic.Pointer[view]
	// chores are for the goroutine of Run, which alone changes the posts and the patrol.
	chores chan func()
	patrol patrol
	// trouble is raised by a route that fails or does not come level.
	trouble   wake.Signal
	strain    strain
	memory    memory
	inquiries inquiries
	carriage  *carriage.Links
	// lateness is shared by all routes. Its lock is the last that anyone takes.
	lateness struct {
		sync.Mutex
		decide.Lateness
	}
	// workers counts every goroutine but timers'.
	workers sync.WaitGroup

	// mu guards the maps, and each link's users. It may be taken under a track's or a stream's lock, never the reverse.
	mu     sync.RWMutex
	posts  map[string]*post
	links  map[string]*link
	tracks map[way]*track
}

// view is one topology. It is immutable.
type view struct {
	roster  *rank.Roster
	ledgers map[string][]ledger.Node
	// names are the ledgers', sorted.
	names []string
}

// Run carries routes until ctx ends. Ledgers that cannot be reached are tried
// again for as long as they are needed.
func Run(ctx context.Context, config Config) error {
	if !slices.Contains(config.Topology.Roster, config.Name) {
		return fmt.Errorf("relay %q is not on the roster", config.Name)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &relay{
		config: config, ctx: ctx, start: time.Now(), chores: make(chan func()), trouble: wake.NewSignal(),
		posts: map[string]*post{}, links: map[string]*link{}, tracks: map[way]*track{},
	}
	r.memory.bytes = config.MemoryBytes
	r.carriage = carriage.NewLinks(config.Key)
	defer r.carriage.Close()
	r.view.Store(&view{roster: rank.NewRoster(nil)})
	r.metrics = newMetrics(r)
	if config.Metrics != nil {
		if err := config.Metrics.Register(r.metrics); err != nil {
			return fmt.Errorf("register the relay's metrics: %w", err)
		}
		defer config.Metrics.Unregister(r.metrics)
	}
	r.patrol.timer, r.patrol.maySeekAt = time.NewTimer(firstRound), map[string]time.Duration{}
	defer r.patrol.timer.Stop()
	r.apply(config.Topology)
	r.workers.Go(func() { r.suspectForEver(ctx) })
	r.serve()
	r.stepAll()
	r.workers.Wait()
	return nil
}

func (r *relay) serve() {
	starting, carrying := time.After(startTimeout), true
	for changes := r.config.Changes; ; {
		if starting != nil && (r.triedAll() || r.now() >= startTimeout) {
			if starting = nil; r.config.Ready != nil {
				r.config.Ready()
			}
		}
		if starting == nil && r.config.Carrying != nil && r.canCarry() != carrying {
			carrying = !carrying
			r.config.Carrying(carrying)
		}
		select {
		case <-r.ctx.Done():
			return
		case <-starting:
		case chore := <-r.chores:
			chore()
		case <-r.patrol.timer.C:
			r.makeRound()
		case topology, open := <-changes:
			if !open {
				changes = nil
			} else {
				r.apply(topology)
			}
		}
	}
}

// do hands a chore to the goroutine of Run. The caller holds no lock.
func (r *relay) do(chore func()) {
	select {
	case r.chores <- chore:
	case <-r.ctx.Done():
	}
}

// canCarry reports whether two ledgers are in reach, or the only one that there is.
func (r *relay) canCarry() bool {
	lacking := min(2, len(r.view.Load().names))
	for _, p := range r.posts {
		if lacking > 0 && p.reached.Load() {
			lacking--
		}
	}
	return lacking == 0
}

func (r *relay) triedAll() bool {
	for _, p := range r.posts {
		if !p.reached.Load() && len(p.said) < len(p.nodes) {
			return false
		}
	}
	return true
}

// apply brings the posts, links and tracks in line with a topology.
func (r *relay) apply(topology Topology) {
	next := &view{rank.NewRoster(topology.Roster).In(topology.Sites), maps.Clone(topology.Ledgers), nil}
	maps.DeleteFunc(next.ledgers, func(_ string, nodes []ledger.Node) bool { return len(nodes) == 0 })
	next.names = slices.Sorted(maps.Keys(next.ledgers))
	old := r.view.Swap(next)
	r.closeLinks(func(l *link) bool { return !slices.Equal(l.nodes, next.ledgers[l.name]) })
	r.stepAll()

	standing := next.roster.Posts(r.config.Name, next.names)
	for name, p := range r.posts {
		if p.standing = false; !slices.Equal(p.nodes, next.ledgers[name]) {
			p.leave()
			r.visit(name)
		}
	}
	for _, name := range standing {
		r.post(name).standing = true
	}
	for _, p := range r.posts {
		p.rank = next.rank(p.name, r.config.Name)
		p.review()
	}
	for _, l := range r.allLinks() {
		l.watchHeads()
	}
	if len(next.names) != len(old.names) || next.roster.Len() != old.roster.Len() {
		r.config.Logger.Info("relaying", "ledgers", len(next.names), "relays", next.roster.Len(),
			"posts", len(standing))
	}
}

func (v *view) rank(source, relay string) int {
	if !v.roster.Has(relay) {
		return max(v.roster.Len(), decide.Watchers)
	}
	return v.roster.Rank(source, relay)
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
