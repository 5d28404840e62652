package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A Topic is a kind of call that ended in a block.
type Topic struct {
	// Incoming calls were decided here. The others were made here, and their outcomes applied.
	Incoming, RolledBack bool
	Service, Peer        string
}

// AppendTo appends the topic's encoding.
func (t Topic) AppendTo(out []byte) []byte {
	out = codec.AppendBool(codec.AppendBool(out, t.Incoming), t.RolledBack)
	return codec.AppendBytes(codec.AppendBytes(out, t.Service), t.Peer)
}

func readTopic(r *codec.Reader) Topic { return Topic{r.Bool(), r.Bool(), r.Text(), r.Text()} }

// compare orders topics by their fields in turn.
func (t Topic) compare(other Topic) int {
	rank := func(set bool) int {
		if set {
			return 1
		}
		return 0
	}
	return cmp.Or(rank(t.Incoming)-rank(other.Incoming), rank(t.RolledBack)-rank(other.RolledBack),
		strings.Compare(t.Service, other.Service), strings.Compare(t.Peer, other.Peer))
}

// Line is what the catalog says of one block.
type Line struct {
	Height uint64
	// Leaf is zero for a hole: an old block that was lost before its span was entered.
	Leaf   route.Hash
	TimeMs int64
	// Topics are in order. They share the memory of the block or the encoding that they came from.
	Topics []Topic
}

// Leaf hashes what all nodes have alike of a block. Each has an attestation, timings and sentences of its own.
func Leaf(record *ledgerv1.Block) route.Hash { return leafWith(record, event.DigestOf(record)) }

func leafWith(record *ledgerv1.Block, events route.Hash) route.Hash {
	return event.ReportOf(route.Commit(record.GetStatements()).Root(), record.GetTimeUnixMs(), events)
}

// LineOf returns a block's line.
func LineOf(record *ledgerv1.Block) Line {
	return lineWith(record, event.DigestOf(record), TopicsOf(record))
}

func lineWith(record *ledgerv1.Block, events route.Hash, topics []Topic) Line {
	return Line{record.GetHeight(), leafWith(record, events), record.GetTimeUnixMs(), topics}
}

// TopicsOf returns those of a block, in order.
func TopicsOf(record *ledgerv1.Block) []Topic {
	found := map[Topic]bool{}
	var last Topic
	note := func(t Topic) {
		if t != last {
			last, found[t] = t, true
		}
	}
	for end := range event.OutcomeEnds(record.GetOutcomes()) {
		note(Topic{false, end.Reason != contract.Executed, end.Pair.From, end.Peer})
	}
	for end := range event.VerdictEnds(record.GetVerdicts()) {
		note(Topic{true, end.Reason != contract.Executed, end.Pair.To, end.Peer})
	}
	return slices.SortedFunc(maps.Keys(found), Topic.compare)
}

// IsHole reports whether the line proves no block.
func (l Line) IsHole() bool { return l.Leaf == route.Hash{} }

func (l Line) encode() []byte {
	out := append(codec.AppendUints(nil, l.Height, uint64(l.TimeMs)), l.Leaf[:]...)
	for _, t := range l.Topics {
		out = t.AppendTo(out)
	}
	return out
}

func decodeLine(encoded []byte) (_ Line, ok bool) {
	r := codec.NewReader(encoded)
	l := Line{Height: r.Uint(), TimeMs: int64(r.Uint()), Leaf: r.Hash()}
	for r.Len() > 0 {
		l.Topics = append(l.Topics, readTopic(&r))
	}
	return l, r.Done() == nil
}
