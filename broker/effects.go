package broker

import (
	"hash/crc32"

	"tidewater.example/ferry/internal/wire/codec"
)

// Effects has a checksum, for each service, of all that its handlers did in one block. It is no part of the block's
// result. Validators whose results differ compare theirs to find the service that is to blame.
type Effects map[string]uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// noteEffects follows a run's commit, which sorts its writes, or its discard.
func (h *handlerContext) noteEffects(failed *failure) {
	b := h.block
	if b.env.Effects == nil {
		return
	}
	sum, small := b.env.Effects[h.service], b.value[:0]
	if failed != nil {
		b.env.Effects[h.service] = crc32.Update(sum, castagnoli, append(small, failed.text...))
		return
	}
	for _, w := range h.writes {
		sum, small = crc32.Update(sum, castagnoli, w.value), append(small, w.key...)
	}
	for i := range h.sends {
		s := &h.sends[i]
		small = codec.AppendUints(append(small, s.digest[:]...), uint64(s.message.DeadlineMs))
	}
	for _, e := range h.endings {
		sum, small = crc32.Update(sum, castagnoli, e.result), codec.AppendUints(small, e.index, uint64(e.reason))
	}
	for _, t := range h.timers {
		sum, small = crc32.Update(sum, castagnoli, t.payload), codec.AppendUints(small, uint64(t.dueMs))
	}
	sum = crc32.Update(sum, castagnoli, b.events.Logs[h.logsFrom:])
	b.env.Effects[h.service], b.value = crc32.Update(sum, castagnoli, small), small
}

// noteResult adds what an Execute has returned.
func (h *handlerContext) noteResult(result []byte) {
	if effects := h.block.env.Effects; effects != nil {
		effects[h.service] = crc32.Update(effects[h.service], castagnoli, result)
	}
}
