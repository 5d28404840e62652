package host

import (
	"context"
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
	// repeatBytes a second are spent on repeats, over all routes. One of up to freeRepeatBytes never waits.
	repeatBytes     = 64 << 10
	freeRepeatBytes = 16 << 10
	// A read is forgotten after readMemory, or when its relay leaves.
	readMemory = 2 * time.Minute
)

// routeReaders is who has lately read the outgoing routes. The zero value is ready.
type routeReaders struct {
	mu      sync.Mutex
	byRoute map[string]map[registry.Key]lastRead
	// waiting are the repeats that have not been let in. Another may be while timer is nil.
	waiting []*repeat
	timer   *time.Timer
	// admitted has the serial of each relay's last repeat, so that no few of them can keep the others out.
	admitted map[registry.Key]uint64
	serial   uint64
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

// admit returns how many bytes a read may bring, once it may go ahead. least is the fewest that it would.
func (r *routeReaders) admit(
	ctx context.Context, relay registry.Key, peer string, after uint64, least int,
) (int, error) {
	r.mu.Lock()
	bytes, repeats := r.judge(relay, peer, after)
	if !repeats || least <= freeRepeatBytes {
		r.mu.Unlock()
		return bytes, nil
	}
	waiter := &repeat{relay, least, make(chan struct{})}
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

// judge never holds back a relay that has kept up with the route, whoever else has read ahead of it.
func (r *routeReaders) judge(relay registry.Key, peer string, after uint64) (bytes int, repeats bool) {
	reads := r.byRoute[peer]
	for key, read := range reads {
		if time.Since(read.at) > readMemory {
			delete(reads, key)
		} else if after < read.through {
			repeats = true
		}
	}
	own, known := reads[relay]
	switch took := time.Since(own.at); {
	case known && after <= own.through && took < quickRead:
		return min(2*own.bytes, readBytes), false
	case known && after <= own.through && took > slowRead:
		return max(own.bytes/2, leastReadBytes), false
	case known && after <= own.through:
		return own.bytes, false
	case repeats:
		return leastReadBytes, true
	}
	return firstReadBytes, false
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
		r.byRoute = map[string]map[registry.Key]lastRead{}
	}
	if r.byRoute[peer] == nil {
		r.byRoute[peer] = map[registry.Key]lastRead{}
	}
	r.byRoute[peer][relay] = lastRead{through, bytes, time.Now()}
}

// leave forgets a relay's reads, so that its successor repeats nothing.
func (r *routeReaders) leave(relay registry.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reads := range r.byRoute {
		delete(reads, relay)
	}
}
