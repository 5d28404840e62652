package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// spareUnfinalizedBlocks is how far cutting may run ahead of a slow disk before slots are skipped.
const spareUnfinalizedBlocks = 8

// queue holds the blocks that a reorg can still discard, oldest first. Each leaves it once: at the
// front to become irreversible, or at the back to be discarded.
type queue struct {
	limit  int
	pushed chan struct{}

	mu     sync.Mutex
	blocks []*block
}

func newQueue(limit int) *queue { return &queue{limit: limit, pushed: make(chan struct{}, 1)} }

func (q *queue) full() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.blocks) >= q.limit
}

func (q *queue) push(b *block) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.blocks = append(q.blocks, b)
	if len(q.blocks) == 1 {
		wake.Raise(q.pushed)
	}
}

// takeNewest removes up to n blocks, and returns them oldest first.
func (q *queue) takeNewest(n int) []*block {
	q.mu.Lock()
	defer q.mu.Unlock()
	kept := max(0, len(q.blocks)-n)
	taken := slices.Clone(q.blocks[kept:])
	q.blocks = slices.Delete(q.blocks, kept, len(q.blocks))
	return taken
}

// await waits until the oldest block is within lead of its finality. It reports false if ctx ends first.
func (q *queue) await(ctx context.Context, lead time.Duration) bool {
	for ctx.Err() == nil {
		switch b := q.oldest(); {
		case b == nil:
			select {
			case <-ctx.Done():
			case <-q.pushed:
			}
		case time.Until(b.finalAt) > lead:
			wake.Sleep(ctx, time.Until(b.finalAt)-lead)
		default:
			return true
		}
	}
	return false
}

func (q *queue) oldest() *block {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.blocks) == 0 {
		return nil
	}
	return q.blocks[0]
}

func (q *queue) takeIfDue(lead time.Duration) *block {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.blocks) == 0 || time.Until(q.blocks[0].finalAt) > lead {
		return nil
	}
	oldest := q.blocks[0]
	q.blocks = slices.Delete(q.blocks, 0, 1)
	return oldest
}
