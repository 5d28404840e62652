package mux

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
)

// A Transport is a connect.Transport to one server. It has at most one main connection, made when a call
// needs it and ended after Config.Ping without one. It is safe for concurrent use.
type Transport struct {
	config Config
	dial   func(context.Context) (net.Conn, error)
	// life ends at Close.
	life    context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup
	moved   atomic.Int64
	awaited *awaited
	open    atomic.Pointer[conn]
	// undialed says that the last dial to end failed.
	undialed atomic.Bool

	mu     sync.Mutex
	latest *attempt
}

// An attempt is one dial, which outlives any caller that gives up on it.
type attempt struct {
	done chan struct{}
	conn *conn
	err  error
}

func (a *attempt) failed() bool {
	select {
	case <-a.done:
		return a.err != nil || a.conn.ctx.Err() != nil
	default:
		return false
	}
}

var errClosed = errors.New("the client is closed")

// NewTransport does no I/O. The dial must have a timeout of its own.
func NewTransport(dial func(context.Context) (net.Conn, error), config Config) *Transport {
	t := &Transport{config: config, dial: dial}
	t.awaited = t.newAwaited()
	t.life, t.end = context.WithCancelCause(context.Background())
	return t
}

// Close fails the calls in progress and all later ones.
func (t *Transport) Close() {
	t.mu.Lock()
	t.end(errClosed)
	t.mu.Unlock()
	t.running.Wait()
}

// OutOfReach reports whether the server is silent, or the last dial to it failed.
func (t *Transport) OutOfReach() bool { return t.undialed.Load() || t.Silent() }

func (t *Transport) attempt() (*attempt, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life.Err() != nil {
		return nil, errClosed
	}
	if t.latest == nil || t.latest.failed() {
		a := &attempt{done: make(chan struct{})}
		t.latest = a
		t.running.Go(func() {
			defer t.awaited.Heard() // The next connection is judged afresh.
			var socket net.Conn
			began := time.Now()
			socket, a.err = t.dial(t.life)
			if t.undialed.Store(a.err != nil); a.err != nil {
				close(a.done)
				return
			}
			t.awaited.hearUnderTLS(socket)
			a.conn = newConn(t.life, socket, t.config)
			a.conn.moved, a.conn.awaited = &t.moved, t.awaited
			a.conn.sides.dial, a.conn.sides.dialled = t.dial, time.Since(began)
			t.open.Store(a.conn)
			defer t.open.CompareAndSwap(a.conn, nil)
			if t.awaited.Heard(); t.config.Silent != nil {
				t.awaited.Measure()
			}
			close(a.done)
			a.conn.run()
		})
	}
	return t.latest, nil
}

// NewClientStream implements connect.Transport. It waits for the connection.
func (t *Transport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	a, err := t.attempt()
	if err == nil {
		if !wait(ctx, a.done, nil) || ctx.Err() != nil {
			return nil, remote(contextError(ctx))
		}
		err = a.err
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err).WithRemote()
	}

	c := a.conn
	c.mu.Lock()
	if errors.Is(context.Cause(c.ctx), errUnused) {
		c.mu.Unlock()
		return t.NewClientStream(ctx, spec)
	}
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, remote(c.lost())
	}
	for c.lastCall++; c.streams[c.lastCall] != nil; { // the numbers wrap round, past any long stream
		c.lastCall++
	}
	s := &clientStream{stream: c.newStream(ctx, c.lastCall), spec: spec}
	s.limit = cmp.Or(t.config.AnswerBytes[spec.Procedure], s.limit)
	c.queue(s.call, kindOpen, []byte(spec.Procedure))
	s.unwatch = context.AfterFunc(s.ctx, s.leave)
	if silence, bounded := ctx.Value(silenceKey{}).(time.Duration); bounded {
		context.AfterFunc(s.ctx, c.whileMoving(silence, s.stall))
	}
	return s, nil
}

type clientStream struct {
	*stream
	spec    connect.Spec
	unwatch func() bool
	// sendClosed belongs to the goroutine that sends.
	sendClosed bool
	// These belong to the goroutine that receives. over is what Receive returns from now on.
	receiving bool
	over      error
}

func (s *clientStream) SendHeaders() error {
	s.conn.flush()
	return nil
}

// Send leaves a call's only request in the queue, to share a write with CloseSend.
func (s *clientStream) Send(message any) error {
	if s.sendClosed {
		return io.EOF
	}
	err := s.queueMessage(message)
	if s.spec.StreamType&connect.StreamTypeClient != 0 {
		s.conn.flush()
	}
	return remote(err)
}

func (s *clientStream) CloseSend() error {
	if !s.sendClosed {
		s.sendClosed = true
		s.conn.send(s.call, kindEnd, nil)
	}
	return nil
}

func (s *clientStream) Receive(message any) error {
	if s.over != nil {
		return s.over
	}
	if !s.receiving && s.spec.StreamType&connect.StreamTypeClient != 0 {
		s.conn.flush() // opens a call that has sent nothing yet
	}
	s.receiving = true
	err := s.stream.Receive(message)
	if s.spec.StreamType&connect.StreamTypeServer == 0 {
		err, s.over = s.onlyResponse(err), io.EOF
	}
	if err != nil {
		s.over = remote(err)
	}
	if s.over != nil {
		s.release()
	}
	return remote(err)
}

// onlyResponse goes on to the end of the call, which may yet be a failure.
func (s *clientStream) onlyResponse(err error) error {
	if err == nil {
		_, err = s.next()
		if errors.Is(err, io.EOF) {
			return nil
		}
	}
	if err == nil || errors.Is(err, io.EOF) {
		return connect.NewError(connect.CodeInternal, "the server did not send exactly one response")
	}
	return err
}

func (s *clientStream) Close() error {
	s.release()
	return nil
}

func (s *clientStream) release() {
	if s.unwatch() {
		s.leave()
	}
	s.cancel()
}

func (s *clientStream) leave() {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.finished {
		s.finish(connect.NewError(connect.CodeCanceled, "the call is closed"))
		c.queue(s.call, kindCancel, nil)
		c.flush()
	}
}

// remote marks an error as the outcome of a call, so that a handler which returns it does not pass it on.
func remote(err error) error {
	if own, ok := errors.AsType[*connect.Error](err); ok {
		return own.WithRemote()
	}
	return err
}
