package host

import (
	"fmt"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/route"
)

// Final is a block that is final, durable and attested.
type Final struct {
	Block *ledgerv1.Block
	// Segments are those that the block cut, in the order of its statements.
	Segments []broker.Sealed
	State    State
}

// A Publication is a final block with all that clients will ask of it worked out.
type Publication struct {
	block *ledgerv1.Block
	state State
	roles *roles
	// key is the ledger's encryption key.
	key broker.OwnKey
	// clockMs is the time by which the block judged trust roots.
	clockMs int64
	// heads has the bare head of every route that has a segment.
	heads  map[string]*ledgerv1.Head
	pushes []push
	// superseded is closed when the next block is published.
	superseded chan struct{}
	holders    atomic.Int32
}

// A push is one new segment, as relays that carry its route and relays that only watch get it.
type push struct {
	bare *ledgerv1.Head
	// delivery encrypts the segment when first called. Most nodes of a ledger have no relay to give it to.
	delivery func() []byte
}

// newPushes proves only the segments that a relay takes from this node.
func (h *Host) newPushes(final Final) []push {
	commitment, attestation := route.Commit(final.Block.GetStatements()), final.Block.GetAttestation()
	pushes := make([]push, len(final.Segments))
	proofBytes := route.MaxDeliverySize(nil, commitment.Prove(0, attestation))
	for i := range final.Segments {
		segment := &final.Segments[i]
		peer, head := segment.Seal.Destination, segment.Seal.Head
		delivery := sync.OnceValue(func() []byte {
			return h.encrypt(peer, segment.Previous, [][]byte{segment.Body}, commitment.Prove(i, attestation))
		})
		size := proofBytes + len(segment.Body)
		if h.feed.carried(peer) {
			size = len(delivery())
		}
		pushes[i] = push{delivery: delivery, bare: &ledgerv1.Head{
			Peer: peer, Segment: head.Segment, Link: head.Link[:], Bytes: uint32(size),
			BusyMs: uint32(final.Block.GetBusyUs() / 1000),
		}}
	}
	return pushes
}

func (p push) to(w watcher) *ledgerv1.Head {
	if !w.deliveries {
		return p.bare
	}
	return &ledgerv1.Head{
		Peer: p.bare.Peer, Segment: p.bare.Segment, Link: p.bare.Link, Bytes: p.bare.Bytes, Delivery: p.delivery(),
	}
}

func (h *Host) newPublication(final Final) *Publication {
	p := &Publication{block: final.Block, state: final.State, superseded: make(chan struct{})}
	p.holders.Store(1)
	view, last := h.config.Broker.View(final.State), h.chain.prepared
	current := view.Registry()
	if last != nil {
		p.roles = last.roles
	}
	if last == nil || last.roles.registry != current {
		p.roles = newRoles(current, p.roles)
	}
	p.key, p.clockMs = view.OwnKey(), view.ClockMs(final.Block.GetTimeUnixMs())
	return p
}

// Prepare does the work of publishing a block, and shows nobody its attestation. One goroutine at a time calls
// it, for each height in turn; it may run several blocks ahead of Publish.
func (h *Host) Prepare(final Final) (*Publication, error) {
	last := h.chain.prepared
	if height := final.Block.GetHeight(); last == nil || height != last.block.GetHeight()+1 ||
		len(final.Segments) > len(final.Block.GetStatements()) {
		final.State.Release()
		return nil, fmt.Errorf("ledger %s: block %d does not follow the last prepared, or lacks its seals",
			h.config.Ledger, height)
	}
	p := h.newPublication(final)
	p.heads = last.heads
	if len(final.Segments) > 0 {
		p.heads, p.pushes = maps.Clone(last.heads), h.newPushes(final)
		for _, next := range p.pushes {
			p.heads[next.bare.GetPeer()] = next.bare
		}
	}
	h.chain.prepared = p
	return p, nil
}

// Publish shows a prepared block to everyone. It waits for no client. One goroutine at a time calls it,
// in order of height.
func (h *Host) Publish(p *Publication) {
	// The state goes first, so that whoever hears of the block can read it.
	last, expired := h.chain.advance(p)
	if h.config.Reads != nil {
		h.config.Reads.Published(p)
	}
	if last == nil || last.roles != p.roles {
		h.review()
	}
	h.feed.publish(p.heads, p.pushes)
	h.ring.SetFinal(p.key.Public)
	h.announceKey()
	h.noteSuccessors(p, last == nil)
	h.counts.published(p.block)
	h.intake.alarm.noteBlock(p.clockMs)
	h.history.Published(p.block)
	if last != nil {
		close(last.superseded)
	}
	runtime.Gosched() // On one thread, relays and gateways would otherwise wait for all that follows.
	h.tellRoll(p)
	p.pushes = nil
	h.sightings.Published(p.block, p.roles.registry.Rotations)
	if last != nil && last.block.GetHeight() < p.block.GetHeight() {
		h.count(p)
	}
	if expired != nil {
		expired.Release()
	}
}

// Retain keeps a publication's state until one more Release. Its caller must have it retained already.
func (p *Publication) Retain() *Publication {
	p.holders.Add(1)
	return p
}

// Release undoes a Retain, or frees a publication that will never be published because the engine is stopping.
func (p *Publication) Release() {
	if p.holders.Add(-1) == 0 {
		p.state.Release()
	}
}

func (p *Publication) head(peer string) *ledgerv1.Head { return headOf(p.heads, peer) }

func headOf(heads map[string]*ledgerv1.Head, peer string) *ledgerv1.Head {
	if head := heads[peer]; head != nil {
		return head
	}
	return &ledgerv1.Head{Peer: peer}
}

func headsIn(view *broker.View) map[string]*ledgerv1.Head {
	heads := map[string]*ledgerv1.Head{}
	for _, status := range view.Routes() {
		if status.GetHead() > 0 {
			heads[status.GetPeer()] = &ledgerv1.Head{
				Peer: status.GetPeer(), Segment: status.GetHead(), Link: status.GetHeadLink(),
			}
		}
	}
	return heads
}

// chain is the last prepared and the last published block.
type chain struct {
	// prepared belongs to the goroutine that calls Prepare.
	prepared *Publication
	// latest may be read without a hold, except for its state.
	latest atomic.Pointer[Publication]

	mu sync.Mutex
	// readable is the latest while the host is loaded, and otherwise nil.
	readable *Publication
}

// advance returns the block before, and that block again if the caller must release it.
func (c *chain) advance(p *Publication) (last, expired *Publication) {
	c.mu.Lock()
	defer c.mu.Unlock()
	expired, c.readable = c.readable, p
	return c.latest.Swap(p), expired
}

// timeMs is the clock of the last published block, or zero.
func (c *chain) timeMs() int64 {
	if latest := c.latest.Load(); latest != nil {
		return latest.clockMs
	}
	return 0
}

// retain returns the latest block, for the caller to release, or nil before Start and after Close.
func (c *chain) retain() *Publication {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readable == nil {
		return nil
	}
	return c.readable.Retain()
}

func (c *chain) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readable != nil {
		c.readable.Release()
	}
	c.readable = nil
}
