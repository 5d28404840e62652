package broker

import (
	"sort"

	"tidewater.example/ferry/internal/wire/codec"
)

// settledLog says in which block each of a pair's calls settled. That block's outcome is then the only
// record of the call.
//
// It has an entry for each block that settled any: the height and the last index, each as its rise over
// the entry before. Entries collect in the pair's own record, and move to a page once they fill one.
type settledLog struct {
	pages uint64
	tail  []byte
}

// pageBytes is about twenty entries. A larger page would make every write of the pair larger.
const pageBytes = 64

// scanPage returns the first entry that covers an index, or else the last.
func scanPage(page []byte, index uint64) (height, last uint64) {
	r := codec.NewReader(page)
	for r.Len() > 0 && last < index {
		height, last = height+r.Uint(), last+r.Uint()
	}
	mustDecode("settled page", r.Err())
	return height, last
}

// logSettled notes that this block settled the pair's calls up to done.
func (b *Block) logSettled(p *pair) {
	log := &p.settled
	height, last := scanPage(log.tail, p.done)
	b.page = codec.AppendUints(append(b.page[:0], log.tail...), b.env.Height-height, p.done-last)
	log.tail = b.page
	if len(log.tail) >= pageBytes {
		b.store.Set(b.keys.page(p.number, log.pages), b.arena.clone(log.tail))
		log.pages, log.tail = log.pages+1, nil
	}
}

// lateCalls is how many indices share a page of the calls that were deferred, and so settled in no order. Each entry
// is an index's last byte and a height.
const lateCalls = 256

func (b *Block) logLate(p *pair, index uint64) {
	key := b.keys.numbered(tagLateSettled, p.id, index/lateCalls)
	page := append(append(b.value[:0], b.store.Get(key)...), byte(index))
	b.set(key, codec.AppendUints(page, b.env.Height))
}

// settledLate returns the block that settled a deferred call or a leg. Its pair may have yet to come to it.
func (s *state) settledLate(p *pair, index uint64) (height uint64, settled bool) {
	for late := codec.NewReader(s.reader.Get(s.keys.numbered(tagLateSettled, p.id, index/lateCalls))); late.Len() > 0; {
		if lastByte, height := late.Byte(), late.Uint(); lastByte == byte(index) {
			return height, true
		}
	}
	return 0, false
}

// settledHeight returns the block that settled a call which has no record any more.
func (s *state) settledHeight(p *pair, index uint64) uint64 {
	if height, settled := s.settledLate(p, index); settled {
		return height
	}
	scan := func(page int) (height, last uint64) {
		if uint64(page) == p.settled.pages {
			return scanPage(p.settled.tail, index)
		}
		return scanPage(s.reader.Get(s.keys.page(p.number, uint64(page))), index)
	}
	height, _ := scan(sort.Search(int(p.settled.pages), func(page int) bool {
		_, last := scan(page)
		return last >= index
	}))
	return height
}
