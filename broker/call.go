package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// callRecord is the source's record of an open call. The payload is only on the route.
type callRecord struct {
	key                 string
	digest              route.Hash
	size, savedHeight   uint64
	savedMs, deadlineMs int64
	cancelSent          bool
	// ahead counts the pair's calls that had no receipt when this one was saved.
	ahead uint64
	// parent is as in event.Outcome.
	parent []byte

	// The rest is set only for a call that was settled under rules version 1, which kept its record.
	settledHeight uint64
	settledMs     int64
	reason        contract.Reason
	waived        bool
	result        []byte
}

// A record packs these bits below ahead.
const (
	cancelSentBit = 1 << iota
	parentBit
	packedBits = iota
)

// call returns the record of an index from done+1 to outbound.
func (s *state) call(p *pair, index uint64) callRecord { return decodeCall(s.storedCall(p, index)) }

func (s *state) storedCall(p *pair, index uint64) []byte {
	if p.carries(index) {
		return *p.slotOf(index)
	}
	return s.reader.Get(s.keys.numbered(tagCall, p.id, index))
}

func decodeCall(stored []byte) callRecord {
	r := codec.NewReader(stored)
	c := callRecord{key: r.Text(), digest: r.Hash(), size: r.Uint(), savedHeight: r.Uint(), savedMs: r.Int()}
	c.deadlineMs = c.savedMs + r.Int()
	// Under rules version 1 this number was cancelSentBit alone.
	packed := r.Uint()
	c.ahead, c.cancelSent = packed>>packedBits, packed&cancelSentBit != 0
	if packed&parentBit != 0 {
		c.parent = r.Rest()
	}
	if r.Len() > 0 {
		c.settledHeight, c.settledMs = c.savedHeight+r.Uint(), c.savedMs+r.Int()
		c.reason, c.waived, c.result = contract.Reason(r.Byte()), r.Bool(), r.Rest()
	}
	mustDecode("call", r.Done())
	return c
}

// Most pairs have a call or two open at a time. From rules 3 the pair's record, which is written anyway, carries
// the records of those that were among its first few when they were saved. That spares each a write and a deletion.

func (p *pair) slotOf(index uint64) *[]byte { return &p.carried[index%pairSlots] }

func (p *pair) hasSlotFor(index uint64) bool { return index > p.done && index <= p.done+pairSlots }

func (p *pair) carries(index uint64) bool { return p.hasSlotFor(index) && *p.slotOf(index) != nil }

// setCall writes a call's record, in its pair's if carried is set. The caller touches the pair.
func (b *Block) setCall(p *pair, index uint64, c *callRecord, carried bool) {
	out := append(codec.AppendBytes(b.value[:0], c.key), c.digest[:]...)
	out = codec.AppendUints(out, c.size, c.savedHeight, uint64(c.savedMs), uint64(c.deadlineMs-c.savedMs))
	packed := c.ahead << packedBits
	if c.cancelSent {
		packed |= cancelSentBit
	}
	if c.parent != nil {
		packed |= parentBit
	}
	b.value = append(codec.AppendUints(out, packed), c.parent...)
	if carried {
		*p.slotOf(index) = b.arena.clone(b.value)
	} else {
		b.set(b.keys.numbered(tagCall, p.id, index), b.value)
	}
}

// dropCall removes the record of a call that this block settles, and leaves its key what it needs.
func (b *Block) dropCall(p *pair, index uint64, c *callRecord) {
	if p.carries(index) {
		*p.slotOf(index) = nil
	} else {
		b.store.Delete(b.keys.numbered(tagCall, p.id, index))
	}
	b.numberPair(p, p.outbound)
	p.settling = true
	if dateMs, dated := txn.KeyDate(c.key); dated && txn.SettledNearDate(dateMs, b.nowMs) {
		b.forgetLater(new(idOf(p.name.From, c.key)))
	} else if index <= p.lastPlain {
		b.setKey(new(idOf(p.name.From, c.key)), p, index, c)
	}
}
