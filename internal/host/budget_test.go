package host

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/txn"
)

func TestBlocksAreFittedToTheNodesSpeed(t *testing.T) {
	h := &Host{config: Config{Interval: time.Second}}
	for _, step := range []struct {
		name  string
		steps uint64
		took  time.Duration
		want  int
	}{
		{"a quick block", 12_000, 100 * time.Millisecond, 0},
		{"an empty block", 0, time.Microsecond, 0},
		{"a pause", 12_000, time.Minute, 50_000},
		{"a slow block", 40_000, 2 * time.Second, 25_000},
		{"a faster block", 25_000, 500 * time.Millisecond, 62_500},
		{"a quick block again", 1000, 100 * time.Millisecond, 0},
		{"time that took no steps", 1, time.Minute, 6944},
		{"more of it", 1, time.Minute, 2314},
		{"yet more", 1, time.Minute, leastSteps},
	} {
		record := &ledgerv1.Block{Steps: step.steps}
		if h.Took(record, step.took); h.budget.steps != step.want || record.BusyUs != step.took.Microseconds() || record.StepsPerS == 0 {
			t.Errorf("after %s the budget is %d, not %d, and the record %v", step.name, h.budget.steps, step.want, record)
		}
	}
}

func TestBatchesFillWhatIsLeftOfABudget(t *testing.T) {
	batch := &txn.Tx{Batch: &txn.Batch{Ops: make([]txn.Op, 100)}}
	for steps, want := range map[int]int{0: 1000, 8000: 80, 50: 1} {
		b, taken := budget{steps: steps}, 0
		take := b.bound(func(*txn.Tx) Fate { return Taken })
		for taken < 1000 && take(batch) == Taken {
			taken++
		}
		if taken != want {
			t.Errorf("a budget of %d steps took %d batches, not %d", steps, taken, want)
		}
	}
}
