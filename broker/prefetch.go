package broker

import (
	"iter"
	"slices"

	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These tell the store which records a run of steps will read, so that it can fetch them together.
// No result depends on that.

// runSteps is how many steps have their records fetched together. Those of many more would leave the
// processor's cache before their turn.
const runSteps = 256

// wishes are the keys to fetch next. They are in one buffer, since most runs are of a few steps.
type wishes struct {
	keys []byte
	ends []int
	// all is each, bound once.
	all iter.Seq[[]byte]
}

func (w *wishes) each(yield func([]byte) bool) {
	start := 0
	for _, end := range w.ends {
		if !yield(w.keys[start:end]) {
			return
		}
		start = end
	}
}

func (b *Block) wish(key []byte) {
	w := &b.wishes
	w.keys = append(w.keys, key...)
	w.ends = append(w.ends, len(w.keys))
}

func (b *Block) fetch() {
	w := &b.wishes
	if store, ok := b.store.(kv.Prefetcher); ok && len(w.ends) > 0 {
		store.Prefetch(w.all)
	}
	w.keys, w.ends = w.keys[:0], w.ends[:0]
}

// wishPair returns a pair that may not have been read yet. last is nil, or one with the same peer.
func (b *Block) wishPair(last *pair, source bool, peer string, name route.Pair) *pair {
	if last != nil && last.name.Lane == name.Lane && last.source == source && last.name == name {
		return last
	}
	p, first := b.findPair(source, peer, name)
	if !first {
		return p
	}
	b.wish(b.keys.plain(tagPair, p.id))
	if !source {
		return p
	}
	b.findShares(p, peer)
	for _, s := range [2]*share{p.caller, p.callee} {
		if !s.wished {
			s.wished = true
			b.wish(s.key)
		}
	}
	return p
}

// prefetchOps takes a run of a batch's operations, and returns the target of each.
func (b *Block) prefetchOps(ops []txn.Op) []target {
	warmOps(ops)
	b.targets = slices.Grow(b.targets[:0], len(ops))[:len(ops)]
	var last *pair
	for i := range ops {
		op, t := &ops[i], &b.targets[i]
		if op.Key != "" {
			t.key = idOf(op.Service, op.Key)
			b.wish(t.key.bytes[:])
		}
		if i > 0 && op.Peer.Ledger != ops[i-1].Peer.Ledger {
			last = nil
		}
		if op.Kind == txn.Send {
			last = b.wishPair(last, true, op.Peer.Ledger, pairNameOf(op))
			t.pair = last
		}
	}
	b.fetch()
	return b.targets
}

// wishCall leaves out a call that is likely to be in the same run as the one before.
func (b *Block) wishCall(p *pair, index uint64) {
	startsRun := index == p.done+1 || index%runCalls == 0 || p.carries(index-1)
	if startsRun && !p.carries(index) {
		b.wish(b.keys.numbered(tagCall, p.id, p.latestStart(index)))
	}
}

// prefetchArrivals is called before each of a delivery's arrivals is taken, and acts once in a run.
func (b *Block) prefetchArrivals(arrivals []arrival, next int) {
	if next%runSteps != 0 {
		return
	}
	for i := next; i < min(next+runSteps, len(arrivals)); i++ {
		if a := &arrivals[i]; a.kind == route.Receipt {
			b.wishCall(a.pair, a.index)
		}
	}
	b.fetch()
}

// A transaction has left the processor's caches by the time of its block. Loads that do not depend on each other
// bring it back ten times as fast as parsing would. The results of these two mean nothing, and keep the loads compiled.

//go:noinline
func warm(data []byte) (sum byte) { //nolint:unparam // see above
	const cacheLineBytes, cacheBytes = 64, 512 << 10
	for i := 0; i < min(len(data), cacheBytes); i += cacheLineBytes {
		sum += data[i]
	}
	return sum
}

//go:noinline
func warmOps(ops []txn.Op) (sum int) { //nolint:unparam // see above
	for i := range ops {
		sum += int(ops[i].Kind) + len(ops[i].Peer.Ledger) + len(ops[i].Body)
	}
	return sum
}
