package submit

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// A trouble is a story for a network, which is calm before and after it.
type trouble struct {
	name    string
	members int
	block   time.Duration
	calm    conditions
	// during changes the conditions for a span.
	during func(*conditions)
	span   time.Duration
	// restarts says that the gateways then begin anew, with the hub down for so much longer.
	restarts time.Duration
}

// A score is what a trouble has cost the apps.
type score struct {
	offered, refused, expired, executed int
	// refusedLong is the part of the refused that had long timeouts, and lastRefusal counts from the trouble's end.
	refusedLong  int
	lastRefusal  time.Duration
	median, p999 time.Duration
}

func (s score) String() string {
	return fmt.Sprintf("of %d calls %d were refused (%d long, until %v) and %d expired; median %v, p99.9 %v",
		s.offered, s.refused, s.refusedLong, s.lastRefusal, s.expired, s.median, s.p999)
}

func (tr trouble) play(t *testing.T, seed uint64) (s score) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, seed, tr.members, tr.block, tr.calm)
		n.run(10*time.Second + time.Duration(n.random.IntN(5))*tr.block)
		tr.during(&n.conditions)
		n.run(tr.span)
		if n.conditions = tr.calm; tr.restarts > 0 {
			n.restartGateways()
			n.hubDown = true
			n.run(tr.restarts)
			n.hubDown = false
		}
		over := time.Now()
		n.run(30 * time.Second)
		n.payments, n.notes = 0, 0
		for slices.ContainsFunc(n.calls, func(c *modelledCall) bool { return c.ended.IsZero() }) {
			if n.run(5 * time.Second); time.Since(over) > noteTimeout {
				t.Fatalf("with seed %d, a call has had no answer", seed)
			}
		}
		s = scoreOf(n.calls, over)
	})
	t.Logf("%s, seed %d: %v", tr.name, seed, s)
	return s
}

func scoreOf(calls []*modelledCall, over time.Time) score {
	s, took := score{offered: len(calls)}, []time.Duration{}
	for _, call := range calls {
		switch {
		case call.refused:
			s.refused, s.lastRefusal = s.refused+1, max(s.lastRefusal, call.ended.Sub(over))
			if !call.payment {
				s.refusedLong++
			}
		case call.expired:
			s.expired++
		default:
			s.executed, took = s.executed+1, append(took, call.ended.Sub(call.sent))
		}
	}
	slices.Sort(took)
	s.median, s.p999 = took[len(took)/2], took[len(took)*999/1000]
	return s
}

const seeds uint64 = 3

const fast, slow = 200 * time.Millisecond, time.Second

// The hub passes twice what is offered in calm, and its blocks would hold far more.
var (
	payments = conditions{payments: 50, hub: 4000, worker: 800, granted: 40000, way: fast}
	mixed    = conditions{payments: 20, notes: 30, hub: 800, worker: 4000, granted: 40000, way: fast}
	notes    = conditions{notes: 50, hub: 800, granted: 40000, way: fast}
	thin     = conditions{payments: 2, hub: 4000, worker: 40, granted: 40000, way: fast}
	// These blocks are the limit.
	small = conditions{payments: 37, hub: 1400, worker: 4000, granted: 1000, way: slow}
	roomy = conditions{payments: 30, hub: 8000, worker: 2000, granted: 12000, way: 600 * time.Millisecond}
)

func times(k float64) func(*conditions) {
	return func(c *conditions) { c.payments, c.notes = k*c.payments, k*c.notes }
}

func both(first, second func(*conditions)) func(*conditions) {
	return func(c *conditions) { first(c); second(c) }
}

func unstated(c *conditions) { c.unstated = true }
func hubDown(c *conditions)  { c.hubDown = true }

// These calls would end in time if they were saved at once, but for a rare one that the worker keeps passing over.
var peaks = []trouble{
	{"a payment run", 4, 600 * time.Millisecond, roomy, func(c *conditions) { c.morePayments = 1500 },
		14 * time.Second, 0},
	{"a run beyond the worker", 4, 600 * time.Millisecond, roomy, func(c *conditions) { c.morePayments = 2100 },
		14 * time.Second, 0},
	{"a batch", 4, slow, roomy, func(c *conditions) { c.morePayments = 6000 }, slow, 0},
	{"a cut-off", 8, fast, payments, times(2.5), 12 * time.Second, 0},
	{"a thin cut-off", 8, fast, thin, times(3), 10 * time.Second, 0},
	{"a manifest", 8, fast, mixed, func(c *conditions) { c.moreNotes = 900 }, 4 * time.Second, 0},
	{"a burst of notes alone", 8, fast, notes, times(5), 6 * time.Second, 0},
	{"a long run of notes", 8, fast, notes, times(2.4), 20 * time.Second, 0},
	{"a pause of the hub", 8, fast, payments, hubDown, 6 * time.Second, 0},
	{"a pause of the members", 8, fast, payments, func(c *conditions) { c.membersDown = true }, 6 * time.Second, 0},
	{"a worker that crawls", 8, fast, payments, func(c *conditions) { c.worker = 100 }, 5 * time.Second, 0},
	{"a latency", 8, fast, payments, func(c *conditions) { c.way = 2500 * time.Millisecond }, 30 * time.Second, 0},
	{"an outage of notes", 8, slow, conditions{notes: 50, hub: 1400, granted: 1000, way: slow}, hubDown,
		time.Minute, 0},
}

// Some calls of these cannot end in time.
var floods = []trouble{
	{"a surge past the blocks", 8, slow, small, times(17), 30 * time.Second, 0},
	{"a flood at the worker", 8, fast, payments, times(5), 30 * time.Second, 0},
	{"a tenfold flood at the worker", 8, fast, payments, times(20), 12 * time.Second, 0},
	{"a thin flood", 8, fast, thin, times(10), 60 * time.Second, 0},
	{"one member's flood", 8, fast, payments, func(c *conditions) { c.morePayments = 3000 }, 20 * time.Second, 0},
	{"a mixed flood", 8, fast, mixed, times(5), 12 * time.Second, 0},
	{"a worker at a tenth", 8, fast, payments, func(c *conditions) { c.worker = 80 }, 40 * time.Second, 0},
	{"a cold start", 8, fast, mixed, func(c *conditions) { c.hubDown, c.membersDown = true, true }, 10 * time.Second,
		5 * time.Second},
}

// Nothing tells these from a latency or a pause, until their first calls are late.
var unannounced = []trouble{
	{"an unstated flood", 8, fast, payments, both(times(5), unstated), 30 * time.Second, 0},
	{"a slow link", 8, fast, mixed, both(times(5), unstated), 30 * time.Second, 0},
	{"an outage", 8, fast, payments, hubDown, 30 * time.Second, 0},
}

func TestNoCallIsRefusedThatWouldEndInTimeR8(t *testing.T) {
	for _, tr := range peaks {
		t.Run(tr.name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds {
				if s := tr.play(t, seed); s.refused > 0 || s.expired > s.offered/10000 {
					t.Error(s)
				}
			}
		})
	}
}

func TestAFloodWithLongTimeoutsIsKeptToAShortQueueR8(t *testing.T) {
	tr := trouble{"a flood of notes alone", 8, fast, notes, times(5), 20 * time.Second, 0}
	for seed := range seeds {
		if s := tr.play(t, seed); s.expired > 0 || s.p999 >= 10*time.Second || s.lastRefusal > 10*time.Second {
			t.Error(s)
		}
	}
}

func TestFewCallsAreSavedThatThenExpireR8(t *testing.T) {
	for _, tr := range floods {
		t.Run(tr.name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds {
				if s := tr.play(t, seed); s.expired > s.executed/100 || s.lastRefusal > 10*time.Second {
					t.Error(s)
				}
			}
		})
	}
}

func TestFewCallsAreSavedThatThenExpireWhereNoQueueIsStatedR8(t *testing.T) {
	var wrong error
	for _, tr := range unannounced {
		s := tr.play(t, 1)
		if s.expired > s.refused/3 || s.lastRefusal > 10*time.Second {
			t.Errorf("%s: %v", tr.name, s)
		} else if s.expired > s.executed/100 {
			wrong = fmt.Errorf("%s: %v", tr.name, s)
		}
	}
	openbug.Shows(t, "The first seconds of a surge are saved, and may expire", wrong)
}
