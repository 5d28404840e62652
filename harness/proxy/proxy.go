// Package proxy is a TCP link that can be slowed or cut, in either direction, with no privileges.
//
// A cut is silent. Neither end sees a reset or a close, and what is sent waits, as it would for a
// retransmission: it arrives in order if the connection outlives the cut.
package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	readBytes = 16 << 10
	// A sender blocks once this many reads wait in one direction.
	mostChunks = 512
)

// Condition is the state of one direction.
type Condition struct {
	Cut   bool
	Delay time.Duration
}

// Proxy passes connections on to one server.
type Proxy struct {
	listener net.Listener
	server   string
	up, down gate
	spoil    func(error)
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// Start listens on a free loopback port. It calls spoil if it lacks the open files for a connection, which would
// otherwise pass for a fault of the network.
func Start(server string, spoil func(error)) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, server: server, spoil: spoil, stop: stop}
	p.Set(Condition{}, Condition{})
	p.running.Go(func() {
		for ctx.Err() == nil {
			if client, err := listener.Accept(); err == nil {
				p.running.Go(func() { p.serve(ctx, client) })
			} else {
				p.noteShortage(err)
				wait(ctx, nil, time.Now().Add(10*time.Millisecond))
			}
		}
	})
	return p, nil
}

func (p *Proxy) noteShortage(err error) {
	if errors.Is(err, syscall.EMFILE) {
		p.spoil(fmt.Errorf("the proxies need a higher limit on open files, or more hosts: %w", err))
	}
}

// Address is where clients connect.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Set changes the conditions towards the server and back, for open connections too.
func (p *Proxy) Set(up, down Condition) {
	p.up.set(up)
	p.down.set(down)
}

// Close ends every connection.
func (p *Proxy) Close() {
	p.stop()
	_ = p.listener.Close()
	p.running.Wait()
}

// chunk is one read. One without data is the end of the stream.
type chunk struct {
	data []byte
	at   time.Time
}

func (p *Proxy) serve(ctx context.Context, client net.Conn) {
	var pumps sync.WaitGroup
	defer pumps.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	clientOpen, clientClosed := context.WithCancel(ctx)
	up := make(chan chunk, mostChunks)
	pumps.Go(func() { read(ctx, client, up, clientClosed) })
	// A connection that is made and given up during a cut never reaches the server.
	if !p.up.pass(ctx, clientOpen.Done(), time.Now()) {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", p.server)
	if err != nil {
		p.noteShortage(err)
		p.down.pass(ctx, clientOpen.Done(), time.Now())
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	serverOpen, serverClosed := context.WithCancel(ctx)
	down := make(chan chunk, mostChunks)
	pumps.Go(func() { read(ctx, server, down, serverClosed) })
	pumps.Go(func() {
		defer stop()
		p.down.write(ctx, down, client, clientOpen.Done())
	})
	p.up.write(ctx, up, server, serverOpen.Done())
}

// read goes on during a cut, so that it learns of an end that has given up.
func read(ctx context.Context, from net.Conn, chunks chan<- chunk, closed func()) {
	defer closed()
	buffer := make([]byte, readBytes)
	for {
		size, _ := from.Read(buffer)
		select {
		case chunks <- chunk{slices.Clone(buffer[:size]), time.Now()}:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

// gate is one direction of every connection.
type gate struct {
	mu        sync.Mutex
	condition Condition
	changed   chan struct{}
}

func (g *gate) set(condition Condition) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.changed != nil {
		close(g.changed)
	}
	g.condition, g.changed = condition, make(chan struct{})
}

// write returns when the connection as a whole should end: its sender's close has got through, or
// both ends have closed.
func (g *gate) write(ctx context.Context, chunks <-chan chunk, to net.Conn, receiverClosed <-chan struct{}) {
	for {
		select {
		case next := <-chunks:
			passed := g.pass(ctx, receiverClosed, next.at)
			if len(next.data) == 0 {
				return
			}
			if passed {
				_, _ = to.Write(next.data) // The other direction carries the news of a failure.
			}
		case <-ctx.Done():
			return
		}
	}
}

// pass waits until something sent at the given time gets through. During a cut, giveUp ends the wait.
func (g *gate) pass(ctx context.Context, giveUp <-chan struct{}, sent time.Time) bool {
	for ctx.Err() == nil {
		g.mu.Lock()
		condition, changed := g.condition, g.changed
		g.mu.Unlock()
		if !condition.Cut {
			if condition.Delay == 0 || wait(ctx, changed, sent.Add(condition.Delay)) {
				return true
			}
			continue
		}
		select {
		case <-changed:
		case <-giveUp:
			return false
		case <-ctx.Done():
		}
	}
	return false
}

// wait reports whether the time came first.
func wait(ctx context.Context, changed <-chan struct{}, until time.Time) bool {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-changed:
	case <-ctx.Done():
	}
	return false
}
