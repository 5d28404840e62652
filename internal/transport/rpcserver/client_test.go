package rpcserver

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

func TestRequestsShareAConnectionThatIsSlowToOpen(t *testing.T) {
	overBoth(t, func(t *testing.T, f *fixture) {
		silent, err := Listen(t.Context(), "127.0.0.1:0")
		f.must(err)
		var accepted []net.Conn
		var accepting, calling sync.WaitGroup
		accepting.Go(func() {
			for conn, err := silent.Accept(); err == nil; conn, err = silent.Accept() {
				accepted = append(accepted, conn)
			}
		})
		f.config.Address = silent.Addr().String()
		client := f.dial(identity.NewKey())
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		for range 50 {
			calling.Go(func() { _ = client.CallUnary(ctx, whoAmI, new(blob), new(blob)) })
		}
		calling.Wait()
		f.must(silent.Close())
		accepting.Wait()
		for _, conn := range accepted {
			_ = conn.Close()
		}
		if len(accepted) > 1 {
			t.Errorf("50 requests opened %d connections", len(accepted))
		}
	})
}

func TestAClientOverHTTPMayHaveMoreStreamsThanOneConnection(t *testing.T) {
	f := &fixture{t: t, newClient: rpc.NewClient}
	f.serve()
	client := f.dial(identity.NewKey())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range maxStreams + 1 {
		f.linger(ctx, client)
	}
}
