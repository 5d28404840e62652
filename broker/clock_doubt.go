package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
)

// Block time follows the clock, which may be wrong, and what a span's end destroys cannot be put back. So such spans
// leave out the block time that nobody saw pass (R24). See journal/lived-time.md.

// Doubt is the part of a block's time, since the block before, that the engine did not measure.
type Doubt struct {
	// Leapt is by how much the clock was set forward. Unseen lies before the engine's start, so it may have passed.
	Leapt, Unseen time.Duration
}

// doubted adds up the doubts of all blocks.
type doubted struct {
	leaptMs, unseenMs int64
	// leadMs converts a time by which rules 7 kept documents, which was the clock's, to lived time.
	leadMs int64
}

func (s *state) doubted() *doubted {
	if s.doubts == nil {
		if s.doubts = new(doubted); s.settings.isGuarded() {
			r := codec.NewReader(s.reader.Get(doubtKey))
			*s.doubts = doubted{r.Int(), r.Int(), r.Int()}
		}
	}
	return s.doubts
}

// noteDoubt takes the rules of the block before.
func (b *Block) noteDoubt(lastRules uint32) {
	if !b.settings.isGuarded() {
		return
	}
	doubt, leadMs := b.env.Doubt, int64(0)
	if lastRules < registry.GuardedRules {
		leadMs = b.nowMs - b.clockMs
	}
	if doubt == (Doubt{}) && leadMs == 0 {
		return
	}
	b.noteGap(doubt)
	d := b.doubted()
	*d = doubted{d.leaptMs + doubt.Leapt.Milliseconds(), d.unseenMs + doubt.Unseen.Milliseconds(), d.leadMs + leadMs}
	b.set(doubtKey, codec.AppendUints(b.value[:0], uint64(d.leaptMs), uint64(d.unseenMs), uint64(d.leadMs)))
}

// lived converts a block time to the time by which documents and keys are kept. That never runs faster than real time.
func (b *Block) lived(blockMs int64) int64 {
	d := b.doubted()
	return blockMs - d.leaptMs - d.unseenMs
}

func (b *Block) livedMs() int64 { return b.lived(b.nowMs) }
