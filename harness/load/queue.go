package load

import "sync"

// queue holds calls that wait for something to be done again, first in, first out. It has at most
// one entry for each attempt that was made.
type queue struct {
	mu      sync.Mutex
	entries []queued
}

type queued struct {
	dueUs  int64
	number uint32
}

func (q *queue) push(number uint32, dueUs int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.entries = append(q.entries, queued{dueUs, number})
}

// pop returns the first call, if it is due.
func (q *queue) pop(nowUs int64) (number uint32, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.entries) == 0 || q.entries[0].dueUs > nowUs {
		return 0, false
	}
	number, q.entries = q.entries[0].number, q.entries[1:]
	return number, true
}
