package broker

import "hash/maphash"

// table has the records that are decoded, by their ids. Unlike a map it finds or adds one with a single hash, and
// its index is small enough to stay in the processor's cache. Nothing depends on its order.
type table[T any] struct {
	slots   []tableSlot
	ids     [][]byte
	records slab[T]
}

// tableSlot is empty if its tag is zero.
type tableSlot struct{ tag, at uint32 }

var tableSeed = maphash.MakeSeed()

// find returns the record with an id. If that is a new one, it is zero, and comes with a lasting copy of the id.
func (t *table[T]) find(id []byte, copies *arena) (record *T, newID []byte) {
	if 2*len(t.ids) >= len(t.slots) {
		t.grow()
	}
	tag, mask := uint32(maphash.Bytes(tableSeed, id))|1<<31, uint32(len(t.slots)-1)
	i := tag & mask
	for ; t.slots[i].tag != 0; i = (i + 1) & mask {
		if slot := t.slots[i]; slot.tag == tag && string(t.ids[slot.at]) == string(id) {
			return t.records.at(int(slot.at)), nil
		}
	}
	t.slots[i], newID = tableSlot{tag, uint32(len(t.ids))}, copies.clone(id)
	t.ids = append(t.ids, newID)
	return t.records.take(), newID
}

func (t *table[T]) grow() {
	slots := make([]tableSlot, max(16, 2*len(t.slots)))
	mask := uint32(len(slots) - 1)
	for _, slot := range t.slots {
		if slot.tag == 0 {
			continue
		}
		i := slot.tag & mask
		for slots[i].tag != 0 {
			i = (i + 1) & mask
		}
		slots[i] = slot
	}
	t.slots = slots
}

func (t *table[T]) reset() {
	clear(t.slots)
	t.ids = emptied(t.ids)
	t.records.reset()
}

// slab hands out zero values that do not move. Its chunks begin small, since most views read one record.
type slab[T any] struct {
	values []*T
	used   int
}

const slabChunk = 16

func (s *slab[T]) at(i int) *T { return s.values[i] }

func (s *slab[T]) take() *T {
	if s.used == len(s.values) {
		chunk := make([]T, min(max(s.used, 1), slabChunk))
		for i := range chunk {
			s.values = append(s.values, &chunk[i])
		}
	}
	s.used++
	return s.at(s.used - 1)
}

func (s *slab[T]) reset() {
	var zero T
	for _, value := range s.values[:s.used] {
		*value = zero
	}
	s.used = 0
}
