package host

import (
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// responseBytes of deliveries end a response, so that a relay forwards one while the next travels.
	responseBytes = 128 << 10
	// maxQueuedBytes is half a second of the largest route on a fast link. Streams share these bytes.
	maxQueuedBytes = 32 << 20
	// queuedNotices is where a queue of heads or cursors starts to keep only the latest for each route.
	queuedNotices = 1024
)

// An outbox is what waits to be written to one relay. Adding never blocks. If the relay does not read,
// it loses bodies and superseded notices, but never a route's latest head or cursor, or an answer.
type outbox struct {
	// ready has a value when the writer should look, and drained when it has taken a response.
	ready, drained chan struct{}

	mu           sync.Mutex
	heads        []*ledgerv1.Head
	bodyBytes    int
	cursors      []*ledgerv1.Cursor
	echo         uint64
	sweep        bool
	announcement []byte
	// keptHeads and keptCursors are what the last thinning left, so that the next waits for as many more.
	keptHeads, keptCursors int
	// shed counts the bodies lost since the writer last asked.
	shed int
}

func newOutbox() *outbox {
	return &outbox{ready: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

func (b *outbox) wake() { wake.Raise(b.ready) }

func (b *outbox) addHead(head *ledgerv1.Head) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heads = append(b.heads, head)
	b.bodyBytes += len(head.GetDelivery())
	if b.bodyBytes <= maxQueuedBytes &&
		len(b.heads) <= b.keptHeads+queuedNotices {
		return
	}
	// Bodies this old are likely delivered by now, and ReadRoute has them in larger pieces if not.
	latest := lastOfEachPeer(b.heads)
	var kept []*ledgerv1.Head
	for i, h := range b.heads {
		if len(h.GetDelivery()) > 0 {
			b.shed++
		}
		if latest[h.GetPeer()] == i {
			kept = append(kept,
				&ledgerv1.Head{Peer: h.GetPeer(), Segment: h.GetSegment(), Link: h.GetLink(), Bytes: h.GetBytes()})
		}
	}
	b.heads, b.keptHeads, b.bodyBytes = kept, len(kept), 0
}

func (b *outbox) addCursor(cursor *ledgerv1.Cursor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cursors = append(b.cursors, cursor)
	if len(b.cursors) <= b.keptCursors+queuedNotices {
		return
	}
	latest := lastOfEachPeer(b.cursors)
	roots := map[string][]byte{}
	var kept []*ledgerv1.Cursor
	for i, c := range b.cursors {
		peer := c.GetPeer()
		if c.GetTrustRoot() != nil {
			roots[peer] = c.GetTrustRoot()
		}
		if latest[peer] == i || c.GetAdmission() != ledgerv1.Admission_ADMISSION_UNSPECIFIED {
			// A root that a dropped notice announced rides on the next that is kept.
			c = copyCursor(c)
			c.TrustRoot, roots[peer] = roots[peer], nil
			kept = append(kept, c)
		}
	}
	b.cursors, b.keptCursors = kept, len(kept)
}

func lastOfEachPeer[T interface{ GetPeer() string }](notices []T) map[string]int {
	last := map[string]int{}
	for i, notice := range notices {
		last[notice.GetPeer()] = i
	}
	return last
}

func (b *outbox) setEcho(echo uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.echo = echo
}

func (b *outbox) setAnnouncement(announcement []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.announcement = announcement
}

func (b *outbox) prompt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep = true
}

// congested tells the stream's reader to wait for drained, which is what bounds the answers.
func (b *outbox) congested() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.cursors) > queuedNotices
}

func (b *outbox) wakeIfFilled() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.idle() {
		b.wake()
	}
}

// idle needs the lock.
func (b *outbox) idle() bool {
	return len(b.heads)+len(b.cursors) == 0 && b.echo == 0 && !b.sweep && b.announcement == nil
}

// next takes one response, or nil, and the number of bodies that were lost before it.
func (b *outbox) next() (response *ledgerv1.CarryResponse, shed int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle() {
		return nil, 0
	}
	response, shed, b.shed = new(ledgerv1.CarryResponse), b.shed, 0
	response.Announcement, b.announcement = b.announcement, nil
	response.Sweep, b.sweep = b.sweep, false
	var size int
	response.Heads, b.heads, size = split(b.heads, (*ledgerv1.Head).GetDelivery)
	response.Cursors, b.cursors, _ = split(b.cursors, (*ledgerv1.Cursor).GetTrustRoot)
	b.bodyBytes, b.keptHeads, b.keptCursors = b.bodyBytes-size, min(b.keptHeads, len(b.heads)),
		min(b.keptCursors, len(b.cursors))
	if b.heads == nil && b.cursors == nil {
		response.Echo, b.echo = b.echo, 0
	}
	wake.Raise(b.drained)
	return response, shed
}

// split takes notices until their bulk makes a response. The rest is copied, so that it keeps no sent
// body alive.
func split[T any](notices []T, bulk func(T) []byte) (first, rest []T, size int) {
	count := 0
	for ; count < len(notices) && size < responseBytes; count++ {
		size += len(bulk(notices[count]))
	}
	return notices[:count], append(rest, notices[count:]...), size
}
