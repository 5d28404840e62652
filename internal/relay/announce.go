package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// A source encrypts to the last key that its destination has announced, and relays bring it that
// announcement (R19). They do so when they begin to carry the route, and again with each read, in case that was lost.
// A key that replaces another goes to all ledgers at once, so that a leaked one goes out of use.
// The source checks it against the destination's trust root.

const (
	// Each announcement costs every source a check, so a ledger's go on at one in announceEvery and at announceBytes a
	// second, after a burst.
	announceEvery = 250 * time.Millisecond
	announceBytes = 64 << 10
	announceBurst = 5 * time.Second
	// spreadBurst is how many ledgers get a key with no pause between them.
	spreadBurst = 8
)

// announced is a ledger's last announcement of its encryption key.
type announced struct {
	latest atomic.Pointer[[]byte]
	// replaces says that the ledger has had an earlier key.
	replaces atomic.Bool

	mu sync.Mutex
	// waiting takes the place of latest when a timer rings. paidAt is when the ration has paid for those before it.
	waiting *[]byte
	paidAt  time.Time
	// spread is the last key that an errand took to other ledgers, and endErrand is nil until there has been one.
	spread    route.Key
	endErrand context.CancelFunc
}

// announce offers each end's key to the other, once for each key and stream. The source's is for the receipts, whose
// relay then need not read them a second time.
func (t *track) announce() {
	if t.from != nil && t.to != nil {
		t.from.offerKey(t.destination, &t.offeredFrom)
		t.to.offerKey(t.source, &t.offeredTo)
	}
}

func (s *stream) offerKey(of *link, offered **[]byte) {
	if latest := of.announced.latest.Load(); latest != *offered && latest != nil &&
		s.offer(offer{kind: announcementOffer, bytes: *latest}) {
		*offered = latest
	}
}

// spreadKey takes a key that has replaced another to all other ledgers, once. Any of them may hold the old one, and
// would encrypt its next segment to it.
func (l *link) spreadKey() {
	a := &l.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	key := keyOf(a.get())
	if key == a.spread || !a.replaces.Load() || l.rank() >= decide.Watchers || l.ctx.Err() != nil {
		return
	}
	if a.endErrand != nil {
		a.endErrand()
	}
	ctx, cancel := context.WithCancel(l.ctx)
	a.spread, a.endErrand = key, cancel
	r := l.relay
	r.workers.Go(func() {
		names := r.view.Load().names
		for count, at := range rand.Perm(len(names)) {
			if count >= spreadBurst && !wake.Sleep(ctx, hurriedEvery) {
				return
			}
			if names[at] != l.name {
				r.workers.Go(func() { l.bringKey(ctx, names[at]) })
			}
		}
	})
}

// bringKey returns once the source has dealt with the announcement.
func (l *link) bringKey(ctx context.Context, source string) {
	var (
		offered *stream
		at      time.Duration
	)
	for retry := (wake.Backoff{First: firstRedial, Most: lastRedial}); ctx.Err() == nil; retry.Wait(ctx) {
		to := l.relay.use(source)
		if to == nil {
			return
		}
		to.release() // It lingers for longer than the wait.
		s, announcement := to.stream.Load(), l.announced.get()
		switch now := l.relay.now(); {
		case s == nil || announcement == nil:
		case s != offered && s.offer(offer{kind: announcementOffer, bytes: announcement}):
			offered, at = s, now
		case s == offered && s.hasEchoed(at):
			return
		}
	}
}

// hearAnnouncement passes the ledger's key on to the sources of its routes, unless it is not one.
func (l *link) hearAnnouncement(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if len(encoded) > limit.AnnouncementBytes {
		return fmt.Errorf("the node announces its key in %d bytes", len(encoded))
	}
	announcement, err := route.DecodeAnnouncement(encoded)
	if err != nil {
		return err
	}
	if announcement.Ledger != l.name {
		return errors.New("the node announces another ledger's key")
	}
	l.announced.set(encoded, func(replaced bool) {
		l.announced.replaces.CompareAndSwap(false, replaced)
		l.spreadKey()
		for _, t := range l.relay.allTracks() {
			if t.destination == l {
				t.step(nil)
			}
		}
	})
	return nil
}

// set makes an announcement the latest and calls changed, at once or when the ration allows. A later one replaces one
// that waits.
func (a *announced) set(encoded []byte, changed func(replaced bool)) {
	a.mu.Lock()
	queued, wait := a.waiting != nil, max(time.Until(a.paidAt), 0)-announceBurst
	a.waiting = &encoded
	a.mu.Unlock()
	pass := func() {
		a.mu.Lock()
		cost := announceEvery + time.Duration(len(*a.waiting))*time.Second/announceBytes
		last := a.latest.Swap(a.waiting)
		replaced := last != nil && keyOf(*last) != keyOf(*a.waiting)
		a.waiting, a.paidAt = nil, time.Now().Add(max(time.Until(a.paidAt), 0)+cost)
		a.mu.Unlock()
		changed(replaced)
	}
	switch {
	case queued:
	case wait > 0:
		time.AfterFunc(wait, pass)
	default:
		pass()
	}
}

// keyOf is zero for what does not decode. Sound nodes may prove one key by different signatures.
func keyOf(encoded []byte) route.Key {
	if announcement, err := route.DecodeAnnouncement(encoded); err == nil {
		return announcement.Key
	}
	return route.Key{}
}

// get is nil until the ledger has been reached and has a key.
func (a *announced) get() []byte {
	if latest := a.latest.Load(); latest != nil {
		return *latest
	}
	return nil
}
