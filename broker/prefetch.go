package broker

import (
	"iter"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These tell the store which records a run of steps will read, so that it can fetch them together.
// Nothing in a block depends on them.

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

func (b *Block) wishPair(source bool, peer string, name route.Pair) {
	b.id = appendPairID(b.id[:0], source, peer, name)
	if b.decoded.pairs[string(b.id)] != nil {
		return
	}
	b.wish(b.keys.plain(tagPair, b.id))
	if source {
		b.wish(b.keys.share(peer, true, name.From))
		b.wish(b.keys.share(peer, false, name.To))
	}
}

// prefetchOps takes a run of a batch's operations, with the ids of their keys.
func (b *Block) prefetchOps(ops []txn.Op, ids []keyID) {
	var last *txn.Op
	for i := range ops {
		op := &ops[i]
		if op.Key != "" {
			b.wish(ids[i].bytes[:])
		}
		if op.Kind == txn.Send &&
			(last == nil || op.Lane != last.Lane || op.Peer != last.Peer || op.Service != last.Service) {
			b.wishPair(true, op.Peer.Ledger, route.Pair{From: op.Service, To: op.Peer.Service, Lane: op.Lane})
			last = op
		}
	}
	b.fetch()
}

// prefetchSegment takes a body that has not been vetted.
func (b *Block) prefetchSegment(r *peerRoutes, body []byte) {
	var last route.Message
	for reader := codec.NewReader(body); reader.Len() > 0; {
		message := route.ReadMessage(&reader)
		if message.Kind != last.Kind || message.Pair != last.Pair {
			b.wishPair(message.Kind == route.Receipt, r.peer.Name, message.Pair)
			last = message
		}
	}
	b.fetch()
}

// prefetchArrivals is called before each of a delivery's arrivals is taken, and acts once in a run.
func (b *Block) prefetchArrivals(arrivals []arrival, next int) {
	if next%runSteps != 0 {
		return
	}
	for i := next; i < min(next+runSteps, len(arrivals)); i++ {
		if a := &arrivals[i]; a.message.Kind == route.Receipt {
			b.wish(b.keys.numbered(tagCall, a.pair.id, a.message.Index))
		}
	}
	b.fetch()
}

func (b *Block) prefetchTally(r *peerRoutes, tally []byte) {
	var last route.Pair
	for reader := codec.NewReader(tally); reader.Len() > 0; reader.Uint() {
		if name := route.ReadPair(&reader); name != last {
			b.wishPair(false, r.peer.Name, name)
			last = name
		}
		reader.Uint()
	}
	b.fetch()
}

// prefetchOutcomes is called before each of a pair's outcomes, and acts once in a run.
func (b *Block) prefetchOutcomes(p *pair) {
	if p.done%runSteps != 0 || p.received-p.done < runSteps || p.held() {
		return
	}
	for index := range uint64(runSteps) {
		b.wish(b.keys.numbered(tagCall, p.id, p.done+1+index))
	}
	b.fetch()
}
