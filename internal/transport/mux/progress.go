package mux

import (
	"context"
	"encoding/binary"
	"time"
)

// No fixed time suits a transfer whose size or link is not fixed: one that outlasts it starts again for ever. So a
// transfer is given up only when its connection stops moving. Messages are not split, so those ahead of it count too.

const (
	// slowestBytes a second keep a transfer alive. That is a TLS record in less than any wait.
	slowestBytes = 4 << 10
	// An end says when it has read receiptBytes more, at most once in receiptEvery.
	receiptEvery = time.Second
	receiptBytes = 16 << 10
)

// An Allowance is how long a transfer may go on. Each byte that moves adds to it, up to a longest silence.
type Allowance struct {
	silence, left time.Duration
	moved         int64
}

// NewAllowance takes a count of the bytes that have moved so far.
func NewAllowance(silence time.Duration, moved int64) Allowance {
	return Allowance{silence: silence, left: silence, moved: moved}
}

// Spend takes the time since the last call and the present count. It returns what is left, which may be negative.
func (a *Allowance) Spend(elapsed time.Duration, moved int64) time.Duration {
	a.left, a.moved = min(a.left-elapsed+Earned(moved-a.moved), a.silence), moved
	return a.left
}

// Earned is how long so many bytes may take on the slowest link.
func Earned(bytes int64) time.Duration {
	return time.Duration(min(bytes, 1<<32)) * time.Second / slowestBytes
}

type silenceKey struct{}

// WithSilence returns a context in which a call fails as DeadlineExceeded once its connection has been silent for so
// long, or has fallen that far behind the slowest rate. It takes the place of a deadline.
func WithSilence(ctx context.Context, silence time.Duration) context.Context {
	return context.WithValue(ctx, silenceKey{}, silence)
}

// checksPerSilence sets how late a silence may be found.
const checksPerSilence = 8

// whileMoving calls stalled if the connection stops moving before stop is called.
func (c *conn) whileMoving(silence time.Duration, stalled func()) (stop func()) {
	allowance, every := NewAllowance(silence, c.moved.Load()), silence/checksPerSilence
	var timer *time.Timer
	stopped := false
	c.timers.Lock()
	defer c.timers.Unlock()
	timer = time.AfterFunc(every, func() {
		c.timers.Lock()
		defer c.timers.Unlock()
		switch {
		case stopped:
		case allowance.Spend(every, c.moved.Load()) > 0:
			timer.Reset(every)
		default:
			stalled()
		}
	})
	return func() {
		c.timers.Lock()
		defer c.timers.Unlock()
		stopped = true
		timer.Stop()
	}
}

// Moved counts the bytes of messages that have come from the server, and those that it has said it has read.
func (t *Transport) Moved() int64 { return t.moved.Load() }

// A bodyReader reads the body of a message.
type bodyReader struct{ *conn }

// Read tells the peer of its progress, since the peer's own ping would wait behind what it is sending.
func (r bodyReader) Read(into []byte) (int, error) {
	c := r.conn
	n, err := c.Read(into)
	c.moved.Add(int64(n))
	c.noteArrival(n)
	c.unreceipted += n
	if now := time.Duration(c.heard.Load()); c.unreceipted >= receiptBytes && now-c.receiptedAt >= receiptEvery {
		c.receiptedAt = now
		c.send(0, kindPong, binary.BigEndian.AppendUint32(nil, uint32(min(c.unreceipted, creditBytes))))
		c.unreceipted = 0
	}
	return n, err
}
