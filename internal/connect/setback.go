package connect

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// Retries deals out a connector's connections. Pairs whose last try failed share a quarter of them, and those whose
// last try also hung share another. Those that hung and then got no turn there share a third. So no kind holds up a
// sound pair, and one lost request waits for no pair whose last try hung. If there are too few for that, the three
// kinds together still leave one.
//
// A pair that hangs is known only after its first try. So the pairs of one other ledger also leave a few connections.
type Retries struct {
	all, retrying, failed, hung, missed ration
	// peers has a *ration for each other ledger.
	peers sync.Map
}

// One in so many connections is left. More would slow a service that has only one peer.
const leftOneIn = 16

func (r *Retries) ofPeer(pair string) *ration {
	var peer string
	if words := strings.Fields(pair); len(words) > 2 {
		peer, _, _ = strings.Cut(words[2], "/")
	}
	share, found := r.peers.Load(peer)
	if all := cap(r.all.places); !found {
		share, _ = r.peers.LoadOrStore(peer, &ration{places: make(chan struct{}, all-all/leftOneIn)})
	}
	return share.(*ration)
}

// NewRetries returns those of a connector with so many connections.
func NewRetries(connections int) *Retries {
	r, quarter := new(Retries), max(connections/4, 1)
	r.all.places = make(chan struct{}, connections)
	r.failed.places, r.hung.places = make(chan struct{}, quarter), make(chan struct{}, quarter)
	r.missed.places, r.retrying.places = make(chan struct{}, quarter), make(chan struct{}, max(connections-1, 1))
	return r
}

type ration struct {
	places chan struct{}
	// pairs counts those that have a place or wait for one.
	pairs atomic.Int64
}

// with runs a step once there is a place, and tells it how many pairs want each.
func (r *ration) with(ctx context.Context, step func(crowd int) error) error {
	r.pairs.Add(1)
	defer r.pairs.Add(-1)
	select {
	case r.places <- struct{}{}:
		defer func() { <-r.places }()
		return step(max(int(r.pairs.Load())/cap(r.places), 1))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A Setback follows one pair through the failures of one kind of its work.
type Setback struct {
	Pair, Kind string
	Retries    *Retries
	// Last is the failure of the last try, or empty.
	Last string
	// Held says that the pair waits for some reason of its own. Other goroutines may read it.
	Held atomic.Bool
	// hung says that the last try took longer than any pause between tries.
	hung bool
	// missed takes the place of hung once the pair has waited in vain for its next try.
	missed bool
	pauses wake.Backoff
}

const leastPause, longestPause = 20 * time.Millisecond, 5 * time.Second

// Pauses returns those between a connector's tries.
func Pauses() wake.Backoff { return wake.Backoff{First: leastPause, Most: longestPause} }

// Wait pauses before the next try, and reports whether ctx goes on.
func (s *Setback) Wait(ctx context.Context) bool {
	s.pauses = cmp.Or(s.pauses, Pauses())
	return s.pauses.Wait(ctx)
}

// Try runs a step that needs a connection, and tells it how many pairs want each of those that it could have had.
func (s *Setback) Try(ctx context.Context, step func(crowd int) error) (err error) {
	resume := func() {}
	connected := func(waiting int) error {
		return s.Retries.all.with(ctx, func(crowd int) error {
			resume()
			began := time.Now()
			defer func() { s.hung, s.missed = time.Since(began) > longestPause, false }()
			return step(max(crowd, waiting))
		})
	}
	timed := func(retrying int) error {
		return s.Retries.ofPeer(s.Pair).with(ctx, func(crowd int) error { return connected(max(crowd, retrying)) })
	}
	again := func(crowd int) error {
		return s.Retries.retrying.with(ctx, func(int) error { return timed(crowd) })
	}
	switch {
	case s.hung:
		s.hung, s.missed = false, true // A pair that gets no turn here must not stay here.
		err = s.Retries.hung.with(ctx, again)
	case s.Last == "":
		resume = client.Untimed(ctx) // A call is not to blame for its wait behind others.
		defer resume()
		err = timed(1)
	case s.missed:
		err = s.Retries.missed.with(ctx, again)
	default:
		err = s.Retries.failed.with(ctx, again)
	}
	if err == nil {
		s.Clear()
	}
	return err
}

// Clear follows a success, after which a failure is new again, and its pause is short.
func (s *Setback) Clear() { s.Last, s.hung, s.missed, s.pauses = "", false, false, Pauses() }

// Note records a failure, and logs it if it is a new one.
func (s *Setback) Note(logger *slog.Logger, failure error) {
	s.Held.Store(true)
	if text := cut(failure.Error(), failureBytes); text != s.Last {
		s.Last = text
		logger.Warn("a pair is held up", "pair", s.Pair, "while", s.Kind, "error", text)
	}
}
