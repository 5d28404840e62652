package mux

import (
	"context"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
)

// requestWait is the silence after which a request is given up.
const requestWait = time.Minute

// A Server answers calls on connections that its owner accepts.
type Server struct {
	Config
	Services *connect.Server
	Logger   *slog.Logger
	// Hold, if set, is called with each call's context, and its result when the call is over.
	Hold func(context.Context) (release func())
}

// Serve answers calls on a socket until it fails or ctx ends, which every handler's context derives
// from. It closes the socket, and returns once the handlers have. A call's TransportInfo is the socket.
func (server *Server) Serve(ctx context.Context, socket net.Conn) {
	c := newConn(ctx, socket, server.Config)
	var handlers sync.WaitGroup
	c.accept = func(call uint32, procedure string) error {
		if len(c.streams) >= maxCalls {
			c.queue(call, kindEnd,
				encodeStatus(connect.Errorf(connect.CodeUnavailable,
					"%d calls are already running on this connection", maxCalls)))
			c.flush()
			return nil
		}
		s := c.newStream(c.ctx, call)
		handlers.Go(func() { server.handle(s, procedure) })
		return nil
	}
	c.run()
	handlers.Wait()
}

func (server *Server) handle(s *stream, procedure string) {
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
		c.mu.Unlock()
		c.flush()
	}()
	if server.Hold != nil {
		defer server.Hold(s.ctx)()
	}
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
