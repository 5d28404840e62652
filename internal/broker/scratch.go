package broker

import (
	"bytes"
	"sync"

	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/merkle"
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
	// outgoing has the slices that routes collect their fresh messages in.
	outgoing [][]outgoing
	results  []event.Result
	events   event.Block
	hasher   merkle.Builder
	// value is where a record is encoded before it is kept.
	value []byte
}

var scratches = sync.Pool{New: func() any { return &scratch{cache: newCache()} }}

func emptied[T any](items []T) []T {
	clear(items)
	return items[:0]
}

// release returns the block's events, and gives the scratch to a later block.
func (s *scratch) release() (events event.Block) {
	for _, section := range [...][2]*[]byte{
		{&events.Results, &s.events.Results}, {&events.Outcomes, &s.events.Outcomes}, {&events.Verdicts, &s.events.Verdicts},
		{&events.Offers, &s.events.Offers}, {&events.Logs, &s.events.Logs}, {&events.Notices, &s.events.Notices},
	} {
		if kept, used := section[0], section[1]; len(*used) > 0 {
			*kept, *used = bytes.Clone(*used), (*used)[:0]
		}
	}
	for _, r := range s.routes {
		if r.fresh != nil {
			s.outgoing = append(s.outgoing, emptied(r.fresh))
		}
	}
	clear(s.routes)
	clear(s.pairs)
	clear(s.shares)
	s.pairSlab.reset()
	s.shareSlab.reset()
	s.dirtyPairs, s.dirtyShares, s.arrivals = emptied(s.dirtyPairs), emptied(s.dirtyShares), emptied(s.arrivals)
	s.releases, s.results = emptied(s.releases), emptied(s.results)
	scratches.Put(s)
	return events
}

// cache is the records that have been decoded, by their ids.
type cache struct {
	routes    map[string]*peerRoutes
	pairs     map[string]*pair
	shares    map[string]*share
	pairSlab  slab[pair]
	shareSlab slab[share]
}

func newCache() cache {
	return cache{routes: map[string]*peerRoutes{}, pairs: map[string]*pair{}, shares: map[string]*share{}}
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
