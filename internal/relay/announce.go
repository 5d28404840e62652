package relay

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// A source encrypts to the last key that its destination has announced, and relays bring it that
// announcement (R19). They do so at once, so that a leaked key goes out of use, and again with each read,
// in case that was lost. The source checks it against the destination's trust root.

const (
	// Each announcement costs every source a check, so a ledger's go on at one in announceEvery and at announceBytes a
	// second, after a burst.
	announceEvery = 250 * time.Millisecond
	announceBytes = 64 << 10
	announceBurst = 5 * time.Second
)

// announced is a ledger's last announcement of its encryption key.
type announced struct {
	latest atomic.Pointer[[]byte]
	// replaced says that the ledger has announced something else since the relay's last sweep.
	replaced atomic.Bool

	mu sync.Mutex
	// waiting takes the place of latest when a timer rings. paidAt is when the ration has paid for those before it.
	waiting *[]byte
	paidAt  time.Time
}

// announce offers the destination's key to the source, once for each key and stream.
func (t *track) announce() {
	if t.from == nil || t.to == nil {
		return
	}
	if latest := t.destination.announced.latest.Load(); latest != t.announced && latest != nil &&
		t.from.offer(offer{kind: announcementOffer, bytes: *latest}) {
		t.announced = latest
	}
}

// spreadKey offers a ledger's new key to all the others. A quiet route whose watchers are gone has no other way to it.
func (v *view) spreadKey(destination *link) {
	if !destination.announced.replaced.Swap(false) {
		return
	}
	for _, source := range v.links {
		if s := source.stream.Load(); s != nil && source != destination {
			s.offer(offer{kind: announcementOffer, bytes: destination.announced.get()})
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
	l.announced.set(encoded, func() {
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
func (a *announced) set(encoded []byte, changed func()) {
	a.mu.Lock()
	queued, wait := a.waiting != nil, max(time.Until(a.paidAt), 0)-announceBurst
	a.waiting = &encoded
	a.mu.Unlock()
	pass := func() {
		a.mu.Lock()
		cost := announceEvery + time.Duration(len(*a.waiting))*time.Second/announceBytes
		if last := a.latest.Swap(a.waiting); last != nil && !bytes.Equal(*last, *a.waiting) {
			a.replaced.Store(true)
		}
		a.waiting, a.paidAt = nil, time.Now().Add(max(time.Until(a.paidAt), 0)+cost)
		a.mu.Unlock()
		changed()
	}
	switch {
	case queued:
	case wait > 0:
		time.AfterFunc(wait, pass)
	default:
		pass()
	}
}

// get is nil until the ledger has been reached and has a key.
func (a *announced) get() []byte {
	if latest := a.latest.Load(); latest != nil {
		return *latest
	}
	return nil
}
