package event

import (
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// mostSentenceBytes is well over what the broker says in a refusal or a notice.
	mostSentenceBytes = 1 << 10
	// mostTimingBytes is how much larger than the rest of its block a timing may be.
	mostTimingBytes = 8 << 10
)

// Bound cuts down what no hash proves of a record from another node, which could otherwise have any size. It leaves a
// sound record as it is, and changes no digest.
func Bound(untrusted *ledgerv1.Block) {
	untrusted.ProtoReflect().SetUnknown(nil)
	untrusted.Results = clipped(untrusted.Results, Results, func(batch *BatchResult) (cut bool) {
		for i := range batch.Results {
			result := &batch.Results[i]
			cut = result.Code != Declined && clip(&result.Detail) || cut
		}
		return cut
	}, (*BatchResult).AppendTo)
	untrusted.Notices = clipped(untrusted.Notices, Notices, func(n *Notice) bool { return clip(&n.Text) },
		(*Notice).AppendTo)
	// A timing has a few bytes for some of the block's calls and peers.
	if size := proto.Size(untrusted.GetTiming()); size > mostTimingBytes+proto.Size(untrusted)-size {
		untrusted.Timing = nil
	}
}

func clip(sentence *string) (cut bool) {
	if cut = len(*sentence) > mostSentenceBytes; cut {
		*sentence = strings.ToValidUTF8((*sentence)[:mostSentenceBytes], "")
	}
	return cut
}

// clipped returns a section after shorten has seen each record. One that does not decode is proved whole.
func clipped[T any](
	section []byte, decode func([]byte) iter.Seq2[T, error], shorten func(*T) bool, encode func(*T, []byte) []byte,
) (short []byte) {
	cut := false
	for record, err := range decode(section) {
		if cut = shorten(&record) || cut; err != nil {
			return section
		}
	}
	if !cut {
		return section
	}
	for record, err := range decode(section) {
		if shorten(&record); err != nil {
			return section
		}
		short = encode(&record, short)
	}
	return short
}
