package offer

import (
	"bytes"
	"testing"
	"unicode/utf8"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAnOversizedRefusalKeepsItsStartUnaltered(t *testing.T) {
	for _, part := range []string{"M\xfchle", "€"} {
		reason := bytes.Repeat([]byte(part), limit.PayloadBytes)
		cast, _ := castOf(&ferryv1.Vote{Refuse: true, Result: reason}, limit.PayloadBytes, txn.DealTermsRules)
		kept := cast.Result
		if len(kept) == 0 || !bytes.HasPrefix(reason, kept) || utf8.Valid(kept) != utf8.Valid(reason) {
			t.Errorf("repeats of %q became %q", part, kept)
		}
	}
}

func TestAWorkerThatReadsTermsCanVoteUnderEarlierRules(t *testing.T) {
	for rules, want := range map[uint32]txn.Answer{6: txn.Prepares, 7: txn.PreparesOnTerms} {
		if cast, _ := castOf(&ferryv1.Vote{Prepare: true, ReadsTerms: true}, 0, rules); cast.Answer != want {
			t.Errorf("under rules %d the answer is %d, want %d", rules, cast.Answer, want)
		}
	}
}
