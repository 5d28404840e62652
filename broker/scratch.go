package broker

import (
	"bytes"

	"tidewater.example/ferry/internal/wire/event"
)

// scratch is a block's working memory. The next block reuses it, since growing it afresh cost more
// than the steps themselves. Nothing that outlives the block may point into it.
type scratch struct {
	cache
	dirtyPairs  []*pair
	dirtyShares []*share
	// arrivals are the messages of all the block's deliveries.
	arrivals []arrival
	releases []pairRelease
	// drafts are by peer.
	drafts  map[string]*draft
	results []event.Result
	// The sections of events are the block's own, and outlive it. usual has their sizes in recent blocks.
	events             event.Block
	usual              [sections]forecast
	outcomes, verdicts sectionTree
	wishes             wishes
	targets            []target
	ended              endedKeys
	seconds            table[second]
	lastSecond         *second
	// page is where a pair's settled log grows.
	page []byte
	// lent is a run's copy of its payload or result.
	lent []byte
	// tally is where a segment's grows.
	tally []byte
	// value is where a record is encoded before it is kept.
	value    []byte
	unsummed unsummed

	mostSteps, smallBlocks int
}

// A scratch is let go once oversizedBlocks in a row have found it oversizedFactor times too large.
const oversizedFactor, oversizedBlocks = 16, 16

func (b *Broker) takeScratch() *scratch {
	if s := b.spare.Swap(nil); s != nil {
		s.empty()
		return s
	}
	s := &scratch{cache: newCache(), drafts: map[string]*draft{}}
	s.wishes.all = s.wishes.each
	return s
}

// keepScratch is no sync.Pool, which a ledger that collects garbage twice in a block would find empty.
func (b *Broker) keepScratch(s *scratch, steps int) {
	s.mostSteps = max(s.mostSteps, steps)
	s.smallBlocks++
	if steps >= s.mostSteps/oversizedFactor {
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

const sections = 6

func sectionsOf(events *event.Block) [sections]*[]byte {
	return [...]*[]byte{
		&events.Results, &events.Outcomes, &events.Verdicts, &events.Offers, &events.Logs, &events.Notices,
	}
}

func (s *scratch) takeEvents() (events event.Block) {
	events, s.events = s.events, event.Block{}
	for i, section := range sectionsOf(&events) {
		s.usual[i].learn(len(*section))
		*section = fitted(*section)
	}
	return events
}

// empty comes at the start of the next block, where nothing waits for it, and where it brings the memory into
// the processor's cache.
func (s *scratch) empty() {
	for i, section := range sectionsOf(&s.events) {
		*section = make([]byte, 0, s.usual[i].room())
	}
	for _, r := range s.routes {
		if r.draft != nil {
			r.draft.empty()
		}
	}
	clear(s.routes)
	clear(s.workers)
	s.ended.count, s.lastSecond = 0, nil
	s.seconds.reset()
	s.routeSlab.reset()
	s.pairs.reset()
	s.shares.reset()
	s.dirtyPairs, s.dirtyShares, s.arrivals = emptied(s.dirtyPairs), emptied(s.dirtyShares), emptied(s.arrivals)
	s.releases, s.results = emptied(s.releases), emptied(s.results)
}

// forecast is the size of something that each block makes and hands over. With it the bytes are usually written
// once, where they stay.
type forecast int

func (f *forecast) learn(size int) { *f = max(forecast(size), *f*3/4) }

func (f forecast) room() int { return int(f + f/4) }

// fitted returns bytes to be kept, which waste no more memory than they use.
func fitted(made []byte) []byte {
	switch {
	case len(made) == 0:
		return nil
	case cap(made) > 2*len(made):
		return bytes.Clone(made)
	}
	return made[:len(made):len(made)]
}

// cache is the records that have been decoded, by their ids.
type cache struct {
	routes    map[string]*peerRoutes
	routeSlab slab[peerRoutes]
	pairs     table[pair]
	shares    table[share]
	workers   map[string]*workerRecord
}

func newCache() cache {
	return cache{routes: map[string]*peerRoutes{}, workers: map[string]*workerRecord{}}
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
