package event

import (
	"bytes"
	"iter"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// An End says that some of a pair's calls ended for one reason.
type End struct {
	Peer   string
	Pair   route.Pair
	Reason contract.Reason
}

// OutcomeEnds gives one End for each run of like outcomes in a section. It reads only the start of each record, which
// is several times quicker than Outcomes, and stops at one that is malformed there.
func OutcomeEnds(section []byte) iter.Seq[End] { return ends(section, false) }

// VerdictEnds is OutcomeEnds for verdicts.
func VerdictEnds(section []byte) iter.Seq[End] { return ends(section, true) }

func ends(section []byte, verdicts bool) iter.Seq[End] {
	return func(yield func(End) bool) {
		var end End
		var names []byte // The peer and the pair of end are encoded so.
		for outer := codec.NewReader(section); outer.Len() > 0; {
			record := outer.Bytes()
			r, samePair := codec.NewReader(record), names != nil && bytes.HasPrefix(record, names)
			if samePair {
				r.Take(uint64(len(names)))
			} else {
				end.Peer, end.Pair = r.Text(), route.ReadPair(&r)
				names = record[:len(record)-r.Len()]
			}
			reason := skipToReason(&r, verdicts)
			if r.Err() != nil {
				return
			}
			if samePair && reason == end.Reason {
				continue
			}
			if end.Reason = reason; !yield(end) {
				return
			}
		}
	}
}

// skipToReason starts at a record's index.
func skipToReason(r *codec.Reader, verdict bool) contract.Reason {
	if r.Uint(); verdict {
		return contract.Reason(r.Byte() &^ (wasPendingBit | legBit))
	}
	_, _, _ = r.Bytes(), r.Take(uint64(len(route.Hash{}))), r.Uint() // the key, the digest and the saved height
	return contract.Reason(r.Byte())
}
