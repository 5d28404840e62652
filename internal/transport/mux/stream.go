package mux

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/gauge"
)

// A stream is either end of one call. One goroutine may send while another receives.
type stream struct {
	conn *conn
	call uint32
	ctx  context.Context
	end  context.CancelCauseFunc
	// readable and writable have a value when a waiting Receive or Send should look again.
	readable, writable chan struct{}

	inbox []parcel
	// ended is what Receive returns once the inbox is empty.
	ended error
	// owed is the credit that the peer has used, and read the part of it that is ready to be returned.
	owed, read int
	credit     int
	// window is the most that the peer may owe, and taken what it follows.
	window int
	taken  gauge.Gauge
	// limit bounds each message that arrives.
	limit int
	// admission is a server's. It is refunded once users is zero: the answer is written, and no message is half read.
	admission Admission
	users     atomic.Int32
	// inHand is what the last message received holds, until the next is asked for. It needs no lock.
	inHand int
	// finished means that the connection has forgotten the call.
	finished bool
	// patient says that a Patient message has been received. It needs no lock.
	patient atomic.Bool
}

// A parcel is a message that has arrived. One that is too large has only its length.
type parcel struct {
	body   []byte
	length int
}

// newStream is called under the lock, as are the methods up to Receive.
func (c *conn) newStream(ctx context.Context, call uint32) *stream {
	s := &stream{
		conn: c, call: call, credit: creditBytes, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
		limit: c.config.MaxMessageBytes, window: creditBytes,
	}
	s.ctx, s.end = context.WithCancelCause(ctx)
	c.streams[call] = s
	return s
}

func (s *stream) arrive(p parcel) error {
	if s.owed >= s.window || s.ended != nil {
		return errProtocol
	}
	s.inbox, s.owed = append(s.inbox, p), s.owed+p.length+messageCharge
	wake.Raise(s.readable)
	return nil
}

func (s *stream) endInput(err error) {
	if s.ended == nil {
		s.ended = err
	}
	wake.Raise(s.readable)
}

func (s *stream) finish(err error) {
	s.endInput(err)
	s.finished = true
	s.narrow()
	wake.Raise(s.writable)
	delete(s.conn.streams, s.call)
}

// take returns credit in large amounts, so that a quiet stream sends next to none.
func (s *stream) take() (p parcel) {
	p, s.inbox[0] = s.inbox[0], parcel{}
	if len(s.inbox) == 1 {
		s.inbox = s.inbox[:0]
	} else {
		s.inbox = s.inbox[1:]
	}
	s.read += p.length + messageCharge
	if s.read >= creditBytes/4 && s.ended == nil {
		s.returnCredit()
	}
	return p
}

func (s *stream) unuse() {
	if s.users.Add(-1) == 0 && s.admission.Refund != nil {
		s.admission.Refund()
	}
}

func (s *stream) hold(bytes int) {
	if s.admission.Hold != nil && bytes != 0 {
		s.admission.Hold(bytes)
	}
}

// heldBy is the memory of a message that arrives. One that is over the call's bound is not kept.
func (s *stream) heldBy(length int) int {
	if length > s.limit {
		return leastBufferBytes
	}
	return max(length, leastBufferBytes)
}

func (s *stream) cancel() { s.end(nil) }

var errStalled = errors.New("the connection has stopped moving")

func (s *stream) stall() { s.end(errStalled) }

// Receive implements connect.ServerStream.
func (s *stream) Receive(message any) error {
	s.hold(-s.inHand)
	s.inHand = 0
	p, err := s.next()
	if err != nil {
		return err
	}
	s.inHand = s.heldBy(p.length)
	if p.length != len(p.body) {
		return connect.Errorf(connect.CodeResourceExhausted, "a message of %d bytes is over the limit of %d", p.length,
			s.limit)
	}
	defer spare.Put(p.body)
	if err := s.conn.config.Decode(p.body, message.(proto.Message)); err != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "cannot decode the message: %v", err)
	}
	if isPatient(message) {
		s.patient.Store(true)
	}
	return nil
}

func (s *stream) next() (parcel, error) {
	for ; s.ctx.Err() == nil; wait(s.ctx, s.readable, nil) {
		s.conn.mu.Lock()
		if len(s.inbox) > 0 {
			defer s.conn.mu.Unlock()
			return s.take(), nil
		}
		ended := s.ended
		s.conn.mu.Unlock()
		if ended != nil {
			return parcel{}, ended
		}
	}
	return parcel{}, contextError(s.ctx)
}

// queueMessage waits for credit and room, and leaves the flush to its caller. It returns io.EOF if
// the call is over.
func (s *stream) queueMessage(message any) error {
	c, length := s.conn, proto.Size(message.(proto.Message))
	s.hold(length)
	for s.ctx.Err() == nil {
		c.mu.Lock()
		room := c.crowded()
		if s.finished || (s.credit > 0 && room == nil) {
			defer c.mu.Unlock()
			return s.encode(message.(proto.Message), length)
		}
		c.mu.Unlock()
		wait(s.ctx, s.writable, room)
	}
	return contextError(s.ctx)
}

// encode writes straight into the connection's queue, so a message is copied once before TLS has it.
func (s *stream) encode(message proto.Message, length int) error {
	if s.finished {
		return io.EOF
	}
	c := s.conn
	c.out = grow(c.out, headerBytes+length)
	out, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(header{
		uint32(length), s.call, kindMessage,
	}.append(c.out), message)
	if err != nil {
		return connect.Errorf(connect.CodeInternal, "cannot encode the message: %v", err)
	}
	c.out, s.credit = out, s.credit-length-messageCharge
	if s.admission.Hold != nil {
		c.unwritten = append(c.unwritten, unwritten{s, length})
	}
	if isPatient(message) {
		c.mayDoze = true
	} else {
		c.urgent = true
	}
	return nil
}

func contextError(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), errStalled) {
		return connect.NewError(connect.CodeDeadlineExceeded, errStalled.Error())
	}
	code := connect.CodeCanceled
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	}
	return connect.NewError(code, ctx.Err().Error()).WithCause(ctx.Err())
}

// encodeStatus follows Connect's rule that only the handler's own *connect.Error is shown to the client.
func encodeStatus(err error) []byte {
	if err == nil {
		return []byte{0}
	}
	own, ok := errors.AsType[*connect.Error](err)
	if !ok || own.IsRemote() {
		return []byte{byte(connect.CodeUnknown)}
	}
	text := own.Message()
	return append([]byte{byte(own.Code())}, text[:min(len(text), maxTextBytes)]...)
}

// ErrAnswered is the cause of a failure that the server has sent. So the call is over there, which a lost connection
// leaves open.
var ErrAnswered = errors.New("the server has ended the call")

func decodeStatus(body []byte) error {
	if body[0] == 0 {
		return io.EOF
	}
	return connect.NewError(connect.Code(body[0]), strings.ToValidUTF8(string(body[1:]), "")).WithCause(ErrAnswered)
}
