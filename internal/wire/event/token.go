package event

import (
	"iter"
	"sort"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
)

// A block's outcomes have their tokens' names in one notice, and so in no proof (G2). It lists each position at which
// the name changes, and the name from there on. That list stands in the place of the notice's peer, which is all that
// a gateway of 0.4.0 puts in its digest. See journal/approvals.md.

// TokenList is that list in the making.
type TokenList struct {
	encoded []byte
	last    string
}

// Add takes each outcome in turn. The name is empty for a call that came under no token.
func (l *TokenList) Add(position uint64, name string) {
	if name != l.last {
		l.encoded = codec.AppendBytes(codec.AppendUints(l.encoded, position), name)
		l.last = codec.Text(l.encoded[len(l.encoded)-len(name):])
	}
}

// AppendTo adds the notice to its section, unless no outcome has a token.
func (l *TokenList) AppendTo(notices []byte) []byte {
	if l.encoded == nil {
		return notices
	}
	return (&Notice{Kind: TokensUsed, Peer: codec.Text(l.encoded)}).AppendTo(notices)
}

// Tokens is a block's list, decoded. It keeps nothing of the block.
type Tokens []tokenRun

type tokenRun struct {
	first uint64
	name  string
}

// TokensIn finds the list among a block's notices.
func TokensIn(notices []byte) (tokens Tokens) {
	for notice, err := range Notices(notices) {
		if err == nil && notice.Kind == TokensUsed {
			for r := codec.NewReader([]byte(notice.Peer)); r.Len() > 0; {
				tokens = append(tokens, tokenRun{r.Uint(), r.Text()})
			}
		}
	}
	return tokens
}

// At names the token of the outcome at a position, if it has one.
func (t Tokens) At(position uint64) string {
	if after := sort.Search(len(t), func(i int) bool { return t[i].first > position }); after > 0 {
		return t[after-1].name
	}
	return ""
}

// OutcomesIn is Outcomes with each one's Token, for a block that has its notices.
func OutcomesIn(block *ledgerv1.Block) iter.Seq2[Outcome, error] {
	return TokensIn(block.GetNotices()).Outcomes(block.GetOutcomes())
}

// Outcomes decodes the section that these tokens belong to.
func (t Tokens) Outcomes(section []byte) iter.Seq2[Outcome, error] {
	return func(yield func(Outcome, error) bool) {
		position := uint64(0)
		for outcome, err := range Outcomes(section) {
			if outcome.Token, position = t.At(position), position+1; !yield(outcome, err) {
				return
			}
		}
	}
}
