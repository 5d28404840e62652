package event

import (
	"crypto/sha256"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// AppendParent encodes the call whose handler made another. An incoming one was made by the peer.
func AppendParent(out []byte, parent Place, incoming bool) []byte {
	return parent.Append(codec.AppendBool(out, incoming))
}

// ParentOf decodes what AppendParent wrote on a ledger. It returns nil for anything else.
func ParentOf(ledger string, encoded []byte) *ferryv1.Parent {
	if len(encoded) == 0 {
		return nil
	}
	r := codec.NewReader(encoded)
	incoming, parent := r.Bool(), ReadPlace(&r)
	if r.Done() != nil {
		return nil
	}
	from, to := ledger, parent.Peer
	if incoming {
		from, to = to, from
	}
	pair := &ferryv1.Pair{
		From: from + "/" + parent.Pair.From, To: to + "/" + parent.Pair.To, Lane: uint32(parent.Pair.Lane),
	}
	return &ferryv1.Parent{Pair: pair, Index: parent.Index}
}

// ConcealParents returns a block's outcomes from a position on as its tree has them, with a salted hash in place
// of each parent. A parent may name a third ledger, which the reader of a proof need not learn of (R18).
// See journal/parents-and-verdicts.md.
func ConcealParents(outcomes []byte, seed *route.Seed, position uint64) ([]byte, error) {
	concealed := make([]byte, 0, len(outcomes))
	for outcome, err := range Outcomes(outcomes) {
		if err != nil {
			return nil, err
		}
		if outcome.Parent != nil {
			hash := sha256.Sum256(seed.SaltParent(outcome.Parent, position))
			outcome.Parent = hash[:]
		}
		concealed, position = outcome.AppendTo(concealed), position+1
	}
	return concealed, nil
}
