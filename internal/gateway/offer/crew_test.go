package offer

import (
	"slices"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// A gateway that is short of CPU is late with all of its copies' votes, and moving their pairs only adds work.
func TestBlocksTakeOutOnlyACopyThatThisGatewayDoesNotWatchW5(t *testing.T) {
	const other = 7
	s, _ := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, Shared: true}, 1)
	s.crew = &crew{name: 1, lots: slices.Repeat([]uint64{other << 32}, txn.Lots), heard: map[uint32]uint64{}}
	neighbour := &stream{service: s.service}
	defer s.offering.add(neighbour)()
	neighbour.watched.Store(other)
	if ops := s.callRoll(100); len(ops) > 0 {
		t.Errorf("while the gateway hears from the copy, it submits %v", ops)
	}
	neighbour.watched.Store(0)
	if ops := s.callRoll(200); len(ops) != 1 || ops[0].Kind != txn.Leave {
		t.Errorf("once it no longer does, it submits %v", ops)
	}
}

func TestOnlyAQuickPairThatIsAnsweredInPartsGetsLongRuns(t *testing.T) {
	for _, c := range []struct {
		inParts bool
		each    time.Duration
		want    uint64
	}{
		{true, time.Microsecond, quickRunOffers},
		{true, time.Millisecond, usualRunOffers},
		{false, time.Microsecond, usualRunOffers},
	} {
		d, o, now := &desk{concurrency: 1, inParts: c.inParts}, &offered{}, time.Now()
		for range 20 {
			h := &handed{pair: o, open: make([]uint64, d.length(o))}
			d.hand(h, now)
			d.answer(h, 0, now.Add(time.Duration(h.offers)*c.each))
		}
		if got := d.length(o); got != c.want {
			t.Errorf("%+v: runs grow to %d", c, got)
		}
	}
}
