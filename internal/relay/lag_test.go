package relay

import (
	"testing"
	"time"
)

func TestR16SiblingsThatLagBehindLargeDeliveriesShowNoLie(t *testing.T) {
	for name, test := range map[string]struct {
		bulkyUntil time.Duration
		// risesEvery is how many seconds the other nodes take over a segment.
		risesEvery, blamedAt int
	}{
		"they keep getting them":   {time.Hour, 3, 0},
		"they get none":            {time.Hour, 100, 6},
		"the deliveries are small": {0, 3, 1},
	} {
		route, blamedAt := &track{ends: ends{source: &link{name: "a"}}}, 0
		said := account{told: told{cursor: 50, bulkyUntil: test.bulkyUntil}}
		for second := 1; second < 30 && blamedAt == 0; second++ {
			others := survey{"a": {cursor: uint64(second / test.risesEvery), open: true}}
			// The node in use cannot excuse itself by its own word.
			p := panel{[]survey{{"a": {cursor: uint64(50 + second)}}, others, others, others}, 2}
			lags := route.mayLag(p, said.told, time.Duration(second)*time.Second)
			if p.ofDestination("a", said, said, lags).words != "" {
				blamedAt = second
			}
		}
		if blamedAt != test.blamedAt {
			t.Errorf("%s: blamed at second %d, want %d", name, blamedAt, test.blamedAt)
		}
	}
}
