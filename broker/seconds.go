package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
)

// The dated keys of one second are a group in the store. Its head has a record, and if nothing holds any
// of them back, deleting that record forgets them all. See journal/expired-keys.md.

// second is the record of the keys with one date.
type second struct {
	head []byte
	// staying counts those that are not queued to be forgotten: their calls are open, or they are kept for good.
	staying uint64
	// endedMs is when the window of the last of the others began, in lived time.
	endedMs int64
	// The rest lasts for one block.
	stored, dirty bool
}

// firstGroupedMs is the date from which keys are grouped, on a ledger whose keys have dates up to latestMs. It is
// zero if they are not to be.
func firstGroupedMs(store kv.Store, latestMs int64) uint64 {
	if _, able := store.(kv.Grouper); !able {
		return 0
	}
	return uint64(latestMs) + 1
}

// startGrouping follows a change of rules.
func (b *Block) startGrouping() {
	m := b.memory()
	first := firstGroupedMs(b.store, b.nowMs+limit.KeyLead.Milliseconds())
	if m.groupedFromMs == 0 && first > 0 {
		m.groupedFromMs, m.dirty = first, true
	}
}

func (s *state) grouped(id *keyID) bool {
	from := s.memory().groupedFromMs
	return id.dated() && from > 0 && uint64(id.dateMs) >= from
}

// outlived reports whether a key's record is one that the store has yet to drop.
func (s *state) outlived(id *keyID) bool {
	return s.grouped(id) && uint64(id.dateMs) < s.memory().keyHorizonMs &&
		s.reader.Get(s.keys.whole(id.bytes[:kv.GroupHeadBytes])) == nil
}

// secondOf takes a key that is grouped.
func (b *Block) secondOf(id *keyID) *second {
	head := id.bytes[:kv.GroupHeadBytes]
	if b.lastSecond != nil && string(b.lastSecond.head) == string(head) {
		return b.lastSecond
	}
	s, newHead := b.seconds.find(b.keys.whole(head), &b.arena)
	b.lastSecond = s
	if newHead == nil {
		return s
	}
	s.head = newHead
	if stored := b.store.Get(s.head); stored != nil {
		r := codec.NewReader(stored)
		s.staying, s.endedMs, s.stored = r.Uint(), r.Int(), true
		mustDecode("second", r.Done())
	}
	return s
}

// noteKey follows the first write of a key.
func (b *Block) noteKey(id *keyID) {
	if b.grouped(id) {
		s := b.secondOf(id)
		s.staying, s.dirty = s.staying+1, true
	}
}

// noteEnded follows the queueing of a key to be forgotten.
func (b *Block) noteEnded(id *keyID) {
	if b.grouped(id) {
		s := b.secondOf(id)
		s.staying, s.endedMs, s.dirty = s.staying-1, b.lived(max(b.nowMs, id.dateMs)), true
	}
}

func (b *Block) saveSeconds() {
	for i := range b.seconds.ids {
		if s := b.seconds.records.at(i); s.dirty {
			b.set(s.head, codec.AppendUints(b.value[:0], s.staying, uint64(s.endedMs)))
			s.stored = true
		}
	}
}

// forgetKey takes one whose window has passed, and whose date is behind the horizon. So no key can join its second, and
// if all the others are queued, it can wait to go with the last of them.
func (b *Block) forgetKey(id *keyID, windowMs int64) {
	if !b.grouped(id) || b.secondOf(id).staying > 0 {
		b.store.Delete(b.keys.whole(id.bytes[:]))
		return
	}
	if s := b.secondOf(id); s.stored && s.endedMs <= b.livedMs()-windowMs {
		b.store.Delete(s.head)
		s.stored = false
	}
}
