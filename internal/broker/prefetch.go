package broker

import (
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/kv"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/txn"
)

// These tell the store which records a run of steps will read, so that it can fetch them together.
// Nothing in a block depends on them.

// runSteps is how many steps have their records fetched together. Those of many more would leave the
// processor's cache before their turn.
const runSteps = 256

// wish names one record to the store.
type wish func(key []byte)

func (b *Block) prefetch(list func(wish)) {
	if store, ok := b.store.(kv.Prefetcher); ok {
		store.Prefetch(func(yield func([]byte) bool) {
			wanted := true
			list(func(key []byte) { wanted = wanted && yield(key) })
		})
	}
}

func (b *Block) wishPair(want wish, source bool, peer string, name route.Pair) {
	b.id = appendPairID(b.id[:0], source, peer, name)
	if b.decoded.pairs[string(b.id)] != nil {
		return
	}
	want(b.keys.plain(tagPair, b.id))
	if source {
		want(b.keys.share(peer, true, name.From))
		want(b.keys.share(peer, false, name.To))
	}
}

// prefetchOps takes a run of a batch's operations, with the ids of their keys.
func (b *Block) prefetchOps(ops []txn.Op, ids []keyID) {
	b.prefetch(func(want wish) {
		var last *txn.Op
		for i := range ops {
			op := &ops[i]
			if op.Key != "" {
				want(ids[i].bytes[:])
			}
			if op.Kind == txn.Send && (last == nil || op.Lane != last.Lane || op.Peer != last.Peer || op.Service != last.Service) {
				b.wishPair(want, true, op.Peer.Ledger, route.Pair{From: op.Service, To: op.Peer.Service, Lane: op.Lane})
				last = op
			}
		}
	})
}

// prefetchSegment takes a body that has not been vetted.
func (b *Block) prefetchSegment(r *peerRoutes, body []byte) {
	b.prefetch(func(want wish) {
		var last route.Message
		for reader := codec.NewReader(body); reader.Len() > 0; {
			message := route.ReadMessage(&reader)
			if message.Kind != last.Kind || message.Pair != last.Pair {
				b.wishPair(want, message.Kind == route.Receipt, r.peer.Name, message.Pair)
				last = message
			}
		}
	})
}

// prefetchArrivals is called before each of a delivery's arrivals is taken, and acts once in a run.
func (b *Block) prefetchArrivals(arrivals []arrival, next int) {
	if next%runSteps != 0 {
		return
	}
	b.prefetch(func(want wish) {
		for i := next; i < min(next+runSteps, len(arrivals)); i++ {
			if a := &arrivals[i]; a.message.Kind == route.Receipt {
				want(b.keys.numbered(tagCall, a.pair.id, a.message.Index))
			}
		}
	})
}

func (b *Block) prefetchTally(r *peerRoutes, tally []byte) {
	b.prefetch(func(want wish) {
		var last route.Pair
		for reader := codec.NewReader(tally); reader.Len() > 0; reader.Uint() {
			if name := route.ReadPair(&reader); name != last {
				b.wishPair(want, false, r.peer.Name, name)
				last = name
			}
			reader.Uint()
		}
	})
}

// prefetchOutcomes is called before each of a pair's outcomes, and acts once in a run.
func (b *Block) prefetchOutcomes(p *pair) {
	if p.done%runSteps != 0 || p.received-p.done < runSteps || p.held() {
		return
	}
	b.prefetch(func(want wish) {
		for index := range uint64(runSteps) {
			want(b.keys.numbered(tagCall, p.id, p.done+1+index))
		}
	})
}
