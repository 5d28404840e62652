package main

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"tidewater.example/ferry/harness/enginesim/seeded"
	"tidewater.example/ferry/internal/transport/socket"
	"tidewater.example/ferry/internal/transport/wake"
)

// network is TCP between machines: a connection's bytes may be late, or end early, but are never lost in the middle.
// Its buffers have no bound, so a writer never waits.
type network struct {
	world     *world
	listeners map[string]*listener
	// conns has each end that its process has not closed.
	conns []*conn
	// cutUntil is when a route next carries anything.
	cutUntil map[route]time.Duration
}

// route is one direction between two machines.
type route struct{ from, to *machine }

// arrival is when something that is sent now reaches the other end.
func (n *network) arrival(r route) time.Duration {
	latency := n.world.shape.latency
	return max(n.world.now(), n.cutUntil[r]) + between(latency/2, 2*latency)
}

// cut holds up a route. Connections that have a user timeout give up meanwhile.
func (n *network) cut(r route, length time.Duration) {
	n.cutUntil[r] = max(n.cutUntil[r], n.world.now()+length)
	for _, c := range n.conns {
		if c.route == r && c.impatient && length > socket.CutTimeout {
			c.failAt(n.world.now() + socket.CutTimeout)
			c.peer.failAt(n.world.now() + socket.CutTimeout)
		}
	}
}

// reset breaks a route's connections, and loses what they carry.
func (n *network) reset(r route) {
	for _, c := range n.conns {
		if c.route == r {
			c.failAt(n.world.now())
			c.peer.failAt(n.arrival(r))
		}
	}
}

// release frees the sockets of a machine's process. A kernel that lives on sends what they hold, and closes them.
// Otherwise that is lost, and the peers hear nothing for a while.
func (n *network) release(m *machine, kernelLives bool) {
	for address, l := range n.listeners {
		if l.machine == m {
			delete(n.listeners, address)
		}
	}
	for _, c := range slices.Clone(n.conns) {
		if c.from != m {
			continue
		}
		_ = c.Close()
		if !kernelLives {
			c.peer.incoming = slices.DeleteFunc(c.peer.incoming, func(p packet) bool { return p.at > n.world.now() })
			c.peer.failAt(n.world.now() + spread(10*time.Millisecond, socket.CutTimeout))
		}
	}
}

func (n *network) dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	w := n.world
	if dialer.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
	}
	out := route{w.machineOf[seeded.Current()], w.machineAt[address]}
	back := route{out.to, out.from}
	if !wake.Sleep(ctx, n.arrival(out)-w.now()) || !wake.Sleep(ctx, n.arrival(back)-w.now()) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	l := n.listeners[address]
	if l == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	client, server := n.newConn(out, dialer), n.newConn(back, dialer)
	client.peer, server.peer = server, client
	l.waiting = append(l.waiting, server)
	wake.Raise(l.changed)
	return client, nil
}

func (n *network) listen(m *machine, address string) net.Listener {
	n.listeners[address] = &listener{network: n, machine: m, address: address, changed: wake.NewSignal()}
	return n.listeners[address]
}

type listener struct {
	network *network
	machine *machine
	address string
	waiting []*conn
	changed wake.Signal
}

func (l *listener) Accept() (net.Conn, error) {
	for l.network.listeners[l.address] == l {
		if len(l.waiting) > 0 {
			c := l.waiting[0]
			l.waiting = l.waiting[1:]
			return c, nil
		}
		<-l.changed
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if l.network.listeners[l.address] == l {
		delete(l.network.listeners, l.address)
	}
	for _, c := range l.waiting {
		_ = c.Close()
	}
	wake.Raise(l.changed)
	return nil
}

func (l *listener) Addr() net.Addr { return new(net.TCPAddr) }

// conn is one end of a connection. It has one reader at a time.
type conn struct {
	network *network
	route
	peer      *conn
	impatient bool

	incoming []packet
	// fails and deadline are times of the run, or never.
	fails, deadline time.Duration
	closed          bool
	changed         wake.Signal
}

// packet with no data ends the stream.
type packet struct {
	at   time.Duration
	data []byte
}

const never = 1000 * time.Hour

func (n *network) newConn(r route, dialer *net.Dialer) *conn {
	c := &conn{
		network: n, route: r, impatient: dialer.KeepAliveConfig.Enable, fails: never, deadline: never,
		changed: wake.NewSignal(),
	}
	n.conns = append(n.conns, c)
	return c
}

func (c *conn) failAt(at time.Duration) {
	c.fails = min(c.fails, at)
	wake.Raise(c.changed)
}

func (c *conn) err() error {
	if c.closed {
		return net.ErrClosed
	}
	if c.fails <= c.network.world.now() {
		return &net.OpError{Op: "use", Net: "tcp", Err: syscall.ECONNRESET}
	}
	return nil
}

func (c *conn) Read(into []byte) (int, error) {
	for {
		if err := c.err(); err != nil {
			return 0, err
		}
		now, next := c.network.world.now(), min(c.fails, c.deadline)
		if c.deadline <= now {
			return 0, os.ErrDeadlineExceeded
		}
		if len(c.incoming) > 0 {
			if c.incoming[0].at <= now {
				return c.take(into)
			}
			next = min(next, c.incoming[0].at)
		}
		timer := time.NewTimer(next - now)
		select {
		case <-c.changed:
		case <-timer.C:
		}
		timer.Stop()
	}
}

func (c *conn) take(into []byte) (int, error) {
	first := &c.incoming[0]
	if first.data == nil {
		return 0, io.EOF
	}
	count := copy(into, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		c.incoming = c.incoming[1:]
	}
	return count, nil
}

func (c *conn) Write(data []byte) (int, error) {
	if err := c.err(); err != nil || len(data) == 0 {
		return 0, err
	}
	c.send(slices.Clone(data))
	return len(data), nil
}

func (c *conn) send(data []byte) {
	at := c.network.arrival(c.route)
	c.network.world.trace.mix(at, data)
	c.peer.incoming = append(c.peer.incoming, packet{at, data})
	wake.Raise(c.peer.changed)
}

func (c *conn) Close() error {
	if !c.closed {
		c.closed = true
		c.network.conns = slices.DeleteFunc(c.network.conns, func(other *conn) bool { return other == c })
		c.send(nil)
		wake.Raise(c.changed)
	}
	return nil
}

func (c *conn) SetReadDeadline(at time.Time) error {
	c.deadline = never
	if !at.IsZero() {
		c.deadline = c.network.world.now() + min(time.Until(at), never)
	}
	wake.Raise(c.changed)
	return nil
}

func (c *conn) SetDeadline(at time.Time) error { return c.SetReadDeadline(at) }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
func (*conn) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (*conn) RemoteAddr() net.Addr             { return new(net.TCPAddr) }

// SyscallConn tells package socket that there is no descriptor to tune.
func (*conn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
