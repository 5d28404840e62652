package submit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A distant route leads to a worker that has room for every call. Its calls take a time that has nothing to do with
// their number, and the blocks tell of them as the broker's do.
type distant struct {
	*model
	random *rand.Rand
	// ends has the time of each open call's receipt, in order.
	ends    []time.Time
	offered int
}

const fastBlock = 200 * time.Millisecond

func newDistant(t *testing.T, seed uint64) *distant {
	m := newModel(t)
	m.admission, m.callee, m.timeout = newAdmission(LimitsFor(20000, 32<<20, fastBlock, 0)), "pay", 10*time.Second
	return &distant{model: m, random: rand.New(rand.NewPCG(seed, 0))}
}

// carry offers calls at random times, each of which takes the way and up to a fifth more.
func (d *distant) carry(span time.Duration, rate float64, way time.Duration) {
	for range span / fastBlock {
		for at := d.random.ExpFloat64(); at < rate*fastBlock.Seconds(); at += d.random.ExpFloat64() {
			d.offer("busy", "bank", 1)
			d.offered++
		}
		d.now = d.now.Add(fastBlock)
		for _, call := range d.held {
			d.release(&call.ticket, &Reply{Code: event.Saved})
			d.ends = append(d.ends, d.now.Add(way+time.Duration(d.random.Int64N(int64(way/5)))))
		}
		slices.SortFunc(d.ends, time.Time.Compare)
		block, own := d.receipts(way), reading{passed: len(d.held)}
		if err := cmp.Or(d.observe(block, own, d.now), d.countOutcomes(block, d.now)); err != nil {
			d.Fatal(err)
		}
		d.held = nil
		d.turnLines()
	}
}

func (d *distant) receipts(way time.Duration) *ledgerv1.Block {
	block := &ledgerv1.Block{}
	passed, _ := slices.BinarySearchFunc(d.ends, d.now, time.Time.Compare)
	if d.ends = d.ends[passed:]; passed == 0 {
		return block
	}
	for range passed {
		outcome := event.Outcome{Place: event.Place{Peer: "bank", Pair: route.Pair{To: d.callee}}}
		block.Outcomes = outcome.AppendTo(block.Outcomes)
	}
	block.Notices = event.AppendGrant(nil, "bank", route.Grant{Calls: 1500, Bytes: 8 << 20})
	if len(d.ends)+passed < leastLimit/2 {
		return block
	}
	notice := event.Notice{Kind: event.Backlog, Peer: "bank"}
	notice.Queue = event.Queue{Callee: d.callee, Open: uint64(len(d.ends)), Passed: uint64(passed)}
	// The peer names the worker only while that has calls.
	if len(d.ends) > 0 && d.ends[0].Sub(d.now) < way/4 {
		block.Notices = notice.AppendTo(block.Notices)
	}
	notice.Queue.Callee = ""
	block.Notices = notice.AppendTo(block.Notices)
	return block
}

func TestALatencyIsNoQueueR30(t *testing.T) {
	for _, rate := range []float64{1, 3, 10, 30, 100} {
		refused, offered := 0, 0
		for seed := range uint64(20) {
			d := newDistant(t, seed)
			d.carry(20*time.Second, rate, 600*time.Millisecond)
			// Hosts are crowded by turns, and the route's popularity changes.
			for range 20 {
				span := time.Duration(2+d.random.IntN(15)) * time.Second
				way := time.Duration(600+d.random.IntN(3300)) * time.Millisecond
				d.carry(span, rate*[]float64{0.2, 1, 1, 2, 8}[d.random.IntN(5)], way)
			}
			refused, offered = refused+d.refused["busy"], offered+d.offered
		}
		if refused > 0 {
			t.Errorf("at about %v calls a second, %d of %d were refused, though each would have ended in time",
				rate, refused, offered)
		}
	}
}

func TestALimitEndsOnceCallsTakeUnderHalfOfTheirTimeoutR30(t *testing.T) {
	for _, rate := range []float64{10, 30, 100} {
		limited, refused := 0, 0
		for seed := range uint64(10) {
			d := newDistant(t, seed)
			d.carry(10*time.Second, rate, 600*time.Millisecond)
			for way := time.Second; way <= 7*time.Second; way += time.Second / 2 {
				d.carry(time.Second, 2*rate, way)
				limited += d.peers["bank"].inLine
			}
			d.carry(10*time.Second, 2*rate, 3*time.Second)
			d.reset()
			d.carry(30*time.Second, 2*rate, 3*time.Second)
			refused += d.refused["busy"] + d.peers["bank"].inLine
		}
		if limited == 0 || refused > 0 {
			t.Errorf("at %v calls a second, %d waited while calls were late, and %d after", rate, limited, refused)
		}
	}
}
