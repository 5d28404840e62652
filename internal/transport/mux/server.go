package mux

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/wake"
)

// requestWait is the silence after which a request is given up.
const requestWait = time.Minute

// A Server answers calls on connections that its owner accepts.
type Server struct {
	Config
	Services *connect.Server
	Logger   *slog.Logger
	// Admit, if set, is asked before any of a call is read, and must not block.
	Admit func(procedure string) (Admission, error)
}

// An Admission is the terms of one call. Each field is optional, and no function may block.
type Admission struct {
	// RequestBytes lowers the bound on the call's messages.
	RequestBytes int
	// Hold is told of each message's bytes before they are read or queued, and of their negative when they are let go.
	Hold func(bytes int)
	// Refund is called once the call holds no more memory, which is after its answer has been written. It settles
	// whatever Hold has not.
	Refund func()
}

// Serve answers calls on a socket until it fails or ctx ends, which every handler's context derives
// from. It closes the socket, and returns once the handlers have. A call's TransportInfo is the socket.
func (server *Server) Serve(ctx context.Context, socket net.Conn) {
	c := newConn(ctx, socket, server.Config)
	var handlers sync.WaitGroup
	c.accept = func(call uint32, procedure string) error {
		admission, refusal := server.admit(len(c.streams), procedure)
		if refusal != nil {
			c.chat(call, kindEnd, encodeStatus(refusal))
			return nil
		}
		s := c.newStream(c.ctx, call)
		s.limit, s.admission = min(cmp.Or(admission.RequestBytes, s.limit), s.limit), admission
		s.users.Store(1)
		handlers.Go(func() { server.handle(s, procedure) })
		return nil
	}
	c.run()
	handlers.Wait()
	unuse(c.answered)
	if side, joins := errors.AsType[joining](context.Cause(c.ctx)); joins {
		server.serveSide(ctx, socket, side)
	}
}

func (server *Server) admit(running int, procedure string) (Admission, error) {
	switch {
	case running >= maxCalls:
		return Admission{}, connect.Errorf(connect.CodeUnavailable, "%d calls are already running on this connection",
			maxCalls)
	case server.Admit == nil:
		return Admission{}, nil
	}
	return server.Admit(procedure)
}

func (server *Server) handle(s *stream, procedure string) {
	wake.Deepen()
	var err error = connect.NewError(connect.CodeInternal, "the handler failed")
	defer func() {
		if cause := recover(); cause != nil {
			server.Logger.Error("panic in a handler", "procedure", procedure, "panic", cause,
				"stack", string(debug.Stack()))
		}
		s.cancel()
		c := s.conn
		c.mu.Lock()
		s.finish(io.EOF)
		c.queue(s.call, kindEnd, encodeStatus(err))
		c.answered = append(c.answered, s)
		c.mu.Unlock()
		c.flush()
	}()
	info := &connect.CallInfo{Protocol: Protocol, Codec: connect.CodecNameProto, TransportInfo: s.conn.socket}
	for spec := range server.Services.Specs() {
		if spec.Procedure == procedure {
			info.Spec = spec
		}
	}
	err = server.Services.Call(s.ctx, procedure, info, serverStream{s, info.Spec.StreamType})
}

type serverStream struct {
	*stream
	kind connect.StreamType
}

// Receive gives up on a call whose only request does not come.
func (s serverStream) Receive(message any) error {
	if s.kind&connect.StreamTypeClient == 0 {
		defer s.conn.whileMoving(requestWait, s.stall)()
	}
	return s.stream.Receive(message)
}

func (serverStream) SendHeaders() error { return nil }

// Send leaves a call's only response in the queue, to share a write with the end of the call.
func (s serverStream) Send(message any) error {
	err := s.queueMessage(message)
	if s.kind&connect.StreamTypeServer != 0 {
		s.conn.flush()
	}
	return err
}
