package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// callRecord is the source's record of an open call. The payload is only on the route.
type callRecord struct {
	key                   string
	digest                route.Hash
	size, savedHeight     uint64
	savedMs, deadlineMs   int64
	cancelSent, long, leg bool
	// placed says that a long call was given a place, as none was under rules 5.
	placed bool
	// attached says that it has documents.
	attached bool
	// ahead counts the pair's calls that had no receipt when this one was saved.
	ahead uint64
	// parent is as in event.Outcome, or else has a token: see splitOrigin.
	parent []byte
	// position is its place in its run, and followed means that it is not the last there.
	position uint8
	followed bool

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

// These are added to the size of a long call, of one that is a leg, of one that is placed, and of one
// that has documents.
const (
	longBit     = 4 * limit.PayloadBytes
	legBit      = 2 * longBit
	placedBit   = 2 * legBit
	attachedBit = 2 * placedBit
)

// storedCall is for decodeCall. It is nil for a call that is done, unless that settled under rules version 1.
func (s *state) storedCall(p *pair, index uint64) []byte {
	if p.carries(index) {
		return *p.slotOf(index)
	} else if index > p.done {
		return s.runFrom(p, index)
	}
	stored := s.reader.Get(s.keys.numbered(tagCall, p.id, index))
	if stored != nil && stored[0] == runMark {
		return nil
	}
	return stored
}

// storedCall also finds the calls that this block has saved.
func (b *Block) storedCall(p *pair, index uint64) []byte {
	if index >= p.runs.savingFirst {
		b.saveRun(p)
	}
	return b.state.storedCall(p, index)
}

func decodeCall(stored []byte) callRecord {
	position, record, rest := cutEntry(stored)
	r := codec.NewReader(record)
	c := callRecord{key: r.Text(), digest: r.Hash(), size: r.Uint(), savedHeight: r.Uint(), savedMs: r.Int()}
	c.deadlineMs, c.position, c.followed = c.savedMs+r.Int(), position, len(rest) > 0
	c.long, c.leg, c.placed = c.size&longBit != 0, c.size&legBit != 0, c.size&placedBit != 0
	c.attached = c.size&attachedBit != 0
	c.size &^= longBit | legBit | placedBit | attachedBit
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

// Most pairs have a call or two open at a time. The pair's record, which is written anyway, carries
// the records of those that were among its first few when they were saved. That spares each a write and a deletion.

func (p *pair) slotOf(index uint64) *[]byte { return &p.carried[index%pairSlots] }

func (p *pair) hasSlotFor(index uint64) bool { return index > p.done && index <= p.done+pairSlots }

func (p *pair) carries(index uint64) bool { return p.hasSlotFor(index) && *p.slotOf(index) != nil }

func (c *callRecord) append(out []byte) []byte {
	out = append(codec.AppendBytes(out, c.key), c.digest[:]...)
	size := c.size
	if c.long {
		size |= longBit
	}
	if c.leg {
		size |= legBit
	}
	if c.placed {
		size |= placedBit
	}
	if c.attached {
		size |= attachedBit
	}
	out = codec.AppendUints(out, size, c.savedHeight, uint64(c.savedMs), uint64(c.deadlineMs-c.savedMs))
	packed := c.ahead << packedBits
	if c.cancelSent {
		packed |= cancelSentBit
	}
	if c.parent != nil {
		packed |= parentBit
	}
	return append(codec.AppendUints(out, packed), c.parent...)
}

// addCall writes a new call's record. The caller touches the pair.
func (b *Block) addCall(p *pair, index uint64, c *callRecord) {
	b.value = c.append(b.value[:0])
	if p.hasSlotFor(index) {
		*p.slotOf(index) = b.arena.clone(b.value)
	} else {
		b.addToRun(p, index, b.value)
	}
}

// replaceCall writes a record that the block has read and changed. The caller touches the pair.
func (b *Block) replaceCall(p *pair, index uint64, c *callRecord) {
	b.value = c.append(b.value[:0])
	if p.carries(index) {
		*p.slotOf(index) = b.arena.clone(b.value)
	} else {
		b.replaceInRun(p, index, b.value)
	}
}

// dropCall removes the record of a call that this block settles or passes over.
func (b *Block) dropCall(p *pair, index uint64, c *callRecord) {
	if p.carries(index) {
		*p.slotOf(index) = nil
	} else {
		b.dropFromRun(p, index, c)
	}
	b.numberPair(p, p.outbound)
	p.settling = true
}

// releaseKey leaves the key of a call that has settled what it needs.
func (b *Block) releaseKey(p *pair, index uint64, c *callRecord) {
	if dateMs, dated := txn.KeyDate(c.key); dated && txn.SettledNearDate(dateMs, b.nowMs) {
		b.forgetLater(new(idOf(p.name.From, c.key)))
	} else if index <= p.lastPlain {
		b.setKey(new(idOf(p.name.From, c.key)), p.number, index, c, txn.AfterDigest{})
	}
}
