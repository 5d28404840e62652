package mux

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/transport/wake"
)

// A conn is either end of a connection.
type conn struct {
	socket net.Conn
	config Config
	// accept starts a call. Only a server has it.
	accept func(call uint32, procedure string) error
	// awaited is a client's.
	awaited *awaited
	// ctx ends with the connection, and its cause says why.
	ctx  context.Context
	fail context.CancelCauseFunc

	born time.Time
	// heard is the age of the connection when bytes last arrived.
	heard atomic.Int64
	// keptUntil is the age up to which it lasts without a call.
	keptUntil atomic.Int64
	// moved is as Transport.Moved. unreceipted is the reader's count of the bytes that it has not told the peer of
	// since the age receiptedAt.
	moved       *atomic.Int64
	unreceipted int
	receiptedAt time.Duration
	// timers guards those of whileMoving.
	timers sync.Mutex
	// queued has a value when the writer should look.
	queued chan struct{}
	// first is the reader's, and says that it is at the connection's first frame.
	first              bool
	sides              sides
	sending, receiving spreading

	// mu also guards the streams' own fields.
	mu       sync.Mutex
	streams  map[uint32]*stream
	lastCall uint32
	// out is the frames that wait for the socket, or nil. room is closed when the writer takes them.
	out  []byte
	room chan struct{}
	// answered are the calls whose ends are in out, and chatter is the part of it that belongs to no call.
	answered []*stream
	chatter  int
	// unwritten are the messages in out that their calls hold.
	unwritten []unwritten
	// mayDoze says that the peer has had a patient message, and urgent that out has something else.
	mayDoze, urgent bool
}

type unwritten struct {
	stream *stream
	length int
}

func newConn(ctx context.Context, socket net.Conn, config Config) *conn {
	c := &conn{
		socket: socket, config: config, born: time.Now(), queued: make(chan struct{}, 1), streams: map[uint32]*stream{},
		moved: new(atomic.Int64), first: true,
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	return c
}

// run serves the connection until it fails or its context ends.
func (c *conn) run() {
	var halves sync.WaitGroup
	halves.Go(func() {
		err := c.read()
		c.drainPatient(err)
		c.fail(err)
	})
	halves.Go(func() { c.fail(c.write()) })
	c.fail(c.watch())
	if !errors.As(context.Cause(c.ctx), new(joining)) {
		hangUp(c.socket)
	}
	halves.Wait()
	c.sides.dialling.Wait()

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		s.finish(c.lost())
	}
}

func (c *conn) lost() error {
	return connect.Errorf(connect.CodeUnavailable, "connection to %s lost: %v", c.socket.RemoteAddr(),
		context.Cause(c.ctx))
}

// watch finds a peer whose kernel answers though its process does not.
func (c *conn) watch() error {
	timer := time.NewTimer(c.config.Ping)
	defer timer.Stop()
	for pinged := time.Duration(0); ; {
		select {
		case <-c.ctx.Done():
			return nil
		case <-timer.C:
		}
		now, heard := time.Since(c.born), time.Duration(c.heard.Load())
		switch {
		case heard < pinged:
			return errors.New("no answer to a ping")
		case now-heard < c.config.Ping:
			timer.Reset(heard + c.config.Ping - now)
		case c.endIfUnused():
			return nil
		default:
			pinged = now
			c.send(0, kindPing, nil)
			timer.Reset(c.config.PingTimeout)
		}
	}
}

var errUnused = errors.New("no call uses it")

// endIfUnused ends a client's connection that has no call, which would otherwise be pinged for ever.
func (c *conn) endIfUnused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	unused := c.accept == nil && len(c.streams) == 0 && int64(time.Since(c.born)) >= c.keptUntil.Load()
	if unused {
		c.fail(errUnused)
	}
	return unused
}

// queue adds a frame, under the lock. It goes out at the next flush.
func (c *conn) queue(call uint32, k kind, body []byte) {
	c.out = append(header{uint32(len(body)), call, k}.append(grow(c.out, headerBytes+len(body))), body...)
	c.urgent = true
}

// chat queues a frame that no call is charged for, under the lock.
func (c *conn) chat(call uint32, k kind, body []byte) {
	c.queue(call, k, body)
	c.chatter += headerBytes + len(body)
	c.flush()
}

func (c *conn) flush() { wake.Raise(c.queued) }

func (c *conn) send(call uint32, k kind, body []byte) {
	c.mu.Lock()
	c.queue(call, k, body)
	c.mu.Unlock()
	c.flush()
}

// crowded returns, under the lock, nil if the queue has room, and otherwise what to wait for.
func (c *conn) crowded() <-chan struct{} {
	if len(c.out) < queueBytes && c.chatter < chatterBytes {
		return nil
	}
	if c.room == nil {
		c.room = make(chan struct{})
		c.flush()
	}
	return c.room
}

func (c *conn) write() error {
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-c.queued:
		}
		c.mu.Lock()
		out, answered, held, padded := c.out, c.answered, c.unwritten, c.mayDoze && c.urgent
		spread, mayDoze := len(out) >= largeBytes && c.sides.ready() && c.sending.take(&c.sides), c.mayDoze
		if c.room != nil {
			close(c.room)
		}
		c.out, c.room, c.urgent, c.answered, c.unwritten, c.chatter = nil, nil, false, nil, nil, 0
		c.mu.Unlock()
		if out == nil {
			continue
		}
		c.noteBulk(len(out))
		var err error
		switch {
		case spread:
			err = c.writeSpread(out, mayDoze)
		case padded:
			_, err = c.writePadded(out)
		default:
			_, err = c.socket.Write(out)
		}
		for _, message := range held {
			message.stream.hold(-message.length)
		}
		if unuse(answered); err != nil {
			return err
		}
		spare.Put(out)
	}
}

func unuse(streams []*stream) {
	for _, s := range streams {
		s.unuse()
	}
}

// Read counts any bytes as a sign of life, since a large message may take longer than a ping may.
func (c *conn) Read(into []byte) (int, error) {
	var from io.Reader = c.socket
	if c.receiving.left > 0 {
		from = &c.receiving
	}
	n, err := from.Read(into)
	c.heard.Store(int64(time.Since(c.born)))
	if c.awaited != nil {
		c.awaited.heardPart()
	}
	return n, err
}

func (c *conn) read() error {
	var encoded [headerBytes]byte
	for {
		if c.awaited != nil {
			c.awaited.midway.Store(false)
		}
		if _, err := io.ReadFull(c, encoded[:]); err != nil {
			return err
		}
		var (
			h    = decodeHeader(&encoded)
			body []byte
			err  error
		)
		switch {
		case h.kind != kindMessage && h.length > maxTextBytes+1:
			err = errProtocol
		case h.kind == kindMessage:
			body, err = c.readMessage(h)
		default:
			body, err = readBody(c, int(h.length))
		}
		if err == nil {
			err = c.dispatch(h, body)
		}
		if err != nil {
			return err
		}
		if c.first = false; h.kind != kindMessage {
			spare.Put(body)
		} else if h.length >= largeBytes {
			c.noteBulk(int(h.length))
			// Its receiver goes first, so that a burst waits in the kernel and passes through one buffer.
			runtime.Gosched()
		}
	}
}

// readMessage keeps nothing of a message that is over its call's bound, or whose call is over.
func (c *conn) readMessage(h header) (body []byte, err error) {
	c.mu.Lock()
	s := c.streams[h.call]
	if s != nil {
		s.users.Add(1)
		defer s.unuse()
	}
	c.mu.Unlock()
	if s != nil {
		s.hold(s.heldBy(int(h.length)))
	}
	if c.accept != nil && h.length > maxTextBytes {
		defer c.whileMoving(requestWait, func() { c.fail(errStalled) })()
	}
	if s == nil || int64(h.length) > int64(s.limit) {
		_, err = io.CopyN(io.Discard, bodyReader{c}, int64(h.length))
		return nil, err
	}
	return readBody(bodyReader{c}, int(h.length))
}

func (c *conn) dispatch(h header, body []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	server := c.accept != nil
	// A server takes no more work from a client that does not read. A client never waits here, or both might.
	for room := c.crowded(); server && room != nil; room = c.crowded() {
		c.mu.Unlock()
		if !wait(c.ctx, room, nil) {
			c.mu.Lock()
			return nil
		}
		c.mu.Lock()
	}
	s := c.streams[h.call]
	switch {
	case h.kind == kindPing:
		// With a crowded queue the peer is about to hear plenty.
		if c.crowded() == nil {
			c.chat(0, kindPong, nil)
		}
	case h.kind == kindPong && len(body) == 4 && !server:
		c.moved.Add(int64(binary.BigEndian.Uint32(body)))
	case h.kind == kindPong && len(body) == 0 && c.awaited != nil:
		c.awaited.Echoed()
	case h.kind == kindPong && h.call != 0 && len(body) >= len(token{}):
		return c.agree(h.call, body)
	case h.kind == kindPong:
	case h.kind == kindSpread:
		return c.beginSpread(body)
	case h.kind == kindOpen && server && s == nil:
		return c.accept(h.call, string(body))
	case h.kind == kindOpen, h.kind == 0, h.kind > kindPong:
		return errProtocol
	case s == nil: // This end has left the call.
	case h.kind == kindMessage:
		return s.arrive(parcel{body, int(h.length)})
	case h.kind == kindCredit && len(body) == 4:
		s.credit = min(widestCredit, s.credit+int(min(binary.BigEndian.Uint32(body), 1<<30)))
		wake.Raise(s.writable)
	case h.kind == kindEnd && server:
		s.endInput(io.EOF)
	case h.kind == kindEnd && len(body) > 0:
		s.finish(decodeStatus(body))
	case h.kind == kindCancel && server:
		s.cancel()
	default:
		return errProtocol
	}
	return nil
}

// wait reports whether either signal came before ctx ended.
func wait(ctx context.Context, signal, other <-chan struct{}) bool {
	select {
	case <-signal:
	case <-other:
	case <-ctx.Done():
		return false
	}
	return true
}
