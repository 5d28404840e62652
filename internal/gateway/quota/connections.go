package quota

import (
	"sync"
	"sync/atomic"
)

// Connections are those on which one token has a request in progress, and which therefore cannot be closed to make room
// for another's. The zero value is ready.
type Connections struct {
	mu       sync.Mutex
	requests map[string]int
	part     atomic.Int64
}

// Enter counts a request on a connection until leave, unless that would be one more than the token may have.
func (c *Connections) Enter(all *Allowance, connection string) (leave func(), ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requests[connection] == 0 && !all.Take(&c.part, 1) {
		all.GiveBack(&c.part, 1)
		return nil, false
	}
	if c.requests == nil {
		c.requests = map[string]int{}
	}
	c.requests[connection]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.requests[connection]--; c.requests[connection] == 0 {
			delete(c.requests, connection)
			all.GiveBack(&c.part, 1)
		}
	}, true
}
