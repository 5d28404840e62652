package mux

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The tests run in synctest bubbles over pipes, which have no buffer: time is simulated, and a goroutine
// that is left behind or a wait that cannot end fails the test.

type blob = wrapperspb.BytesValue

var (
	config = Config{
		MaxMessageBytes: 6 << 20, Decode: proto.Unmarshal, Ping: 10 * time.Second, PingTimeout: 5 * time.Second,
	}

	echo  = connect.Spec{Procedure: "/echo", StreamType: connect.StreamTypeUnary}
	chat  = connect.Spec{Procedure: "/chat", StreamType: connect.StreamTypeBidi}
	flood = connect.Spec{Procedure: "/flood", StreamType: connect.StreamTypeServer}
)

// link is a client and its server.
type link struct {
	*connect.Client
	t         *testing.T
	transport *Transport
	server    *Server
	// socket is the server's end of the latest connection.
	socket                       *pausable
	dials, running, floodedBytes atomic.Int64
}

type pausable struct {
	net.Conn
	paused atomic.Bool
	writes atomic.Int64
	closed chan struct{}
	once   sync.Once
}

func (p *pausable) Read(into []byte) (int, error) {
	n, err := p.Conn.Read(into)
	if p.paused.Load() {
		<-p.closed
	}
	return n, err
}

func (p *pausable) Write(data []byte) (int, error) {
	p.writes.Add(1)
	return p.Conn.Write(data)
}

func (p *pausable) Close() error {
	p.once.Do(func() { close(p.closed) })
	return p.Conn.Close()
}

func (l *link) handle(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
	l.running.Add(1)
	defer l.running.Add(-1)
	for {
		var message blob
		if err := stream.Receive(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch string(message.Value) {
		case "refuse":
			return connect.NewError(connect.CodeNotFound, strings.Repeat("é", maxTextBytes))
		case "leak":
			return errors.New("a secret")
		case "forward":
			return connect.NewError(connect.CodeNotFound, "a secret").WithRemote()
		case "panic":
			panic("a secret")
		case "nothing":
			return nil
		case "hang":
			<-ctx.Done()
			return nil
		}
		for spec == flood && stream.Send(&message) == nil {
			l.floodedBytes.Add(int64(len(message.Value)))
		}
		if err := stream.Send(&message); err != nil {
			return err
		}
	}
}

func newLink(t *testing.T) *link {
	l := &link{
		t: t, server: &Server{Config: config, Services: connect.NewServer(), Logger: slog.New(slog.DiscardHandler)},
	}
	l.server.Ping = 3 * config.Ping
	for _, spec := range []connect.Spec{echo, chat, flood} {
		l.server.Services.Register(connect.Method{Spec: spec, Handler: l.handle})
	}
	var serving sync.WaitGroup
	l.transport = NewTransport(func(context.Context) (net.Conn, error) {
		l.dials.Add(1)
		near, far := net.Pipe()
		socket := &pausable{Conn: far, closed: make(chan struct{})}
		l.socket = socket
		serving.Go(func() { l.server.Serve(t.Context(), socket) })
		return near, nil
	}, config)
	l.Client = connect.NewClient(l.transport)
	t.Cleanup(serving.Wait)
	t.Cleanup(l.transport.Close)
	return l
}

func inBubble(t *testing.T, test func(*testing.T, *link)) {
	synctest.Test(t, func(t *testing.T) { test(t, newLink(t)) })
}

func (l *link) echo(ctx context.Context, value []byte) error {
	var response blob
	err := l.CallUnary(ctx, echo, &blob{Value: value}, &response)
	if err == nil && !bytes.Equal(response.Value, value) {
		l.t.Errorf("%d bytes came back as %d others", len(value), len(response.Value))
	}
	return err
}

func (l *link) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *link) want(err error, code connect.Code) {
	l.t.Helper()
	if got, ok := errors.AsType[*connect.Error](err); !ok || got.Code() != code || !got.IsRemote() ||
		strings.Contains(err.Error(), "secret") {
		l.t.Errorf("got %.200v, want a remote %s", err, code)
	}
}

func TestCallsShareOneConnection(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		var callers sync.WaitGroup
		for caller := range uint64(8) {
			callers.Go(func() {
				random := rand.NewChaCha8([32]byte{byte(caller)})
				for _, size := range []int{0, 1, 70_000, creditBytes + 1, 300} {
					value := make([]byte, size)
					_, _ = random.Read(value)
					if err := l.echo(t.Context(), value); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if callers.Wait(); l.dials.Load() != 1 {
			t.Errorf("%d connections were made", l.dials.Load())
		}
	})
}

func TestASmallCallIsAnsweredInOneWrite(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		l.must(l.echo(t.Context(), []byte("hello")))
		if synctest.Wait(); l.socket.writes.Load() != 1 {
			t.Errorf("the server wrote %d times", l.socket.writes.Load())
		}
	})
}

func TestAStreamKeepsOrderOverManyWindows(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		stream, err := l.CallClientStream(t.Context(), chat)
		l.must(err)
		const count = 200
		go func() {
			for i := range count {
				_ = stream.Send(&blob{Value: bytes.Repeat([]byte{byte(i)}, 100_000)})
			}
			_ = stream.CloseSend()
		}()
		for i := range count {
			var message blob
			if l.must(stream.Receive(&message)); message.Value[0] != byte(i) {
				t.Fatalf("message %d came in place of %d", message.Value[0], i)
			}
		}
		if err := stream.Receive(new(blob)); !errors.Is(err, io.EOF) {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestAFailedCallLeavesTheConnectionUp(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		for request, code := range map[string]connect.Code{
			"refuse": connect.CodeNotFound, "leak": connect.CodeUnknown, "forward": connect.CodeUnknown,
			"panic": connect.CodeInternal, "nothing": connect.CodeInternal,
			strings.Repeat("x", config.MaxMessageBytes): connect.CodeResourceExhausted,
		} {
			l.want(l.echo(t.Context(), []byte(request)), code)
		}
		l.want(l.CallUnary(t.Context(), connect.Spec{Procedure: "/unknown"}, new(blob), new(blob)),
			connect.CodeUnimplemented)
		if l.must(l.echo(t.Context(), nil)); l.dials.Load() != 1 {
			t.Errorf("%d connections were made", l.dials.Load())
		}
	})
}

func TestAnUnreadStreamIsBoundedAndHoldsUpNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		stream, err := l.CallServerStream(t.Context(), flood, &blob{Value: make([]byte, 1000)})
		l.must(err)
		if synctest.Wait(); l.floodedBytes.Load() == 0 || l.floodedBytes.Load() > creditBytes {
			t.Errorf("the server sent %d bytes that nobody read", l.floodedBytes.Load())
		}
		l.must(l.echo(t.Context(), nil))
		l.must(stream.Close())
		if synctest.Wait(); l.running.Load() != 0 {
			t.Error("the handler outlived its stream")
		}
	})
}

func TestTheEndOfAContextReachesTheHandler(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.want(l.echo(ctx, []byte("hang")), connect.CodeDeadlineExceeded)
		if synctest.Wait(); l.running.Load() != 0 {
			t.Error("the handler outlived its call")
		}
	})
}

func TestCallsPastTheLimitAreRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		ctx, cancel := context.WithCancel(t.Context())
		for range maxCalls {
			go func() { _ = l.echo(ctx, []byte("hang")) }()
		}
		synctest.Wait()
		l.want(l.echo(t.Context(), nil), connect.CodeUnavailable)
		cancel()
		synctest.Wait()
		l.must(l.echo(t.Context(), nil))
	})
}

func TestPingsKeepAQuietLinkAndEndASilentOne(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		stream, err := l.CallClientStream(t.Context(), chat)
		l.must(err)
		time.Sleep(time.Hour)
		l.must(stream.Send(new(blob)))
		l.must(stream.Receive(new(blob)))

		l.socket.paused.Store(true)
		start := time.Now()
		// With the socket blocked and the queue full, each call still ends with its context.
		for range 4 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			l.want(l.echo(ctx, make([]byte, queueBytes/2)), connect.CodeDeadlineExceeded)
			cancel()
		}
		l.want(stream.Receive(new(blob)), connect.CodeUnavailable)
		if waited := time.Since(start); waited != config.Ping+config.PingTimeout {
			t.Errorf("the silence was found after %v", waited)
		}
		if l.must(l.echo(t.Context(), nil)); l.dials.Load() != 2 {
			t.Errorf("%d connections were made", l.dials.Load())
		}
	})
}

func TestAnUnusedConnectionIsClosed(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		l.must(l.echo(t.Context(), nil))
		start := time.Now()
		if <-l.socket.closed; time.Since(start) != config.Ping {
			t.Errorf("it was closed after %v", time.Since(start))
		}
		if l.must(l.echo(t.Context(), nil)); l.dials.Load() != 2 {
			t.Errorf("%d connections were made", l.dials.Load())
		}
	})
}

func TestCloseFailsCallsNowAndLater(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		time.AfterFunc(time.Second, l.transport.Close)
		l.want(l.echo(t.Context(), []byte("hang")), connect.CodeUnavailable)
		l.want(l.echo(t.Context(), nil), connect.CodeUnavailable)
	})
}

func frame(call uint32, k kind, body string) []byte {
	return append(header{uint32(len(body)), call, k}.append(nil), body...)
}

// feed gives the server raw bytes, and reports whether it then keeps the connection.
func (l *link) feed(input []byte) (kept bool) {
	near, far := net.Pipe()
	defer near.Close()
	var served atomic.Bool
	go func() { l.server.Serve(l.t.Context(), far); served.Store(true) }()
	go func() { _, _ = io.Copy(io.Discard, near) }()
	_, _ = near.Write(input)
	synctest.Wait()
	return !served.Load()
}

func TestAClientThatBreaksTheProtocolIsDropped(t *testing.T) {
	hang := append(frame(1, kindOpen, chat.Procedure), frame(1, kindMessage, "\x0a\x04hang")...)
	for name, rest := range map[string][]byte{
		"unknown kind":          frame(1, 99, ""),
		"opened twice":          frame(1, kindOpen, chat.Procedure),
		"long name":             frame(2, kindOpen, strings.Repeat("x", 2*maxTextBytes)),
		"short credit":          frame(1, kindCredit, "x"),
		"message after its end": append(frame(1, kindEnd, ""), frame(1, kindMessage, "")...),
		"past its credit":       bytes.Repeat(frame(1, kindMessage, strings.Repeat("x", creditBytes/2)), 3),
	} {
		inBubble(t, func(t *testing.T, l *link) {
			if !l.feed(hang) || l.feed(append(bytes.Clone(hang), rest...)) {
				t.Errorf("%s: want the connection kept without it, and dropped with it", name)
			}
		})
	}
}

func TestAClientThatDoesNotReadIsNotServed(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		near, far := net.Pipe()
		go l.server.Serve(t.Context(), far)
		_ = near.SetWriteDeadline(time.Now().Add(time.Second))
		pings, sent := bytes.Repeat(frame(0, kindPing, ""), 1000), 0
		for ; sent < 4*queueBytes; sent += len(pings) {
			if _, err := near.Write(pings); err != nil {
				return
			}
		}
		t.Errorf("the server queued answers to %d bytes of pings", sent)
	})
}

// Whatever a client sends, the server does not panic, and leaves nothing running.
func FuzzServer(f *testing.F) {
	f.Add(bytes.Join([][]byte{
		frame(1, kindOpen, chat.Procedure), frame(1, kindMessage, "\x0a\x01x"),
		frame(1, kindCredit, "\xff\xff\xff\xff"),
		frame(0, kindPing, ""), frame(1, kindEnd, ""), frame(1, kindCancel, ""),
	}, nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		inBubble(t, func(t *testing.T, l *link) {
			l.feed(input)
			if synctest.Wait(); l.running.Load() != 0 {
				t.Error("a handler outlived its connection")
			}
		})
	})
}
