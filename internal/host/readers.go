package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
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
	// repeatBytes a second are spent on repeats, over all routes. One of up to freeRepeatBytes never waits.
	repeatBytes     = 64 << 10
	freeRepeatBytes = 16 << 10
	// One from a backlog first rests, in case the cursor moves and its relay gives it up. Each that is not given up
	// doubles the route's rest. A backlog starts at a segment that is backlogBlocks old.
	firstRest, longestRest = time.Second, 8 * time.Second
	backlogBlocks          = 8
	// A read is forgotten after readMemory, or when its relay leaves.
	readMemory = 2 * time.Minute
)

// routeReaders is who has lately read the outgoing routes. The zero value is ready.
type routeReaders struct {
	mu      sync.Mutex
	byRoute map[string]*routeReads
	// waiting are the repeats that have not been let in. Another may be while timer is nil.
	waiting []*repeat
	timer   *time.Timer
	// admitted has the serial of each relay's last repeat, so that no few of them can keep the others out.
	admitted map[registry.Key]uint64
	serial   uint64
}

type routeReads struct {
	last map[registry.Key]lastRead
	rest time.Duration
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
	through uint64
	bytes   int
	at      time.Time
}

type repeat struct {
	relay registry.Key
	bytes int
	in    chan struct{}
}

// admit returns how many bytes a read may bring, once it may go ahead.
func (r *routeReaders) admit(ctx context.Context, w wish) (int, error) {
	r.mu.Lock()
	route := r.byRoute[w.peer]
	bytes, rest := route.judge(w)
	r.mu.Unlock()
	if rest == 0 || w.least <= freeRepeatBytes {
		return bytes, nil
	}
	if w.backlog && !wake.Sleep(ctx, rest) {
		return 0, ctx.Err()
	}
	waiter := &repeat{w.relay, w.least, make(chan struct{})}
	r.mu.Lock()
	if w.backlog {
		route.rest = min(2*route.rest, longestRest)
	}
	r.waiting = append(r.waiting, waiter)
	r.letIn()
	r.mu.Unlock()
	select {
	case <-waiter.in:
		return bytes, nil
	case <-ctx.Done():
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting = slices.DeleteFunc(r.waiting, func(other *repeat) bool { return other == waiter })
		return 0, ctx.Err()
	}
}

// judge returns no rest unless the read may be a repeat. Any other reader makes it one, since the carrier may be at
// another node. A relay that has kept up with the route is never held back, whoever else has read it.
func (route *routeReads) judge(w wish) (bytes int, rest time.Duration) {
	if route == nil {
		return firstReadBytes, 0
	}
	maps.DeleteFunc(route.last, func(_ registry.Key, read lastRead) bool { return time.Since(read.at) > readMemory })
	own, known := route.last[w.relay]
	keptUp, took := known && w.after <= own.through, time.Since(own.at)
	switch {
	case keptUp && took < quickRead:
		return min(2*own.bytes, readBytes), 0
	case keptUp && took > slowRead:
		return max(own.bytes/2, leastReadBytes), 0
	case keptUp:
		return own.bytes, 0
	case len(route.last) == 0:
		route.rest = firstRest
		return firstReadBytes, 0
	case len(route.last) == 1 && known && !w.backlog:
		return firstReadBytes, 0
	}
	return leastReadBytes, route.rest
}

// letIn needs the lock.
func (r *routeReaders) letIn() {
	if r.timer != nil || len(r.waiting) == 0 {
		return
	}
	at := 0
	for i, waiter := range r.waiting {
		if r.admitted[waiter.relay] < r.admitted[r.waiting[at].relay] {
			at = i
		}
	}
	next := r.waiting[at]
	r.waiting = slices.Delete(r.waiting, at, at+1)
	if r.admitted == nil {
		r.admitted = map[registry.Key]uint64{}
	}
	r.serial++
	r.admitted[next.relay] = r.serial
	close(next.in)
	r.timer = time.AfterFunc(time.Duration(next.bytes)*time.Second/repeatBytes, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.timer = nil
		r.letIn()
	})
}

// served notes a read that was allowed so many bytes.
func (r *routeReaders) served(relay registry.Key, peer string, through uint64, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byRoute == nil {
		r.byRoute = map[string]*routeReads{}
	}
	if r.byRoute[peer] == nil {
		r.byRoute[peer] = &routeReads{last: map[registry.Key]lastRead{}, rest: firstRest}
	}
	r.byRoute[peer].last[relay] = lastRead{through, bytes, time.Now()}
}

// leave forgets a relay's reads, so that its successor repeats nothing.
func (r *routeReaders) leave(relay registry.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, route := range r.byRoute {
		delete(route.last, relay)
	}
}
