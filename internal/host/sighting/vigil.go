package sighting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fresh is how long a node goes by the last time that it asked for a dismissal.
	fresh = 3 * time.Second
	// renewAfter leaves a node that is kept busy time to ask again, so that no transaction waits.
	renewAfter = 2 * time.Second
	// VigilPatience covers a handshake with a distant node. No event marks a silence.
	VigilPatience = time.Second
)

// A vigil has a running node ask for dismissals before it takes on work, since validators that were only paused or cut
// off make no start. It asks nothing while there is no work.
// See journal/dismissals.md.
type vigil struct {
	ctx       context.Context
	end       context.CancelFunc
	dismissed atomic.Bool

	mu      sync.Mutex
	watches map[string]*watch
	asking  sync.WaitGroup
}

// AnyMember stands for whichever members have their turn.
const AnyMember = ""

type watch struct {
	// began is when the last question did, and over is closed once that has been answered or has had its patience.
	began time.Time
	over  chan struct{}
	// asOf is when the last question that is over began.
	asOf time.Time
}

// IsDismissed returns once a member has had a fresh chance to show a dismissal. It reports whether any has.
func (b *Book) IsDismissed(member string) bool {
	if b.config.AskForDismissal == nil {
		return false
	}
	for over := b.awaited(member); over != nil; over = b.awaited(member) {
		<-over
	}
	return b.vigil.dismissed.Load()
}

// awaited begins any question that is due. It returns nil if there is none to wait for.
func (b *Book) awaited(member string) (over <-chan struct{}) {
	v := &b.vigil
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.ctx.Err() != nil {
		return nil
	}
	w := v.watches[member]
	if w == nil {
		w = new(watch)
		v.watches[member] = w
	}
	if isOlder(w.began, renewAfter) {
		b.beginQuestion(w, member)
	}
	if !isOlder(w.asOf, fresh) {
		return nil
	}
	return w.over
}

// isOlder reads both clocks, since the monotonic one stands still while a machine is suspended.
func isOlder(then time.Time, than time.Duration) bool {
	return max(time.Since(then), time.Since(then.Round(0))) >= than
}

// beginQuestion needs the lock.
func (b *Book) beginQuestion(w *watch, member string) {
	v, began, over := &b.vigil, time.Now(), make(chan struct{})
	w.began, w.over = began, over
	release := sync.OnceFunc(func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if w.over == over {
			w.asOf = began
		}
		close(over)
	})
	patience := time.AfterFunc(VigilPatience, release)
	v.asking.Go(func() {
		defer release()
		defer patience.Stop()
		ctx, cancel := context.WithTimeout(v.ctx, tellWithin)
		defer cancel()
		if own, err := b.config.Registry(); err == nil {
			b.config.AskForDismissal(ctx, own, member, func(dismissed bool) {
				v.dismissed.Store(dismissed)
				release()
			})
		}
	})
}

func (v *vigil) close() {
	v.mu.Lock()
	v.end() // No question begins after this.
	v.mu.Unlock()
	v.asking.Wait()
}
