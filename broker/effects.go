package broker

import (
	"hash/crc32"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
)

// Effects has a checksum, for each service, of all that its handlers did in one block. It is no part of the block's
// result. Validators whose results differ compare theirs to find the service that is to blame.
type Effects map[string]uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// gatheredEffectBytes are summed at once. A checksum of a few bytes costs several times what copying them does.
const gatheredEffectBytes = 4 << 10

// unsummed is what one service's latest runs have done, on its way into the Effects.
type unsummed struct {
	service string
	bytes   []byte
}

// gatherEffects makes way for those of a service, and reports whether they are wanted.
func (b *Block) gatherEffects(service string) bool {
	if u := &b.unsummed; service != u.service || len(u.bytes) >= gatheredEffectBytes {
		b.sumEffects(nil)
		u.service = service
	}
	return b.env.Effects != nil
}

func (b *Block) addEffect(effect []byte) {
	if len(effect) >= gatheredEffectBytes {
		b.sumEffects(effect)
	} else {
		b.unsummed.bytes = append(b.unsummed.bytes, effect...)
	}
}

// sumEffects brings the Effects up to date, with one more that follows all that were gathered.
func (b *Block) sumEffects(last []byte) {
	if u := &b.unsummed; len(u.bytes)+len(last) > 0 {
		b.trace(u.service, u.bytes, last)
		sum := crc32.Update(b.env.Effects[u.service], castagnoli, u.bytes)
		b.env.Effects[u.service], u.bytes = crc32.Update(sum, castagnoli, last), u.bytes[:0]
	}
}

func (b *Block) finishEffects() {
	b.gatherEffects("")
	b.closeAccount()
}

// noteEffects follows a run's commit, which sorts its writes, or its discard.
func (h *handlerContext) noteEffects(failed *failure) {
	b := h.block
	if !b.gatherEffects(h.service) {
		return
	}
	u := &b.unsummed
	if u.bytes = codec.AppendBool(u.bytes, failed != nil); failed != nil {
		u.bytes = append(u.bytes, failed.text...)
		return
	}
	for _, w := range h.writes {
		u.bytes = append(u.bytes, w.key...)
		b.addEffect(w.value)
	}
	for i := range h.sends {
		s := &h.sends[i]
		u.bytes = codec.AppendUints(append(u.bytes, s.digest[:]...), uint64(s.message.DeadlineMs))
		u.note(s.message.Long)
	}
	for _, e := range h.endings {
		u.bytes = codec.AppendUints(append(u.bytes, e.pair.id...), e.index, uint64(e.reason))
		u.noteDocuments(e.attachments)
		b.addEffect(e.result)
	}
	u.note(h.defers)
	u.noteDocuments(h.attachments)
	for _, t := range h.timers {
		u.bytes = codec.AppendUints(u.bytes, uint64(t.dueMs))
		b.addEffect(t.payload)
	}
	b.addEffect(b.events.Logs[h.logsFrom:])
}

func (u *unsummed) note(rare bool) {
	if rare {
		u.bytes = append(u.bytes, 1)
	}
}

func (u *unsummed) noteDocuments(refs document.Refs) {
	if len(refs) > 0 {
		u.bytes = refs.Append(u.bytes)
	}
}

// noteResult adds what an Execute has returned.
func (h *handlerContext) noteResult(result []byte) {
	if h.block.gatherEffects(h.service) {
		h.block.addEffect(result)
	}
}
