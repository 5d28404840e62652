package offer

import (
	"slices"
	"testing"
	"time"
)

// A bureau is a desk with an endless backlog on eight pairs, and a worker that takes up to 4,096 offers in a run.
type bureau struct {
	desk
	pairs [8]offered
	now   time.Time
	// ends returns when a run of so many offers that is sent now will be answered.
	ends  func(offers int) time.Time
	dueAt map[*handed]time.Time
}

// bureauOf returns one whose worker has been quick so far.
func bureauOf(ends func(b *bureau, offers int) time.Time) *bureau {
	b := &bureau{desk: desk{concurrency: 16, maxRun: maxRunOffers}, now: time.Now(), dueAt: map[*handed]time.Time{}}
	b.ends, b.ration.helps = func(offers int) time.Time { return ends(b, offers) }, true
	return b
}

// serve returns the offers answered in a time, and the longest that any of them took.
func (b *bureau) serve(span time.Duration) (answers int, longest time.Duration) {
	for end := b.now.Add(span); b.now.Before(end); b.now = b.now.Add(10 * time.Millisecond) {
		for _, h := range slices.Clone(b.runs) {
			if !b.dueAt[h].After(b.now) {
				answers, longest = answers+h.offers, max(longest, b.now.Sub(h.sent))
				b.answer(h, 0, b.now)
			}
		}
		b.ration.review(b.runs, b.now)
		for i := range b.pairs {
			if o := &b.pairs[i]; o.current == nil && !b.ration.isSpent(0, b.now) {
				h := &handed{pair: o, open: make([]uint64, min(b.length(o), b.ration.length(len(b.pairs))))}
				h.mark.slack = 8 * time.Second
				b.hand(h, b.now)
				b.dueAt[h] = b.ends(h.offers)
			}
		}
	}
	return answers, longest
}

func TestAWorkerThatIsShortOfCPUStaysBusyWithRunsThatItAnswersSoon(t *testing.T) {
	var freeAt time.Time
	b := bureauOf(func(b *bureau, offers int) time.Time {
		if freeAt.Before(b.now) {
			freeAt = b.now
		}
		freeAt = freeAt.Add(time.Duration(offers) * time.Millisecond)
		return freeAt
	})
	b.serve(40 * time.Second)
	if answers, longest := b.serve(10 * time.Second); answers < 9500 || longest > 2*time.Second {
		t.Errorf("it answers %d calls in 10 s, after up to %v", answers, longest)
	}
	if !b.isSwamped(b.now, false) {
		t.Error("its gateway does not find it swamped")
	}
}

func TestAWorkerThatWaitsLongForItsDatabaseGetsItsLongRunsBack(t *testing.T) {
	b := bureauOf(func(b *bureau, _ int) time.Time { return b.now.Add(5 * time.Second) })
	b.serve(21 * time.Second) // The trial and its turns take three trips more.
	if answers, _ := b.serve(15 * time.Second); answers < 3*len(b.pairs)*maxRunOffers {
		t.Errorf("it answers %d calls in three trips", answers)
	}
}

func TestRunsThatHangUseUpNoRation(t *testing.T) {
	runs := 0
	b := bureauOf(func(b *bureau, _ int) time.Time {
		if runs++; runs < len(b.pairs) {
			return b.now.Add(time.Hour)
		}
		return b.now.Add(50 * time.Millisecond)
	})
	b.serve(8 * time.Second)
	if answers, _ := b.serve(time.Second); b.ration.size == 0 || answers < 19*maxRunOffers {
		t.Errorf("with a ration of %d, the one sound pair has %d answers a second", b.ration.size, answers)
	}
}

func TestOnAStrainedLedgerOnlyAQuickWorkersCallsAreAQueueR8(t *testing.T) {
	for wait, want := range map[time.Duration]bool{100 * time.Millisecond: true, 2500 * time.Millisecond: false} {
		b := bureauOf(func(b *bureau, _ int) time.Time { return b.now.Add(wait) })
		b.ration.helps = false
		b.serve(2 * time.Second)
		if calm, strained := b.isSwamped(b.now, false), b.isSwamped(b.now, true); calm || strained != want {
			t.Errorf("a worker that takes %v is swamped: %v, and on a strained ledger: %v", wait, calm, strained)
		}
	}
}

func TestARunThatHangsIsNoQueueR8(t *testing.T) {
	b := bureauOf(func(b *bureau, _ int) time.Time { return b.now.Add(time.Hour) })
	hung := &handed{pair: &b.pairs[0], open: make([]uint64, maxRunOffers), mark: mark{slack: 8 * time.Second}}
	b.hand(hung, b.now)
	b.now = b.now.Add(5 * time.Second)
	b.owedSince = b.now // Another pair's run has just been answered.
	if b.ration.review(b.runs, b.now); !b.ration.binds() || b.isSwamped(b.now.Add(time.Second), false) {
		t.Errorf("with a ration of %d, a worker with one hung run is swamped", b.ration.size)
	}
}
