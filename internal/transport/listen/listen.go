// Package listen bounds the connections of a server, so that leaked ones can neither use up the
// process's file descriptors nor keep anybody out.
//
// A connection is idle unless its server holds it for a request. At a bound, a new connection takes
// the place of the one that has been idle longest. If none is idle, the new one is closed.
package listen

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"syscall"

	"tidewater.example/ferry/internal/transport/memlimit"
)

// maxIdle bounds the memory of connections that do nothing. At idleBytes each, they also have no more than one part in
// idleParts of the process's.
const maxIdle, idleBytes, idleParts = 8192, 64 << 10, 8

// Limit returns a listener that keeps at most so many of a listener's connections, each a *Conn.
func Limit(tcp net.Listener, connections int) net.Listener {
	return LimitIdle(tcp, connections, memlimit.Part(idleParts, maxIdle*idleBytes)/idleBytes)
}

// LimitIdle is Limit with another bound on those that are idle.
func LimitIdle(tcp net.Listener, connections, idle int) net.Listener {
	return &listener{Listener: tcp, limit: connections, mostIdle: idle}
}

type listener struct {
	net.Listener
	limit, mostIdle int

	mu   sync.Mutex
	open int
	// idle holds a *Conn for each idle connection, the longest idle first.
	idle list.List
}

// Conn is a connection of a bounded listener.
type Conn struct {
	net.Conn
	owner *listener

	// The rest is guarded by the owner's mutex. place is nil while the connection is held, and once it is closed.
	holds  int
	place  *list.Element
	closed bool
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		conn := &Conn{Conn: raw, owner: l}
		surplus := l.add(conn)
		if surplus != nil {
			_ = surplus.Conn.Close()
		}
		if surplus != conn {
			return conn, nil
		}
	}
}

// add returns the connection to close in order to keep the bounds, if any.
func (l *listener) add(conn *Conn) (surplus *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	conn.place = l.idle.PushBack(conn)
	l.open++
	if l.open > l.limit || l.idle.Len() > l.mostIdle {
		surplus = l.idle.Front().Value.(*Conn)
		surplus.forget()
	}
	return surplus
}

// SyscallConn gives the socket, if there is one.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Hold keeps the connection from being closed for another, until Release.
func (c *Conn) Hold() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.holds++
	c.leaveIdle()
}

// Release ends one Hold.
func (c *Conn) Release() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.holds--
	if c.holds == 0 && !c.closed {
		c.place = c.owner.idle.PushBack(c)
	}
}

// Close closes the connection, and frees its place.
func (c *Conn) Close() error {
	c.owner.mu.Lock()
	c.forget()
	c.owner.mu.Unlock()
	return c.Conn.Close()
}

func (c *Conn) forget() {
	if !c.closed {
		c.closed = true
		c.owner.open--
		c.leaveIdle()
	}
}

func (c *Conn) leaveIdle() {
	if c.place != nil {
		c.owner.idle.Remove(c.place)
		c.place = nil
	}
}
