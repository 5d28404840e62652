package rpcserver

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/memlimit"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
)

const (
	// LongestDoze is the most that a request can wait unread because of Doze. It is under the silence after which
	// the Go client probes its gateway.
	LongestDoze = 125 * time.Millisecond
	// dozeBytes are worth waking for at once.
	dozeBytes = 64 << 10
	// A client that makes requests beside a dozing stream has one delayed in this time, at most.
	awakeAfterRequest = time.Minute
	// A response of responseBytes or more may have to wait for the client's credit. Less is bookkeeping.
	responseBytes      = 1 << 10
	awakeAfterResponse = 20 * time.Millisecond
	// creditRecordBytes is the TLS record of one window update. HTTP/2 writes two for each 4 KiB that it reads.
	creditRecordBytes = 35
	// A doze ends once so much has been read in it, long before the client could be out of credit.
	mostDozedBytes = rpc.StreamWindowBytes / 8
)

// Doze lets what the client sends next wait in the kernel for up to the given time, so that many small
// messages wake the server once. It is for the handler of a stream whose messages are in no hurry, and
// does nothing while the connection has other work.
func Doze(ctx context.Context, longest time.Duration) { dozerOf(ctx).doze(min(longest, LongestDoze)) }

// Dozer returns a switch for the connection of a stream that has brought a mux.Patient message. While it is on, such
// messages wait in the kernel. It does nothing over HTTP, whose clients cannot wake a server.
func Dozer(ctx context.Context) func(on bool) {
	call, _ := connect.CallInfoForServerContext(ctx)
	conn := dozerOf(ctx)
	return func(on bool) {
		switch {
		case conn == nil || call.Protocol != mux.Protocol:
		case on:
			conn.wakeAt(mux.WakeBytes)
		default:
			conn.wakeAt(1)
		}
	}
}

// dozingConn is a server's connection. Only doze, stopProbing and requested accept a nil one.
type dozingConn struct {
	net.Conn
	slot *listen.Conn
	// wakeAt sets how many bytes must wait before the reader is woken.
	wakeAt func(bytes int)
	// brake is the reader's.
	brake memlimit.Brake

	mu     sync.Mutex
	dozing bool
	// alarm ends the latest doze. It is nil until the first.
	alarm      *time.Timer
	awakeUntil time.Time
	// dozedBytes have been read since the latest doze began.
	dozedBytes int

	// writing guards credit, which has the window updates that wait for the end of a doze.
	writing sync.Mutex
	credit  []byte
}

type dozerKey struct{}

func withDozer(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, dozerKey{}, conn.(*tls.Conn).NetConn())
}

// dozerOf returns nil unless the request's connection came from Listen.
func dozerOf(ctx context.Context) *dozingConn {
	c, _ := ctx.Value(dozerKey{}).(*dozingConn)
	return c
}

func (c *dozingConn) doze(length time.Duration) {
	if c == nil || length <= 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dozing || time.Now().Before(c.awakeUntil) {
		return
	}
	c.dozing, c.dozedBytes = true, 0
	c.wakeAt(dozeBytes)
	c.alarm = time.AfterFunc(length, func() { c.rouse(0) })
}

// stopProbing is for a ledger's links, which are many and mostly idle. A server awaits nothing on them, and finds a
// cut when it next sends or pings.
func (c *dozingConn) stopProbing() {
	if c != nil {
		_ = c.slot.Conn.(interface{ SetKeepAlive(bool) error }).SetKeepAlive(false) // a failure costs only packets
	}
}

func (c *dozingConn) requested() {
	if c != nil {
		c.rouse(awakeAfterRequest)
	}
}

// rouse ends any doze, and allows no other for the given time. Until the first doze it does nothing,
// so the requests with which a client starts do not count.
func (c *dozingConn) rouse(awake time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.alarm == nil {
		return
	}
	if until := time.Now().Add(awake); until.After(c.awakeUntil) {
		c.awakeUntil = until
	}
	if c.dozing {
		c.dozing = false
		c.alarm.Stop()
		c.wakeAt(1)
		go func() { _, _ = c.Write(nil) }() // The reader reports a broken connection.
	}
}

// dozed counts bytes that were read, and reports whether the connection dozes and how many it has read meanwhile.
func (c *dozingConn) dozed(bytes int) (dozing bool, total int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dozedBytes += bytes
	return c.dozing, c.dozedBytes
}

func (c *dozingConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	c.brake.Pass(count)
	if dozing, total := c.dozed(count); dozing && total >= mostDozedBytes {
		c.rouse(0)
	}
	return count, err
}

// Write sends the credit that waits first.
func (c *dozingConn) Write(data []byte) (int, error) {
	if len(data) >= responseBytes {
		c.rouse(awakeAfterResponse)
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	switch dozing, _ := c.dozed(0); {
	case dozing && len(data) == creditRecordBytes:
		c.credit = append(c.credit, data...)
		return len(data), nil
	case len(c.credit) > 0:
		credit := c.credit
		c.credit = nil
		written, err := c.Conn.Write(append(credit, data...))
		return max(written-len(credit), 0), err
	}
	return c.Conn.Write(data)
}

// Widen is that of the tuned connection, where the system has one.
func (c *dozingConn) Widen(bytes int) {
	if tuned, is := c.Conn.(interface{ Widen(bytes int) }); is {
		tuned.Widen(bytes)
	}
}
