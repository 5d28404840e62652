package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
)

// SpanBlocks is how many blocks are indexed and archived together. One word has a bit for each.
const SpanBlocks = 64

// Span n holds the blocks from firstOf(n) on.
func firstOf(span uint64) uint64  { return span*SpanBlocks + 1 }
func lastOf(span uint64) uint64   { return (span + 1) * SpanBlocks }
func spanOf(height uint64) uint64 { return (height - 1) / SpanBlocks }

// A topic is a kind of call that ended in a block. As a question, an empty name stands for any, and
// rolledBack, if false, for either verdict.
type topic struct {
	// incoming calls were decided here. The others were made here, and their outcomes applied.
	incoming, rolledBack bool
	service, peer        string
}

func (t topic) appendTo(out []byte) []byte {
	out = codec.AppendBool(codec.AppendBool(out, t.incoming), t.rolledBack)
	return codec.AppendBytes(codec.AppendBytes(out, t.service), t.peer)
}

// questions lists the questions that the topic answers.
func (t topic) questions() (questions []topic) {
	for _, rolledBack := range slices.Compact([]bool{false, t.rolledBack}) {
		for _, service := range []string{"", t.service} {
			questions = append(questions, topic{t.incoming, rolledBack, service, ""},
				topic{t.incoming, rolledBack, service, t.peer})
		}
	}
	return questions
}

// summary is what the index knows of a span, or of its first blocks.
type summary struct {
	timesMs []int64
	// blocks has a bit for each block in which a topic occurs, the lowest for the first.
	blocks map[topic]*uint64
}

func newSummary() *summary { return &summary{blocks: map[topic]*uint64{}} }

// add takes the span's next block.
func (s *summary) add(block *ledgerv1.Block) error {
	bit := uint64(1) << len(s.timesMs)
	var last topic
	note := func(t topic) {
		if t == last {
			return
		}
		last = t
		if blocks := s.blocks[t]; blocks != nil {
			*blocks |= bit
			return
		}
		// The names share the block's memory, which they must not keep.
		s.blocks[topic{t.incoming, t.rolledBack, strings.Clone(t.service), strings.Clone(t.peer)}] = new(bit)
	}
	for outcome, err := range event.Outcomes(block.GetOutcomes()) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", block.GetHeight(), err)
		}
		note(topic{false, outcome.Reason != contract.Executed, outcome.Pair.From, outcome.Peer})
	}
	for verdict, err := range event.Verdicts(block.GetVerdicts()) {
		if err != nil {
			return fmt.Errorf("verdicts of block %d: %w", block.GetHeight(), err)
		}
		note(topic{true, verdict.Reason != contract.Executed, verdict.Pair.To, verdict.Peer})
	}
	s.timesMs = append(s.timesMs, block.GetTimeUnixMs())
	return nil
}

// answers gives the blocks that answer each question.
func (s *summary) answers() map[topic]uint64 {
	answers := map[topic]uint64{}
	for t, blocks := range s.blocks {
		for _, question := range t.questions() {
			answers[question] |= *blocks
		}
	}
	return answers
}

// encode gives the same bytes on every node, for a whole span.
func (s *summary) encode() []byte {
	encoded := map[string]uint64{}
	for t, blocks := range s.blocks {
		encoded[string(t.appendTo(nil))] = *blocks
	}
	out := appendTimes(nil, s.timesMs)
	for _, t := range slices.Sorted(maps.Keys(encoded)) {
		out = codec.AppendUints(append(out, t...), encoded[t])
	}
	return out
}

func decodeSummary(encoded []byte) (*summary, error) {
	r, s := codec.NewReader(encoded), newSummary()
	for s.timesMs = readTimes(&r); r.Len() > 0; {
		t := topic{r.Bool(), r.Bool(), r.Text(), r.Text()}
		s.blocks[t] = new(r.Uint())
	}
	return s, r.Done()
}

// appendTimes writes each time as its distance from the one before, since block time never falls.
func appendTimes(out []byte, timesMs []int64) []byte {
	before := int64(0)
	for _, timeMs := range timesMs {
		out, before = codec.AppendUints(out, uint64(timeMs-before)), timeMs
	}
	return out
}

func readTimes(r *codec.Reader) []int64 {
	timesMs, before := make([]int64, SpanBlocks), int64(0)
	for i := range timesMs {
		before += int64(r.Uint())
		timesMs[i] = before
	}
	return timesMs
}
