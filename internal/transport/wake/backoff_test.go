package wake

import (
	"testing"
	"time"
)

func TestPausesDoubleToTheirLimitAndBeginAgainAfterAReset(t *testing.T) {
	retry := Backoff{First: time.Second, Most: 5 * time.Second}
	firsts := map[time.Duration]bool{}
	for range 100 {
		for _, seconds := range []time.Duration{1, 2, 4, 5, 5} {
			got, most := retry.Next(), seconds*time.Second
			if got < most/2 || got > most {
				t.Fatalf("a pause of at most %v is %v", most, got)
			}
			if seconds == 1 {
				firsts[got] = true
			}
		}
		retry.Reset()
	}
	if len(firsts) < 50 {
		t.Errorf("only %d first pauses of 100 differ", len(firsts))
	}
}
