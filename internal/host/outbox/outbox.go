// Package outbox queues what a node has to tell each relay, so that no relay can make it wait.
package outbox

import (
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// responseBytes of deliveries end a response, so that a relay forwards one while the next travels.
	responseBytes = 128 << 10
	// maxQueuedBytes is half a second of the largest route on a fast link. Streams share these bytes.
	maxQueuedBytes = 32 << 20
	// Over lingeringBytes of bodies may wait for one or two times lingerFor. Otherwise each stream that is not read
	// could keep different ones for good.
	lingeringBytes, lingerFor = 2 << 20, 10 * time.Second
	// queuedNotices is where a queue of heads or cursors starts to keep only the latest for each route.
	queuedNotices = 1024
)

// A Box is what waits to be written to one relay. Adding never blocks. If the relay does not read,
// it loses bodies and superseded notices, but never a route's latest head or cursor, or an answer.
type Box struct {
	// Ready has a value when the writer should look, and Drained when it has taken a response.
	Ready, Drained chan struct{}

	mu           sync.Mutex
	heads        []*ledgerv1.Head
	bodyBytes    int
	cursors      []*ledgerv1.Cursor
	echo         uint64
	announcement []byte
	// keptHeads and keptCursors are what the last thinning left, so that the next waits for as many more.
	keptHeads, keptCursors int
	// review is set while there may be over lingeringBytes. owed counts the heads that must have gone by then.
	review *time.Timer
	owed   int
	// shed counts the bodies lost since the writer last asked.
	shed int
}

// New returns an empty box.
func New() *Box {
	return &Box{Ready: make(chan struct{}, 1), Drained: make(chan struct{}, 1)}
}

// Wake has the writer look at the box. Adding does not, so that a whole block goes in one write.
func (b *Box) Wake() { wake.Raise(b.Ready) }

// AddHead queues an outgoing route's head.
func (b *Box) AddHead(head *ledgerv1.Head) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heads = append(b.heads, head)
	b.bodyBytes += len(head.GetDelivery())
	if b.bodyBytes > maxQueuedBytes || len(b.heads) > b.keptHeads+queuedNotices {
		b.shedBodies()
	}
	b.planReview()
}

// planReview needs the lock.
func (b *Box) planReview() {
	if b.review != nil || b.bodyBytes <= lingeringBytes {
		return
	}
	b.owed, b.review = len(b.heads), time.AfterFunc(lingerFor, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.review = nil; b.owed > 0 && b.bodyBytes > lingeringBytes {
			b.shedBodies()
		}
		b.planReview()
	})
}

// shedBodies needs the lock. Bodies this old are likely delivered by now, and ReadRoute has them in larger pieces if
// not.
func (b *Box) shedBodies() {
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
	b.heads, b.keptHeads, b.bodyBytes, b.owed = kept, len(kept), 0, 0
}

// AddCursor queues an incoming route's cursor.
func (b *Box) AddCursor(cursor *ledgerv1.Cursor) {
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
			c = CopyCursor(c)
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

// SetEcho has a number sent back once all that is queued has gone.
func (b *Box) SetEcho(echo uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.echo = echo
}

// SetAnnouncement has the ledger's key go with the next response.
func (b *Box) SetAnnouncement(announcement []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.announcement = announcement
}

// Congested tells the stream's reader to wait for Drained, which is what bounds the answers.
func (b *Box) Congested() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.cursors) > queuedNotices
}

// WakeIfFilled is Wake, unless there is nothing to write.
func (b *Box) WakeIfFilled() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.idle() {
		b.Wake()
	}
}

// idle needs the lock.
func (b *Box) idle() bool {
	return len(b.heads)+len(b.cursors) == 0 && b.echo == 0 && b.announcement == nil
}

// Next takes one response, or nil, and the number of bodies that were lost before it.
func (b *Box) Next() (response *ledgerv1.CarryResponse, shed int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle() {
		return nil, 0
	}
	response, shed, b.shed = new(ledgerv1.CarryResponse), b.shed, 0
	response.Announcement, b.announcement = b.announcement, nil
	var size int
	response.Heads, b.heads, size = split(b.heads, (*ledgerv1.Head).GetDelivery)
	b.owed -= len(response.Heads)
	response.Cursors, b.cursors, _ = split(b.cursors, (*ledgerv1.Cursor).GetTrustRoot)
	b.bodyBytes, b.keptHeads, b.keptCursors = b.bodyBytes-size, min(b.keptHeads, len(b.heads)),
		min(b.keptCursors, len(b.cursors))
	if b.heads == nil && b.cursors == nil {
		response.Echo, b.echo = b.echo, 0
	}
	wake.Raise(b.Drained)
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

// CopyCursor is for changing a notice, which several streams may share.
func CopyCursor(c *ledgerv1.Cursor) *ledgerv1.Cursor {
	return &ledgerv1.Cursor{
		Peer: c.Peer, Pending: c.Pending, PendingLink: c.PendingLink, Included: c.Included, TrustRoot: c.TrustRoot,
		Frozen: c.Frozen, Full: c.Full, Carrier: c.Carrier, Offered: c.Offered, Admission: c.Admission,
		Detail: c.Detail,
	}
}
