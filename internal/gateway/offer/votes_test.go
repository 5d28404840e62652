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
		cast, _ := castOf(&ferryv1.Vote{Refuse: true, Result: reason}, limit.PayloadBytes)
		kept := cast.Result
		if len(kept) == 0 || !bytes.HasPrefix(reason, kept) || utf8.Valid(kept) != utf8.Valid(reason) {
			t.Errorf("repeats of %q became %q", part, kept)
		}
	}
}

func TestAWorkerThatReadsTermsVotesOnThem(t *testing.T) {
	for reads, want := range map[bool]txn.Answer{false: txn.Prepares, true: txn.PreparesOnTerms} {
		if cast, _ := castOf(&ferryv1.Vote{Prepare: true, ReadsTerms: reads}, 0); cast.Answer != want {
			t.Errorf("with ReadsTerms %v the answer is %d, want %d", reads, cast.Answer, want)
		}
	}
}
