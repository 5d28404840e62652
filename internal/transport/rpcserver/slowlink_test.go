package rpcserver

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

var download = connect.Spec{Procedure: "/test.Service/Download", StreamType: connect.StreamTypeUnary}

// behindSlowLink returns a client over HTTP whose server's bytes come at 20 KiB a second, and not at all once frozen.
func behindSlowLink(t *testing.T, answerBytes int, frozen *atomic.Bool) *rpc.Client {
	f, services := &fixture{t: t, newClient: rpc.NewClient}, connect.NewServer()
	services.Register(connect.Method{Spec: download,
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
			return stream.Send(&blob{Value: make([]byte, answerBytes)})
		}})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	front, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	t.Cleanup(func() { _ = front.Close() })
	key := identity.NewKey()
	running.Go(func() { _ = Serve(t.Context(), listener, services, ServerConfig{Key: key, Anonymous: true}) })
	running.Go(func() {
		near, err := front.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		running.Go(func() { _, _ = io.Copy(far, near) })
		for piece := make([]byte, 1<<10); err == nil; time.Sleep(50 * time.Millisecond) {
			var n int
			if n, err = far.Read(piece); err == nil && !frozen.Load() {
				_, err = near.Write(piece[:n])
			}
		}
	})
	f.config = rpc.ClientConfig{Address: front.Addr().String(), Server: identity.Public(key), Ping: time.Second}
	return f.dial(nil)
}

func TestAnAnswerThatKeepsComingIsNotGivenUp(t *testing.T) {
	t.Parallel()
	const size = rpc.FrameBytes * 3 / 2
	var answer blob
	err := behindSlowLink(t, size, new(atomic.Bool)).CallUnary(t.Context(), download, new(blob), &answer)
	if err != nil || len(answer.Value) != size {
		t.Errorf("got %d bytes of %d: %v", len(answer.Value), size, err)
	}
}

func TestAServerThatFallsSilentIsGivenUp(t *testing.T) {
	t.Parallel()
	var frozen atomic.Bool
	client := behindSlowLink(t, 1, &frozen)
	if err := client.CallUnary(t.Context(), download, new(blob), new(blob)); err != nil {
		t.Fatal(err)
	}
	frozen.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), rpc.ServerPing/2)
	defer cancel()
	err := client.CallUnary(ctx, download, new(blob), new(blob))
	if connect.CodeOf(err) != connect.CodeUnavailable || !errors.Is(err, rpc.ErrSilent) {
		t.Errorf("got %v, want %s for silence", err, connect.CodeUnavailable)
	}
}
