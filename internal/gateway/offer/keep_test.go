package offer

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

// slowCopy has had a call in its one hand for two seconds, and gives signs of life.
func slowCopy(t *testing.T) (*roster, time.Time) {
	r, began := besideTheDead(t, 1, true), time.Now()
	r.crew.settledAt = began.Add(-time.Minute)
	r.handOut(r.waiting, began)
	now := began.Add(2 * leastHang)
	r.desk.heardAt = now
	return r, now
}

func TestABusyCopyKeepsItsCallAndYieldsOnlyToLiveCopiesW5(t *testing.T) {
	r, now := slowCopy(t)
	ops := r.keeping(now)
	if len(ops) != 2 || ops[0].Kind != txn.Leave || txn.NameOf(ops[0].Round) != otherCopy ||
		ops[1].Kind != txn.Keep || !ops[1].Accept || ops[1].Index != 1 || ops[1].Round != r.roundOf(r.waiting) {
		t.Errorf("it submits %+v", ops)
	}
}

func TestACopyKeepsNoPairWithoutNeedW5(t *testing.T) {
	for name, change := range map[string]func(*roster){
		"it has a free hand": func(r *roster) { r.desk.concurrency = 2 },
		"it is silent":       func(r *roster) { r.desk.heardAt = r.desk.opened },
		"all its service's runs are slow": func(r *roster) {
			for range 3 {
				r.offering.usualRun(r.service, 2*leastHang)
			}
		},
		"it has kept the pair, and is the last copy": func(r *roster) {
			r.crew.kept = map[caller]uint64{r.waiting.from: uint64(r.shiftOf(r.waiting))}
			r.crew.lots = slices.Repeat([]uint64{ownCopy << 32}, txn.Lots+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, now := slowCopy(t)
			if change(r); len(r.keeping(now)) > 0 {
				t.Errorf("it submits %+v", r.keeping(now))
			}
		})
	}
}

func TestOneSlowRunDoesNotMakeTheNextUsual(t *testing.T) {
	r, now := slowCopy(t)
	r.offering.usualRun(r.service, time.Millisecond)
	if r.offering.usualRun(r.service, time.Minute); len(r.keeping(now)) == 0 {
		t.Error("the copy's other pairs wait behind the second slow call")
	}
}
