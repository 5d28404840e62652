package rpcserver

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/rpc"
)

// metered serves calls that last, each for a quarter of an account, on so many connections. It knows any key.
func metered(t *testing.T, f *fixture, connections int, owner string) {
	services := connect.NewServer()
	services.Register(connect.Method{Spec: linger,
		Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
			err := stream.Send(new(blob))
			<-ctx.Done()
			return err
		}})
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	f.must(err)
	key := identity.NewKey()
	f.config = rpc.ClientConfig{Address: tcp.Addr().String(), Server: identity.Public(key)}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = Serve(t.Context(), socketListener{listen.Limit(tcp, connections)}, services, ServerConfig{
			Key: key, Logger: slog.New(slog.DiscardHandler),
			Claim: func(caller identity.PublicKey, _ string) Claim {
				return Claim{Known: !caller.IsZero(), Bytes: AccountBytes / 4, Owner: owner}
			},
		})
	})
}

func (f *fixture) try(client *rpc.Client) error {
	stream, err := client.CallClientStream(f.t.Context(), linger)
	if err != nil {
		return err
	}
	f.t.Cleanup(func() { _ = stream.Close() })
	return stream.Receive(new(blob))
}

func TestACallerIsHeldToItsAccountAndKeepsNobodyOut(t *testing.T) {
	for _, key := range []ed25519.PrivateKey{nil, identity.NewKey()} {
		overBoth(t, func(t *testing.T, f *fixture) {
			metered(t, f, 100, "")
			greedy := f.dial(key)
			first := f.linger(t.Context(), greedy)
			for range 3 {
				f.linger(t.Context(), greedy)
			}
			if err := f.try(greedy); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("a fifth call got %v", err)
			}
			f.must(f.try(f.dial(identity.NewKey())))
			// This is another stranger, or the same relay after a cut.
			f.must(f.try(f.dial(key)))
			if first.Receive(new(blob)) == nil {
				t.Error("the account is overdrawn")
			}
		})
	}
}

func TestAStrangersCallDoesNotHoldItsConnection(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		metered(t, f, 2, "")
		for range 2 {
			f.linger(t.Context(), f.dial(nil))
		}
		for range 2 {
			f.must(f.try(f.dial(identity.NewKey())))
		}
		if f.try(f.dial(nil)) == nil {
			t.Error("a stranger took a known caller's place")
		}
	})
}
