package offer

import (
	"bytes"
	"testing"
	"unicode/utf8"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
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
