package host

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

// Relays never talk to each other, and each takes a cursor that rests for a sign that the carrier is gone. On a slow
// link a cursor rests while a read is on its way, so the whole fleet would come to read the same segments, and none
// would finish. Only the source sees that. It keeps reads short, so that the cursor moves often, and lets the relays
// that would repeat another's read in slowly. See journal/slow-links.md.
const (
	// A relay's reads double while it comes back within quickRead, and halve if it takes over slowRead.
	leastReadBytes, firstReadBytes = 128 << 10, 512 << 10
	quickRead, slowRead            = 1500 * time.Millisecond, 5 * time.Second
	// A read of up to smallReadBytes never waits, and makes no other wait.
	smallReadBytes = 16 << 10
	// A read of a backlog first rests, in case the cursor moves and its relay gives it up. The rest doubles with each
	// rival, so that one faulty relay costs little. A backlog starts at a segment that is backlogBlocks old.
	firstRest, restDoublings = time.Second, 3
	backlogBlocks            = 8
	// With so many rivals a read then takes its turn among repeatBytes a second, which all routes share. Each turn for
	// the same segment shows that the last did not help, and costs twice as much, up to mostFutility times.
	crowd, repeatBytes, mostFutility = 3, 64 << 10, 8
	// A reader is a rival for rivalFor, or for readMemory if the cursor has not passed its read, unless it leaves.
	rivalFor, readMemory = 30 * time.Second, 2 * time.Minute
)

// routeReaders is who has lately read the outgoing routes. The zero value is ready.
type routeReaders struct {
	mu      sync.Mutex
	byRoute map[string]*routeReads
	// waiting are the repeats that have not had their turn. Another may while timer is nil.
	waiting []*repeat
	timer   *time.Timer
	// turns has the serial of each relay's last, so that no few of them can keep the others out.
	turns  map[registry.Key]uint64
	serial uint64
}

type routeReads struct {
	last map[registry.Key]lastRead
	// futility is what the last turn cost for each byte. It was for the segment after repeated.
	futility int
	repeated uint64
}

// A wish is a read that a relay has asked for.
type wish struct {
	relay registry.Key
	peer  string
	after uint64
	// least is the fewest bytes that it would bring.
	least   int
	backlog bool
}

type lastRead struct {
	// The relay last began or went back after the segment from, and has read on to through.
	from, through uint64
	allowed       int
	at            time.Time
	// serial orders the relays by when each first made a read that is not small. It is zero until then.
	serial uint64
}

type repeat struct {
	wish
	turn chan struct{}
}

// admit returns how many bytes a read may bring, once it may go ahead.
func (r *routeReaders) admit(ctx context.Context, w wish) (allowed int, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w.least == 0 {
		return firstReadBytes, nil
	}
	route := r.route(w.peer)
	rivals := route.rivals(w)
	for began := time.Now(); w.backlog && rivals > 0; rivals = route.rivals(w) {
		rest := firstRest<<min(rivals-1, restDoublings) - time.Since(began)
		if rest <= 0 {
			break
		}
		if !r.await(ctx, time.After(rest), nil) {
			return 0, ctx.Err()
		}
	}
	if rivals >= crowd {
		waiter := &repeat{w, make(chan struct{})}
		r.waiting = append(r.waiting, waiter)
		if r.giveTurn(); !r.await(ctx, nil, waiter.turn) {
			r.waiting = slices.DeleteFunc(r.waiting, func(other *repeat) bool { return other == waiter })
			return 0, ctx.Err()
		}
	}
	own := route.last[w.relay]
	next := lastRead{w.after, w.after, own.allowedFor(w, rivals), time.Now(), own.serial}
	if own.through == w.after {
		next.from = own.from
	}
	if own.serial == 0 && w.least > smallReadBytes {
		r.serial++
		next.serial = r.serial
	}
	route.last[w.relay] = next
	return next.allowed, nil
}

// mustWait reports whether admit would now hold a read back.
func (r *routeReaders) mustWait(w wish) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	route := r.byRoute[w.peer]
	if route == nil {
		return false
	}
	rivals := route.rivals(w)
	return w.backlog && rivals > 0 || rivals >= crowd
}

// await lets go of the lock until either signal comes, or reports false at the end of ctx.
func (r *routeReaders) await(ctx context.Context, rested <-chan time.Time, turn <-chan struct{}) bool {
	r.mu.Unlock()
	defer r.mu.Lock()
	select {
	case <-rested:
	case <-turn:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (r *routeReaders) route(peer string) *routeReads {
	if r.byRoute == nil {
		r.byRoute, r.turns = map[string]*routeReads{}, map[registry.Key]uint64{}
	}
	if r.byRoute[peer] == nil {
		r.byRoute[peer] = &routeReads{last: map[registry.Key]lastRead{}}
	}
	return r.byRoute[peer]
}

// keptUp reports that a relay reads on, or goes back to a cursor that has moved.
func (own lastRead) keptUp(w wish) bool { return own.from < w.after && w.after <= own.through }

func (own lastRead) allowedFor(w wish, rivals int) int {
	switch took := time.Since(own.at); {
	case rivals > 0:
		return leastReadBytes
	case !own.keptUp(w):
		return firstReadBytes
	case took < quickRead:
		return min(2*own.allowed, readBytes)
	case took > slowRead:
		return max(own.allowed/2, leastReadBytes)
	}
	return own.allowed
}

// rivals counts the relays that came to the route before this one. They need not have read the same segments, since
// the carrier may be at another node. A relay that has kept up has none, whoever else has read ahead of it.
func (route *routeReads) rivals(w wish) (count int) {
	maps.DeleteFunc(route.last, func(_ registry.Key, read lastRead) bool { return time.Since(read.at) > readMemory })
	own := route.last[w.relay]
	if own.keptUp(w) || w.least <= smallReadBytes {
		return 0
	}
	for _, read := range route.last {
		earlier := read.serial != 0 && (own.serial == 0 || read.serial < own.serial)
		if earlier && (time.Since(read.at) < rivalFor || w.after < read.through) {
			count++
		}
	}
	return count
}

// giveTurn needs the lock.
func (r *routeReaders) giveTurn() {
	if r.timer != nil || len(r.waiting) == 0 {
		return
	}
	next := slices.MinFunc(r.waiting, func(a, b *repeat) int { return cmp.Compare(r.turns[a.relay], r.turns[b.relay]) })
	r.waiting = slices.DeleteFunc(r.waiting, func(other *repeat) bool { return other == next })
	r.serial++
	r.turns[next.relay] = r.serial
	close(next.turn)
	route := r.route(next.peer)
	if route.repeated != next.after {
		route.repeated, route.futility = next.after, 0
	}
	route.futility = min(max(2*route.futility, 1), mostFutility)
	r.timer = time.AfterFunc(time.Duration(route.futility*next.least)*time.Second/repeatBytes, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.timer = nil
		r.giveTurn()
	})
}

// served notes how far an admitted read has got.
func (r *routeReaders) served(relay registry.Key, peer string, through uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.route(peer).last
	if own, known := last[relay]; known {
		own.through = through
		last[relay] = own
	}
}

// leave forgets a relay's reads, so that its successor repeats nothing.
func (r *routeReaders) leave(relay registry.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, route := range r.byRoute {
		delete(route.last, relay)
	}
}
