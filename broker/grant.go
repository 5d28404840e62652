package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A destination grants each peer an equal part of what it can decide in a second (R30). The source's block shows that
// to its gateways, which take no more calls than would end in time at that rate. See journal/credit.md.
const (
	// outputMemoryMs is how long a ledger remembers its peers and its output.
	outputMemoryMs = 4000
	// leastSharers leaves room for peers that begin to call at the same time.
	leastSharers = 4
	// Peers' calls get one part in so many of a block. The rest is for votes, and for the ledger's own calls.
	grantedParts = 2
)

// output is what a ledger has lately got through. Each of its sums fades over outputMemoryMs.
type output struct {
	atMs int64
	// peersMs sums the times since each delivery's predecessor, so each peer in touch makes up one memory of it.
	peersMs uint64
	// calls and bytes were decided in crowded blocks, which took crowdedMs. Calls count in thousandths.
	calls, bytes, crowdedMs uint64
}

func (o *output) append(out []byte) []byte {
	return codec.AppendUints(out, uint64(o.atMs), o.peersMs, o.calls, o.bytes, o.crowdedMs)
}

// granting is one block's part in that, and the output once it has been added.
type granting struct {
	peersMs, bytes uint64
	output
}

// noteCaller comes before a route's time of receipt moves.
func (b *Block) noteCaller(r *peerRoutes) {
	b.granting.peersMs += uint64(min(max(0, b.nowMs-r.receivedMs), outputMemoryMs))
}

// isCrowded reports whether the block has had no room or no time for more. Its work has been done.
func (b *Block) isCrowded() bool { return b.fill() >= nearlyFullBlock || len(b.env.PassedOver) > 0 }

// measureOutput follows the block's work. One that has heard from no peer and decided nothing leaves the record alone.
func (b *Block) measureOutput() {
	g, o := &b.granting, &b.granting.output
	if stored := b.store.Get(outputKey); stored != nil {
		r := codec.NewReader(stored)
		*o = output{r.Int(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
		mustDecode("output", r.Done())
	}
	if g.peersMs == 0 && b.stats.Decided == 0 {
		return
	}
	spanMs := uint64(min(max(0, b.nowMs-o.atMs), outputMemoryMs))
	for _, sum := range [...]*uint64{&o.peersMs, &o.calls, &o.bytes, &o.crowdedMs} {
		*sum = *sum * (outputMemoryMs - spanMs) / outputMemoryMs
	}
	if o.atMs, o.peersMs = b.nowMs, o.peersMs+g.peersMs; b.isCrowded() {
		o.calls, o.bytes, o.crowdedMs = o.calls+1000*uint64(b.stats.Decided), o.bytes+g.bytes, o.crowdedMs+spanMs
	}
	b.set(outputKey, o.append(b.value[:0]))
}

// grantFor is zero for a peer that is not calling. The rest share the blocks' capacity. But a peer whose calls have had
// to wait shares what crowded blocks have really decided, so one that crowds them lowers no grant but its own.
func (b *Block) grantFor(r *peerRoutes) route.Grant {
	if r.inbound.calls == 0 {
		return route.Grant{}
	}
	o := &b.granting.output
	calls, bytes := 1000*uint64(b.env.Steps)/grantedParts, uint64(b.env.Bytes)/grantedParts
	spanMs := uint64(max(1, b.env.Interval.Milliseconds()))
	peers := max(1, (o.peersMs+outputMemoryMs/2)/outputMemoryMs)
	waits := slices.Contains(b.env.PassedOver, r.peer.Name) || r.undecided > 0 && b.isCrowded()
	if waits && o.calls > 0 {
		calls, bytes, spanMs = o.calls, o.bytes, max(o.crowdedMs, spanMs)
	} else {
		peers = max(peers, uint64(min(len(b.settings.Peers), leastSharers)))
	}
	return route.Grant{Calls: max(1, calls/spanMs/peers), Bytes: max(1, 1000*bytes/spanMs/peers)}
}

// reportGrant shows the last that the block's deliveries from a peer have stated.
func (b *Block) reportGrant(r *peerRoutes) {
	if heard := b.backlogs.granted[r]; heard.Calls > 0 {
		b.events.Notices = event.AppendGrant(b.events.Notices, r.peer.Name, heard)
	}
}

// takeGrant takes a vetted delivery's word.
func (b *Block) takeGrant(r *peerRoutes) {
	if b.intake.grant.Calls == 0 {
		return
	}
	if b.backlogs.granted == nil {
		b.backlogs.granted = map[*peerRoutes]route.Grant{}
	}
	b.backlogs.granted[r] = b.intake.grant
}
