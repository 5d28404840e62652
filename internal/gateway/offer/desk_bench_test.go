package offer

import (
	"fmt"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func BenchmarkFindingARunOnAFullDesk(b *testing.B) {
	d := &desk{concurrency: maxConcurrency}
	ballots := make([]*ferryv1.Ballot, maxConcurrency)
	for i := range ballots {
		pair := &ferryv1.Pair{From: fmt.Sprint("port/till", i/64), Lane: uint32(i % 64)}
		ballots[i] = &ferryv1.Ballot{Pair: pair, Votes: []*ferryv1.Vote{{Index: 1}}}
		d.hand(&handed{pair: &offered{from: callerOf(pair)}, open: []uint64{1}}, time.Now())
	}
	for i := 0; b.Loop(); i++ {
		if h, _ := d.find(ballots[i%len(ballots)]); h != d.runs[i%len(ballots)] {
			b.Fatalf("it found %v", h)
		}
	}
}
