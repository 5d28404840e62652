package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/route"
)

// callRecord is the source's record of a call. The payload is only on the route.
type callRecord struct {
	key                 string
	digest              route.Hash
	size, savedHeight   uint64
	savedMs, deadlineMs int64
	cancelSent          bool

	// The rest is set when the outcome is applied.
	settledHeight uint64
	settledMs     int64
	reason        contract.Reason
	waived        bool
	result        []byte
}

// call returns the record of an index from 1 to outbound.
func (s *state) call(p *pair, index uint64) callRecord {
	r := codec.NewReader(s.reader.Get(s.keys.numbered(tagCall, p.id, index)))
	c := callRecord{key: r.Text(), digest: r.Hash(), size: r.Uint(), savedHeight: r.Uint(), savedMs: r.Int()}
	c.deadlineMs, c.cancelSent = c.savedMs+r.Int(), r.Bool()
	if r.Len() > 0 {
		c.settledHeight, c.settledMs = c.savedHeight+r.Uint(), c.savedMs+r.Int()
		c.reason, c.waived, c.result = contract.Reason(r.Byte()), r.Bool(), r.Rest()
	}
	mustDecode("call", r.Done())
	return c
}

func (b *Block) setCall(p *pair, index uint64, c *callRecord) {
	out := append(codec.AppendBytes(b.value[:0], c.key), c.digest[:]...)
	out = codec.AppendUints(out, c.size, c.savedHeight, uint64(c.savedMs), uint64(c.deadlineMs-c.savedMs))
	out = codec.AppendBool(out, c.cancelSent)
	if c.settledHeight > 0 {
		out = codec.AppendUints(out, c.settledHeight-c.savedHeight, uint64(max(0, c.settledMs-c.savedMs)))
		out = append(codec.AppendBool(append(out, byte(c.reason)), c.waived), c.result...)
	}
	b.set(b.keys.numbered(tagCall, p.id, index), out)
}

// barredKey is the record of a withdrawn key. No place is this short.
var barredKey = []byte{0}

// keyed is what a key stands for: a call, or else nothing yet or nothing ever (R7).
type keyed struct {
	pair   *pair
	index  uint64
	barred bool
}

func (s *state) keyed(service, key string) keyed {
	stored := s.reader.Get(s.keys.named(tagKey, service, key))
	if len(stored) <= len(barredKey) {
		return keyed{barred: stored != nil}
	}
	r := codec.NewReader(stored)
	place := event.ReadPlace(&r)
	mustDecode("key", r.Done())
	return keyed{pair: s.pair(s.routesWith(place.Peer), true, place.Pair), index: place.Index}
}
