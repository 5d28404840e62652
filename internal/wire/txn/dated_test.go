package txn_test

import (
	"testing"

	"tidewater.example/ferry/internal/wire/txn"
)

// R7
func TestADateIsOneToTwelveDigitsBeforeADot(t *testing.T) {
	for key, want := range map[string]int64{
		"~t0.": 0, "~t007.a.b": 7000, "~t1893456000.x": 1893456000000, "~t999999999999.x": 999999999999000,
	} {
		if got, dated := txn.KeyDate(key); !dated || got != want {
			t.Errorf("%s has the date %d (%v), want %d", key, got, dated, want)
		}
	}
	for _, key := range []string{"", "~t", "~t.x", "~t1", "t1.x", "~1.x", "~t+1.x", "~t1_0.x", "~t0000000000001.x"} {
		if _, dated := txn.KeyDate(key); dated {
			t.Errorf("%q has a date", key)
		}
	}
}
