package gateway

import (
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// ledgerSpeed is the steps that a modelled ledger executes in a second: 10,000 calls with their outcomes.
const ledgerSpeed = 20_000

// modelLedger makes blocks of a throttle's calls in a time of its own, with an interval of 1 s and instant finality.
type modelLedger struct {
	gate throttle
	now  time.Time
	// waiting has the arrival of each call that is in no block, and returning the outcomes due in each coming block.
	waiting   []time.Time
	returning [3]int

	saved, refused, mostHeld int
}

func newModelLedger() *modelLedger {
	return &modelLedger{gate: throttle{interval: time.Second}, now: time.Now()}
}

// pass lets calls arrive at a rate.
func (l *modelLedger) pass(span time.Duration, rate int) {
	for end := l.now.Add(span); l.now.Before(end); l.now = l.now.Add(time.Second / time.Duration(rate)) {
		if held := len(l.waiting); l.gate.admits(held, held, 1) {
			l.waiting, l.mostHeld = append(l.waiting, l.now), max(l.mostHeld, held+1)
		} else {
			l.refused++
		}
	}
}

// block makes one block, as the host does: outcomes first, and within its budget. The process pauses meanwhile.
func (l *modelLedger) block(rate int, pause time.Duration) {
	const budget = ledgerSpeed * 5 / 4
	calls := min(len(l.waiting), max(budget-l.returning[0], budget/8))
	busy := time.Duration(calls+l.returning[0])*time.Second/ledgerSpeed + pause
	l.returning = [3]int{l.returning[1], l.returning[2], calls}
	l.pass(busy, rate)

	p := pulse{at: l.now, busy: busy, stepsPerSecond: ledgerSpeed, operations: calls}
	if pause > 0 {
		p.stepsPerSecond /= 3
	}
	if l.waiting, l.saved = l.waiting[calls:], l.saved+calls; len(l.waiting) > 0 {
		p.oldest = l.now.Sub(l.waiting[0])
	}
	l.gate.observe(p)
	l.pass(time.Second-busy, rate)
}

// run makes blocks for a time, and returns the calls saved a second.
func (l *modelLedger) run(span time.Duration, rate int) float64 {
	start, saved := l.now, l.saved
	for l.now.Sub(start) < span {
		l.block(rate, 0)
	}
	return float64(l.saved-saved) / l.now.Sub(start).Seconds()
}

func TestAnOverloadedLedgerStaysAtWorkBehindAShortQueueR8(t *testing.T) {
	const capacity = ledgerSpeed / sourceSteps
	for _, rate := range []int{capacity * 11 / 10, capacity * 2, capacity * 10} {
		l := newModelLedger()
		l.run(time.Minute, rate)
		l.mostHeld = 0
		if goodput := l.run(time.Minute, rate); goodput < 0.9*capacity || l.mostHeld > 4*capacity {
			t.Errorf("offered %d calls a second, it saved %.0f and held up to %d", rate, goodput, l.mostHeld)
		}
		l.run(10*time.Second, capacity/10)
		if l.gate.calls != 0 {
			t.Errorf("after %d calls a second the limit stayed at %d", rate, l.gate.calls)
		}
	}
}

func TestWhatALedgerCanAbsorbIsNotRefused(t *testing.T) {
	const rate = 2000
	for name, disturb := range map[string]func(*modelLedger){
		"nearly its capacity":    func(l *modelLedger) { l.run(time.Minute, 9500) },
		"a burst":                func(l *modelLedger) { l.block(10*rate, 0) },
		"a pause in a block":     func(l *modelLedger) { l.block(rate, 4*time.Second) },
		"a pause between blocks": func(l *modelLedger) { l.pass(10*time.Second, rate) },
		"a backlog of outcomes":  func(l *modelLedger) { l.returning[0] += 3 * ledgerSpeed },
	} {
		l := newModelLedger()
		l.run(10*time.Second, rate)
		disturb(l)
		if l.run(30*time.Second, rate); l.refused > 0 {
			t.Errorf("%s: %d calls were refused", name, l.refused)
		}
	}
}

func TestLateBlocksOfAnIdleLedgerDoNotThrottle(t *testing.T) {
	gate := throttle{interval: time.Second, finality: time.Second}
	for late := range time.Duration(30) {
		gate.observe(pulse{
			at: time.Now().Add(late * time.Second), busy: time.Millisecond, operations: 1, oldest: late * time.Second,
		})
		if gate.calls != 0 {
			t.Fatalf("a wait of %d s set the limit to %d", late, gate.calls)
		}
	}
}

func TestTheThrottleSparesQuietServicesAndOldWorkR8(t *testing.T) {
	q, box := testQueue(LimitsFor(200_000, 256<<20, time.Second, time.Second)), newMailbox(new(usage))
	q.finalized(pulse{at: time.Now(), busy: time.Second, stepsPerSecond: ledgerSpeed})
	limit := q.throttled()
	if refused := q.add(box, 0, sends("busy", limit+5, 1)); refused != 5 {
		t.Fatalf("%d of %d calls were refused at a limit of %d", refused, limit+5, limit)
	}
	if f := box.take()[0].failure; f.Cause != ferryv1.Cause_CAUSE_GATEWAY_FULL || f.RetryAfterMs != 1000 ||
		!strings.Contains(f.Message, "35000 calls") {
		t.Errorf("the refusal is %v", f)
	}
	if refused := q.add(box, 0, sends("quiet", limit/4, 1)); refused > 0 {
		t.Errorf("%d calls of the quiet service were refused", refused)
	}
	if q.add(box, 0, []entry{{op: txn.Op{Kind: txn.Cancel, Service: "busy", Key: "k"}}}) > 0 {
		t.Error("a cancel was refused")
	}
}
