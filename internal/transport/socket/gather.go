package socket

import (
	"net"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// recordBytes is the most that a TLS record carries.
	recordBytes = 16 << 10
	gatherBytes = 256 << 10
	// gatherWait bounds the delay of a message that happens to end with a full record.
	gatherWait = time.Millisecond
)

// gatheringConn goes under TLS, which writes each record apart, and so wakes the peer 16 times for
// the largest payload. A full record all but always has another behind it, so it waits for that one.
type gatheringConn struct {
	net.Conn
	// unproven, unless nil, is what may still be read of a handshake.
	unproven *int

	mu sync.Mutex
	// held is nil unless records wait, and then timer runs.
	held  []byte
	timer *time.Timer
	// corked makes every record wait as a full one does.
	corked bool
	// failed is the error of a write, which the timer has nobody to return to.
	failed error

	arrived func()
}

// gather returns a connection that writes a run of full TLS records in one system call.
func gather(conn net.Conn) net.Conn {
	c := &gatheringConn{Conn: conn}
	c.timer = time.AfterFunc(time.Hour, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flush()
	})
	c.timer.Stop()
	return c
}

func (c *gatheringConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	full := c.corked || len(record) >= recordBytes
	if len(c.held)+len(record) > gatherBytes {
		c.flush()
	}
	switch {
	case c.failed != nil:
		return 0, c.failed
	case c.held == nil && !full:
		return c.Conn.Write(record)
	case c.held == nil:
		c.held = pool.Get(gatherBytes)[:0]
		c.timer.Reset(gatherWait)
	}
	c.held = append(c.held, record...)
	if !full {
		c.flush()
	}
	if c.failed != nil {
		return 0, c.failed
	}
	return len(record), nil
}

// Cork makes what is written next wait for the first write after it is turned off, so that they share a packet.
func (c *gatheringConn) Cork(on bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = on
}

func (c *gatheringConn) flush() {
	if c.held != nil {
		c.timer.Stop()
		_, c.failed = c.Conn.Write(c.held)
		pool.Put(c.held)
		c.held = nil
	}
}
