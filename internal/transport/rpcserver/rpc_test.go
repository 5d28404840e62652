package rpcserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type blob = wrapperspb.BytesValue

var (
	whoAmI = connect.Spec{Procedure: "/test.Service/WhoAmI", StreamType: connect.StreamTypeUnary}
	linger = connect.Spec{Procedure: "/test.Service/Linger", StreamType: connect.StreamTypeBidi}
)

const maxRequestBytes = 1 << 20

type fixture struct {
	t         *testing.T
	config    rpc.ClientConfig
	newClient func(rpc.ClientConfig) (*rpc.Client, error)
	stop      func()
	lingering atomic.Int32
}

// overBoth runs a test against one kind of server in each of its formats.
func overBoth(t *testing.T, test func(*testing.T, *fixture)) {
	for name, newClient := range map[string]func(rpc.ClientConfig) (*rpc.Client, error){
		"http": rpc.NewClient, "mux": rpc.NewMuxClient,
	} {
		t.Run(name, func(t *testing.T) {
			f := &fixture{t: t, newClient: newClient}
			f.serve()
			test(t, f)
		})
	}
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) serve() {
	services := connect.NewServer()
	services.Register(dozy, connect.Method{Spec: whoAmI,
		Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
			if err := stream.Receive(new(blob)); err != nil {
				return err
			}
			key, ok := Caller(ctx)
			if !ok {
				return connect.NewError(connect.CodeUnauthenticated, "no key")
			}
			return stream.Send(&blob{Value: key[:]})
		}}, connect.Method{Spec: linger,
		Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
			f.lingering.Add(1)
			defer f.lingering.Add(-1)
			err := stream.Send(new(blob))
			<-ctx.Done()
			time.Sleep(20 * time.Millisecond) // a Serve that did not wait would return in this time
			return cmp.Or(err, ctx.Err())
		}})
	listener, err := Listen(f.t.Context(), "127.0.0.1:0")
	f.must(err)
	key := identity.NewKey()
	f.config = rpc.ClientConfig{Address: listener.Addr().String(), Server: identity.Public(key)}
	ctx, cancel := context.WithCancel(f.t.Context())
	served := make(chan error)
	go func() {
		served <- Serve(ctx, listener, services, ServerConfig{Key: key, MaxMessageBytes: maxRequestBytes})
	}()
	f.stop = sync.OnceFunc(func() { cancel(); f.must(<-served) })
	f.t.Cleanup(f.stop)
}

func (f *fixture) dial(key ed25519.PrivateKey) *rpc.Client {
	f.config.Key = key
	client, err := f.newClient(f.config)
	f.must(err)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) wantCode(client *rpc.Client, requestBytes int, want connect.Code) {
	f.t.Helper()
	if err := client.CallUnary(f.t.Context(), whoAmI, &blob{Value: make([]byte, requestBytes)},
		new(blob)); err == nil || connect.CodeOf(err) != want {
		f.t.Errorf("got %v, want %s", err, want)
	}
}

func (f *fixture) linger(ctx context.Context, client *rpc.Client) connect.ClientStream {
	stream, err := client.CallClientStream(ctx, linger)
	f.must(err)
	f.t.Cleanup(func() { _ = stream.Close() })
	f.must(stream.Receive(new(blob)))
	return stream
}

func TestAHandlerLearnsItsCallersKey(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		key := identity.NewKey()
		var seen blob
		if f.must(f.dial(key).CallUnary(t.Context(), whoAmI, new(blob),
			&seen)); identity.PublicKey(seen.Value) != identity.Public(key) {
			t.Errorf("the handler saw key %x", seen.Value)
		}
		f.wantCode(f.dial(nil), 0, connect.CodeUnauthenticated)
	})
}

func TestAServerWithAnotherKeyIsNotCalled(t *testing.T) {
	overBoth(t, func(_ *testing.T, f *fixture) {
		f.config.Server = identity.Public(identity.NewKey())
		f.wantCode(f.dial(identity.NewKey()), 0, connect.CodeUnavailable)
	})
}

func TestAnOversizedRequestIsRefused(t *testing.T) {
	overBoth(t, func(_ *testing.T, f *fixture) {
		f.wantCode(f.dial(identity.NewKey()), maxRequestBytes, connect.CodeResourceExhausted)
	})
}

func TestARequestOfTooManyItemsIsRefused(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		client, item := f.dial(identity.NewKey()), []byte{2<<3 | 2, 0}
		call := func(items int) error {
			request := new(blob)
			request.ProtoReflect().SetUnknown(bytes.Repeat(item, items))
			return client.CallUnary(t.Context(), whoAmI, request, new(blob))
		}
		f.must(call(rpc.MaxLedgerFields))
		if err := call(rpc.MaxLedgerFields + 1); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("got %v, want a refusal", err)
		}
	})
}

func TestAQuietStreamEndsWithItsContextOrItsClient(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		client := f.dial(nil)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, c := range []struct {
			stream connect.ClientStream
			end    func()
		}{{f.linger(ctx, client), cancel}, {f.linger(t.Context(), client), client.Close}} {
			time.AfterFunc(20*time.Millisecond, c.end) // lets Receive block first
			if err := c.stream.Receive(new(blob)); err == nil {
				t.Error("the stream brought a message")
			}
		}
		f.wantCode(client, 0, connect.CodeUnavailable)
	})
}

func TestServeWaitsForItsHandlers(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		client := f.dial(nil)
		f.linger(t.Context(), client)
		if f.stop(); f.lingering.Load() != 0 {
			t.Error("Serve returned before a handler")
		}
		f.wantCode(client, 0, connect.CodeUnavailable)
	})
}
