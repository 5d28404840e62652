package submit

import (
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

// refusedOfWorker offers a worker so many calls in each second, and counts the refusals. The worker answers as many as
// the list says. Its queue is stated from a given second on, and the route always carries other calls too.
func refusedOfWorker(t *testing.T, rate, statedFrom int, answers []int) int {
	m, open := newModel(t), 0
	m.callee = "shop"
	for second, most := range answers {
		m.offer("till", "bank", rate)
		passed := min(open, most)
		open -= passed
		q := event.Queue{Open: uint64(open + len(m.held)), Waiting: uint64(open), Passed: uint64(passed)}
		for _, call := range m.held {
			m.release(&call.ticket, &Reply{Code: event.Saved})
		}
		open, m.held, m.now = int(q.Open), nil, m.now.Add(time.Second)
		var block ledgerv1.Block
		if q.Callee = m.callee; second >= statedFrom {
			block.Notices = (&event.Notice{Kind: event.Backlog, Peer: "bank", Queue: q}).AppendTo(nil)
		}
		route := event.Notice{Kind: event.Backlog, Peer: "bank", Queue: event.Queue{Open: 4, Passed: q.Passed + 1}}
		block.Notices = route.AppendTo(block.Notices)
		if err := m.observe(&block, reading{}, m.now); err != nil {
			t.Fatal(err)
		}
		m.turnLines()
	}
	return m.refused["till"]
}

func TestAWorkerThatFaltersHasNoCallRefusedR8(t *testing.T) {
	for _, rate := range []int{6, 600} {
		at := func(seconds, answers int) []int { return slices.Repeat([]int{answers}, seconds) }
		// A vote takes a block, so a worker that keeps up still has a second's calls waiting.
		sound, after := slices.Concat(at(2, 0), at(18, rate)), at(20, 3*rate)
		for name, trouble := range map[string][]int{
			"crawls for 3 s":        at(3, rate/6),
			"stands still for 3 s":  at(3, 0),
			"stands still for 20 s": at(20, 0),
			"wakes late in a block": append(at(8, 0), 1),
		} {
			for _, statedFrom := range []int{0, len(sound)} {
				if refused := refusedOfWorker(t, rate, statedFrom, slices.Concat(sound, trouble, after)); refused > 0 {
					t.Errorf("at %d calls a second, stated from %d s, a worker that %s had %d refused",
						rate, statedFrom, name, refused)
				}
			}
		}
	}
}

// Each call counts as waiting for 9 s, as where blocks and their finality are slow.
func TestAWorkerWhoseVotesAreSlowToLandHasNoCallRefusedR8(t *testing.T) {
	const rate, lag = 60, 9
	answers := slices.Concat(slices.Repeat([]int{0}, lag), slices.Repeat([]int{rate}, 100))
	if refused := refusedOfWorker(t, rate, 0, answers); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestAFewCallsToAWorkerThatStartsSlowlyAreNotRefusedR8(t *testing.T) {
	if refused := refusedOfWorker(t, 10, 0, []int{0, 1, 1, 1, 1, 30, 30, 30}); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

func TestAWorkerThatStaysSlowIsLimitedWithinTenSecondsR8(t *testing.T) {
	for _, rate := range []int{6, 600} {
		for _, statedFrom := range []int{0, 20} {
			answers := slices.Concat(slices.Repeat([]int{rate}, 20), slices.Repeat([]int{rate / 6}, 10))
			if refusedOfWorker(t, rate, statedFrom, answers) == 0 {
				t.Errorf("at %d calls a second, stated from %d s, none was refused", rate, statedFrom)
			}
		}
	}
}
