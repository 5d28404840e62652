package offer

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
)

// serveDesk keeps a desk full for a worker that takes so long for each offer, and returns the last run's length.
func serveDesk(d *desk, o *offered, each time.Duration, runs int) (length int) {
	now, callers := time.Now(), 0
	for range runs {
		for d.free() > 0 && (o == nil || o.current == nil) {
			h := &handed{pair: o}
			if o == nil {
				callers++
				h.pair = &offered{from: caller{service: strconv.Itoa(callers)}}
			}
			for i := range d.length(h.pair) {
				h.open = append(h.open, i+1)
			}
			d.hand(h, now)
		}
		length = d.runs[0].offers
		now = now.Add(time.Duration(length) * each)
		d.answer(d.runs[0], uint64(length), now)
	}
	return length
}

func TestRunsAreSentAheadOnlyAsFarAsTheWorkerSoonAnswers(t *testing.T) {
	d := &desk{concurrency: 1}
	for _, each := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 2 * time.Second} {
		serveDesk(d, nil, each, 3000)
		if waiting := time.Duration(d.ahead) * each; waiting > 2*promptAnswer || waiting+each < promptAnswer/4 {
			t.Errorf("with runs of %v, %d are sent ahead", each, d.ahead)
		}
	}
}

func TestARunIsAsLongAsTheWorkerSaysOrElseTakesAboutASecond(t *testing.T) {
	for _, test := range []struct {
		maxRun uint64
		each   time.Duration
		want   int
	}{
		{0, time.Microsecond, usualRunOffers}, {0, 100 * time.Millisecond, 10},
		{0, time.Minute, 1}, {7, time.Minute, 7},
	} {
		if got := serveDesk(&desk{concurrency: 1, maxRun: test.maxRun}, &offered{}, test.each, 10); got != test.want {
			t.Errorf("%+v: a run has %d offers", test, got)
		}
	}
}

func TestARunIsInHandOnlyOnceThoseBeforeItAreAnsweredW6(t *testing.T) {
	d, start := &desk{concurrency: 1, maxRun: 9}, time.Now()
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	first, second := &handed{pair: &offered{}, open: []uint64{1}}, &handed{pair: &offered{}, open: []uint64{1, 2, 3}}
	d.hand(first, start)
	d.hand(second, start)
	d.answer(first, 1, at(20))
	d.carried(1<<20, at(21), at(25))
	d.carried(1<<20, at(22), at(26))
	d.carried(100, at(26), at(29))
	if held := d.held(second, at(30)); held != 5*time.Second {
		t.Errorf("after 10 s, of which large votes took 5, the run has been in hand for %v", held)
	}
}

func TestAPairTakesOnePlaceHoweverManyOfItsRunsAreVoidW5(t *testing.T) {
	d, now := &desk{concurrency: 8}, time.Now()
	var pairs []*offered
	for lane := range uint8(5) {
		pairs = append(pairs, &offered{from: caller{lane: lane}})
		d.hand(&handed{pair: pairs[lane], open: []uint64{1}}, now)
	}
	before := d.free()
	for _, o := range pairs {
		d.decided(o, 1, contract.Expired, now)
		d.hand(&handed{pair: o, round: 1, open: []uint64{2}}, now)
	}
	if d.free() != before || d.isSwamped(now, false) {
		t.Errorf("%d of %d places are left, and swamped is %t", d.free(), before, d.isSwamped(now, false))
	}
}

func TestARunThatStalledComesAgainSinglyIfThatIsQuick(t *testing.T) {
	const length = 4000
	for trip, singly := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: false} {
		d, o, start := &desk{concurrency: 1, maxRun: length}, &offered{received: 2 * length}, time.Now()
		now, runs := start, uint64(0)
		hand := func() {
			h := &handed{pair: o}
			for range d.length(o) {
				o.read++
				h.open = append(h.open, o.read)
			}
			d.hand(h, now)
		}
		hand()
		d.decided(o, 1, contract.Stalled, now)
		for o.read = 1; o.read < length; runs++ {
			hand()
			now = now.Add(trip)
			d.answer(o.current, o.read, now)
		}
		if (runs == length-1) != singly || runs < leastProbes || now.Sub(start) > time.Minute || d.length(o) != length {
			t.Errorf("with trips of %v it takes %d runs and %v, and the next has %d offers",
				trip, runs, now.Sub(start), d.length(o))
		}
	}
}

func TestACallerOfOneLaneDoesNotWaitForEachLaneOfAnother(t *testing.T) {
	var r rota
	for lane := range uint8(3) {
		r.push(&offered{from: caller{"port", "wide", lane}})
	}
	urgent := &offered{from: caller{"port", "late", 7}}
	r.push(urgent)
	r.push(&offered{from: caller{"port", "narrow", 9}})
	r.advance(urgent)
	var lanes []uint8
	for o := r.pop(); o != nil; o = r.pop() {
		lanes = append(lanes, o.from.lane)
	}
	if !slices.Equal(lanes, []uint8{7, 0, 9, 1, 2}) {
		t.Errorf("the lanes come as %v", lanes)
	}
}
