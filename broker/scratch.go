package broker

import (
	"bytes"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/merkle"
)

// scratch is a block's working memory. The next block reuses it, since growing it afresh cost more
// than the steps themselves. Nothing that outlives the block may point into it.
type scratch struct {
	cache
	dirtyPairs  []*pair
	dirtyShares []*share
	// arrivals are the messages of all the block's deliveries.
	arrivals []arrival
	releases []release
	// outgoing has the slice that each peer's route collected its fresh messages in.
	outgoing map[string][]outgoing
	results  []event.Result
	events   event.Block
	wishes   wishes
	keyIDs   []keyID
	ended    endedKeys
	// page is where a pair's settled log grows.
	page   []byte
	hasher merkle.Builder
	// value is where a record is encoded before it is kept.
	value []byte

	mostSteps, smallBlocks int
}

// A scratch is let go once oversizedBlocks in a row have found it oversizedFactor times too large.
const oversizedFactor, oversizedBlocks = 16, 16

func (b *Broker) takeScratch() *scratch {
	if s := b.spare.Swap(nil); s != nil {
		return s
	}
	s := &scratch{cache: newCache(), outgoing: map[string][]outgoing{}}
	s.wishes.all = s.wishes.each
	return s
}

// keepScratch is no sync.Pool, which a ledger that collects garbage twice in a block would find empty.
func (b *Broker) keepScratch(s *scratch, steps int) {
	s.mostSteps = max(s.mostSteps, steps)
	if s.smallBlocks++; steps >= s.mostSteps/oversizedFactor {
		s.smallBlocks = 0
	}
	if s.smallBlocks < oversizedBlocks {
		b.spare.Store(s)
	}
}

func emptied[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// release returns the block's events, and empties the scratch.
func (s *scratch) release() (events event.Block) {
	for _, section := range [...][2]*[]byte{
		{&events.Results, &s.events.Results}, {&events.Outcomes, &s.events.Outcomes},
		{&events.Verdicts, &s.events.Verdicts},
		{&events.Offers, &s.events.Offers}, {&events.Logs, &s.events.Logs}, {&events.Notices, &s.events.Notices},
	} {
		if kept, used := section[0], section[1]; len(*used) > 0 {
			*kept, *used = bytes.Clone(*used), (*used)[:0]
		}
	}
	for peer, r := range s.routes {
		if cap(r.fresh) > oversizedFactor*(len(r.fresh)+64) {
			delete(s.outgoing, peer)
		} else if r.fresh != nil {
			s.outgoing[peer] = emptied(r.fresh)
		}
	}
	clear(s.routes)
	clear(s.pairs)
	clear(s.shares)
	clear(s.workers)
	s.ended.count = 0
	s.routeSlab.reset()
	s.pairSlab.reset()
	s.shareSlab.reset()
	s.dirtyPairs, s.dirtyShares, s.arrivals = emptied(s.dirtyPairs), emptied(s.dirtyShares), emptied(s.arrivals)
	s.releases, s.results = emptied(s.releases), emptied(s.results)
	return events
}

// cache is the records that have been decoded, by their ids.
type cache struct {
	routes    map[string]*peerRoutes
	pairs     map[string]*pair
	shares    map[string]*share
	workers   map[string]*workerRecord
	routeSlab slab[peerRoutes]
	pairSlab  slab[pair]
	shareSlab slab[share]
}

func newCache() cache {
	return cache{
		routes: map[string]*peerRoutes{}, pairs: map[string]*pair{}, shares: map[string]*share{},
		workers: map[string]*workerRecord{},
	}
}

// slab hands out zero values that do not move.
type slab[T any] struct {
	chunks []*[16]T
	used   int
}

func (s *slab[T]) take() *T {
	chunk, at := s.used/16, s.used%16
	if chunk == len(s.chunks) {
		s.chunks = append(s.chunks, new([16]T))
	}
	s.used++
	return &s.chunks[chunk][at]
}

func (s *slab[T]) reset() {
	for _, chunk := range s.chunks[:(s.used+15)/16] {
		clear(chunk[:])
	}
	s.used = 0
}

// arena makes lasting copies of small values, many to an allocation.
type arena struct{ free []byte }

const arenaChunkBytes = 4 << 10

func (a *arena) clone(value []byte) []byte {
	if len(value) > arenaChunkBytes/8 {
		return bytes.Clone(value)
	}
	if len(value) > len(a.free) {
		a.free = make([]byte, arenaChunkBytes)
	}
	kept := a.free[:len(value):len(value)]
	a.free = a.free[copy(kept, value):]
	return kept
}
