package documents

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// peerTries bounds the tries in progress for one peer's wants. Most of them only wait for a block.
	peerTries = 1024
	// Each try costs one credit, and one that gets further earns successCredit. Time gives one for each creditEvery. So
	// wants that are not met cost the same however many they are, and those that can be met soon run at full speed.
	successCredit, creditEvery = 3, 100 * time.Millisecond
)

// task is a want between two tries.
type task struct {
	number uint64
	due    time.Time
	// failures counts those since movedAt. toldAt is when the ledger last heard of one.
	failures        int
	movedAt, toldAt time.Time
	helping         bool
	// fetch is nil if there is nothing to remember.
	fetch *fetch
}

// byDue implements heap.Interface.
type byDue []*task

func (q byDue) Len() int           { return len(q) }
func (q byDue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }
func (q byDue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *byDue) Push(t any)        { *q = append(*q, t.(*task)) }

func (q *byDue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}

// wants are one peer's. They have a goroutine only while there are any.
type wants struct {
	// try takes a step, and sets when the next is due.
	try     func(context.Context, *task) (over, moved bool)
	changed wake.Signal

	mu      sync.Mutex
	waiting byDue
	serving bool
	// debt is the credit that failures have used up, as of repaidAt.
	running, debt int
	repaidAt      time.Time
	newestNext    bool
}

func (w *wants) add(ctx context.Context, tasks *sync.WaitGroup, t *task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) >= peerTries {
		t.fetch = nil // The want is read again at its turn.
	}
	heap.Push(&w.waiting, t)
	if wake.Raise(w.changed); !w.serving {
		w.serving = true
		tasks.Go(func() { w.serve(ctx, tasks) })
	}
}

func (w *wants) serve(ctx context.Context, tasks *sync.WaitGroup) {
	for ctx.Err() == nil {
		t, pause, left := w.next(time.Now())
		if !left {
			return
		} else if t != nil {
			tasks.Go(func() { w.run(ctx, t) })
			continue
		}
		select {
		case <-w.changed:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// next returns the task to try now, or how long to wait for one.
func (w *wants) next(now time.Time) (_ *task, pause time.Duration, left bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if repaid := now.Sub(w.repaidAt) / creditEvery; repaid > 0 {
		w.debt, w.repaidAt = w.debt-int(min(repaid, time.Duration(w.debt))), now
	}
	switch {
	case len(w.waiting) == 0:
		w.serving = w.running > 0
		return nil, time.Hour, w.serving
	case w.waiting[0].due.After(now):
		return nil, w.waiting[0].due.Sub(now), true
	case w.running+w.debt >= peerTries:
		return nil, creditEvery, true
	}
	// While some fail, every other try is the newest want's, so that a call does not wait behind all that never come.
	chosen := 0
	if w.newestNext = !w.newestNext; w.newestNext && w.debt > 0 {
		for i, t := range w.waiting {
			if t.number > w.waiting[chosen].number && !t.due.After(now) {
				chosen = i
			}
		}
	}
	w.running++
	return heap.Remove(&w.waiting, chosen).(*task), 0, true
}

func (w *wants) run(ctx context.Context, t *task) {
	over, moved := w.try(ctx, t)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running--; over || moved {
		w.debt = max(0, w.debt-(successCredit-1))
	} else {
		w.debt++
	}
	if !over {
		heap.Push(&w.waiting, t)
	}
	wake.Raise(w.changed)
}
