package room

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms, megabyte = time.Millisecond, 1e6

// machines are what a ledger's turns really take.
type machines struct{ fixed, perMB time.Duration }

// best is the turn that the rule aims at, and the megabytes a second that it carries.
func (m machines) best(interval time.Duration) (turn time.Duration, rate float64) {
	turn = max(interval+interval/4, leastTurn, turnTimes*m.fixed)
	return turn, float64(turn-m.fixed) / float64(m.perMB) / turn.Seconds()
}

type model struct {
	Gauge
	height   uint64
	interval time.Duration
	random   *rand.Rand
}

// run makes so many blocks, each with as much of the waiting work as has room. Turns scatter by a fifth, and one in
// fifty meets a pause, which the results leave out.
func (l *model) run(m machines, blocks, waiting int) (turns []time.Duration, rate float64) {
	var carried int
	var spent time.Duration
	for range blocks {
		l.height++
		work := min(int(float64(waiting)*(0.5+l.random.Float64())), l.RoomAt(l.height, l.interval))
		turn := m.fixed + time.Duration(float64(m.perMB)*float64(work)/megabyte)
		turn = time.Duration(float64(turn) * math.Exp(l.random.NormFloat64()/5))
		turns, carried, spent = append(turns, turn), carried+work, spent+max(turn, l.interval)
		if l.random.IntN(50) == 0 {
			turn += 3 * time.Second
		}
		l.Learn(l.height, l.interval, work, turn)
	}
	slices.Sort(turns)
	return turns, float64(carried) / megabyte / spent.Seconds()
}

const flood = 1 << 30

var kinds = map[string]machines{
	"a narrow bucket": {70 * ms, 43 * ms},
	"a starved hub":   {90 * ms, 80 * ms},
	"a wide bucket":   {70 * ms, 8 * ms},
	"no bucket":       {8 * ms, 4 * ms},
	"far validators":  {600 * ms, 20 * ms},
	"a slow bucket":   {1500 * ms, 43 * ms},
}

// Whatever a ledger's machines were, and however busy, it finds the turn and the rate that its present ones allow.
func TestAFullLedgerKeepsItsTurnShortAndItsRateHigh_R9(t *testing.T) {
	for _, interval := range []time.Duration{200 * ms, time.Second} {
		for was, before := range kinds {
			for is, after := range kinds {
				for _, waited := range []int{0, 1 << 20, flood} {
					for seed := range uint64(10) {
						l := model{interval: interval, random: rand.New(rand.NewPCG(seed, 84))}
						l.run(before, 300, waited)
						l.run(after, 40, flood)
						turns, rate := l.run(after, 300, flood)
						turn, best := after.best(interval)
						if median := turns[len(turns)/2]; median > turn*3/2 || rate < best*2/3 {
							t.Errorf("seed %d, blocks of %v, %s after %s with %d waiting: turns of %v and %.1f MB/s, "+
								"where %v and %.1f can be had",
								seed, interval, is, was, waited, median, rate, turn, best)
						}
					}
				}
			}
		}
	}
}

func TestABurstsFirstBlocksAreShortToo_R9(t *testing.T) {
	const interval = 200 * ms
	m := kinds["a narrow bucket"]
	for name, calm := range map[string]struct{ blocks, waiting int }{
		"after a start": {}, "after idling": {5000, 0}, "after a trickle": {5000, 20_000}, "in calm": {5000, 1 << 20},
	} {
		for seed := range uint64(20) {
			l := model{interval: interval, random: rand.New(rand.NewPCG(seed, 84))}
			l.run(m, calm.blocks, calm.waiting)
			turns, rate := l.run(m, 20, flood)
			if turn, best := m.best(interval); turns[len(turns)-1] > 3*turn || rate < best*2/3 {
				t.Errorf("seed %d, %s: a turn of %v, and %.1f MB/s", seed, name, turns[len(turns)-1], rate)
			}
		}
	}
}

func TestALedgerWhoseRoutesAreAllBehindSpendsMoreOfItsTimeOnWork(t *testing.T) {
	m := kinds["a narrow bucket"]
	l := model{interval: 200 * ms, random: rand.New(rand.NewPCG(1, 84))}
	l.run(m, 40, flood)
	l.SetBehind(1)
	turns, rate := l.run(m, 300, flood)
	if most := float64(time.Second / m.perMB); rate < most*3/4 || turns[len(turns)/2] > 8*m.fixed {
		t.Errorf("turns of %v carry %.1f MB/s, of %.1f", turns[len(turns)/2], rate, most)
	}
}

// A light block would waste most of a slot there.
func TestASteadyLedgerWithLongSlotsMakesNoLightBlock(t *testing.T) {
	var g Gauge
	const interval = time.Second
	m := kinds["a narrow bucket"]
	for height := uint64(1); height < 200; height++ {
		work := g.RoomAt(height, interval)
		if height > 40 && work < g.Room(interval) {
			t.Fatalf("block %d is light", height)
		}
		g.Learn(height, interval, work, m.fixed+time.Duration(float64(m.perMB)*float64(work)/megabyte))
	}
}

func TestALedgerThatStartsWithABacklogMakesNoLightBlockWhileItsRoomGrows(t *testing.T) {
	var g Gauge
	const interval = 200 * ms
	m := kinds["a wide bucket"]
	for height, last := uint64(1), 0; height <= 4; height++ {
		work := g.RoomAt(height, interval)
		if work < last {
			t.Fatalf("block %d has %d after %d", height, work, last)
		}
		last = work
		g.Learn(height, interval, work, m.fixed+time.Duration(float64(m.perMB)*float64(work)/megabyte))
	}
}
