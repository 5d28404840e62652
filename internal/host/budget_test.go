package host

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/handlers"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestBlocksAreFittedToTheNodesSpeed(t *testing.T) {
	h := &Host{config: Config{Interval: time.Second}, handlers: new(handlers.Watcher)}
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
		{"yet more", 1, time.Minute, 771},
		{"and more", 1, time.Minute, leastSteps},
		{"a quick block that was full", leastSteps, time.Millisecond, maxSpeedup * leastSteps},
	} {
		record := &ledgerv1.Block{Steps: step.steps}
		if h.Took(record, step.took); h.budget.steps != step.want || record.BusyUs != step.took.Microseconds() ||
			record.StepsPerS == 0 {
			t.Errorf("after %s the budget is %d, not %d, and the record %v", step.name, h.budget.steps,
				step.want, record)
		}
	}
}

func TestDeliveriesComeFirstInABudgetButBatchesKeepAPartR9(t *testing.T) {
	batch := &txn.Tx{Batch: &txn.Batch{Ops: make([]txn.Op, 100)}}
	var body []byte
	for range 100 {
		body = (&route.Message{Kind: route.Call}).AppendTo(body)
	}
	delivery := &txn.Tx{Delivery: &route.Delivery{Bodies: [][]byte{body}}}

	type block struct{ deliveries, batches int }
	for _, c := range []struct {
		steps         int
		offered, want block
	}{
		{0, block{500, 500}, block{500, 500}},
		{8000, block{0, 500}, block{0, 80}},
		{8000, block{30, 500}, block{30, 50}},
		{8000, block{500, 500}, block{80, 11}},
		{50, block{500, 500}, block{1, 1}},
	} {
		b := budget{steps: c.steps}
		take := b.bound(func(*txn.Tx) Fate { return Taken })
		offer := func(tx *txn.Tx, count int) (taken int) {
			for taken < count && take(tx) == Taken {
				taken++
			}
			return taken
		}
		if got := (block{offer(delivery, c.offered.deliveries), offer(batch, c.offered.batches)}); got != c.want {
			t.Errorf("a budget of %d steps took %+v of %+v, not %+v", c.steps, got, c.offered, c.want)
		}
	}
}

func TestTheBudgetOfAStartEndsAfterSomeQuickBlocks(t *testing.T) {
	h := new(Host)
	h.StartSlowly()
	for block := range youngBlocks {
		if h.budget.steps != firstSteps {
			t.Fatalf("after %d quick blocks the budget is %d", block, h.budget.steps)
		}
		h.budget.learn(time.Second, 10, time.Millisecond)
	}
	if h.budget.steps != 0 {
		t.Errorf("the budget stays at %d", h.budget.steps)
	}
}
