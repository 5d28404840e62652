package catalog

import (
	"maps"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
)

// Summary has the times and topics of a span, or of its first blocks. The zero value has no block.
type Summary struct {
	TimesMs []int64
	// Blocks has a bit for each block in which a topic occurs, the lowest for the first.
	Blocks map[Topic]*uint64
}

// Add takes the span's next block.
func (s *Summary) Add(timeMs int64, topics []Topic) {
	if s.Blocks == nil {
		s.Blocks = map[Topic]*uint64{}
	}
	bit := uint64(1) << len(s.TimesMs)
	for _, t := range topics {
		if blocks := s.Blocks[t]; blocks != nil {
			*blocks |= bit
			continue
		}
		// The names share a block's memory, which they must not keep.
		s.Blocks[Topic{t.Incoming, t.RolledBack, strings.Clone(t.Service), strings.Clone(t.Peer)}] = new(bit)
	}
	s.TimesMs = append(s.TimesMs, timeMs)
}

func (s *Summary) topics() []Topic { return slices.SortedFunc(maps.Keys(s.Blocks), Topic.compare) }

// AppendTo appends the encoding of a whole span's summary.
func (s *Summary) AppendTo(out []byte) []byte {
	out = AppendTimes(out, s.TimesMs)
	for _, t := range s.topics() {
		out = codec.AppendUints(t.AppendTo(out), *s.Blocks[t])
	}
	return out
}

// DecodeSummary returns one that shares the memory of encoded. It has a time for each block, even after an error.
func DecodeSummary(encoded []byte) (Summary, error) {
	r := codec.NewReader(encoded)
	s := Summary{ReadTimes(&r), map[Topic]*uint64{}}
	for r.Len() > 0 {
		t := readTopic(&r)
		s.Blocks[t] = new(r.Uint())
	}
	return s, r.Done()
}

// AppendTimes writes each time as its distance from the one before, since block time seldom falls.
func AppendTimes(out []byte, timesMs []int64) []byte {
	before := int64(0)
	for _, timeMs := range timesMs {
		out, before = codec.AppendUints(out, uint64(timeMs-before)), timeMs
	}
	return out
}

// ReadTimes reverses AppendTimes, for a whole span.
func ReadTimes(r *codec.Reader) []int64 {
	timesMs, before := make([]int64, SpanBlocks), int64(0)
	for i := range timesMs {
		before += int64(r.Uint())
		timesMs[i] = before
	}
	return timesMs
}
