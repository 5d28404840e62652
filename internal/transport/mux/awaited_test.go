package mux

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/socket"
)

// A whole TLS record takes two seconds to come.
func TestAServerIsNotSilentWhileItsAnswerCrossesASlowLink(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		key := identity.NewKey()
		client, errClient := identity.ClientTLS(identity.NewKey(), identity.Public(key))
		server, errServer := identity.ServerTLS(key, "localhost", false)
		l.must(errors.Join(errClient, errServer))
		server.SessionTicketsDisabled = true
		judging := config
		judging.Silent = sync.OnceFunc(func() { t.Error("the server was found silent") })
		var serving sync.WaitGroup
		defer serving.Wait()
		transport := NewTransport(func(ctx context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			serving.Go(func() { l.server.Serve(t.Context(), tls.Server(far, server)) })
			secure := tls.Client(socket.Tune(&bursty{Conn: near}), client)
			return secure, secure.HandshakeContext(ctx)
		}, judging)
		defer transport.Close()
		l.Client = connect.NewClient(transport)
		l.must(l.echo(t.Context(), []byte("first")))
		defer transport.Await(0)(true)
		l.must(l.echo(t.Context(), make([]byte, 250_000)))
	})
}

// bursty passes 8 KiB a second, 2 KiB at a time.
type bursty struct {
	net.Conn
	left int
}

func (b *bursty) Read(into []byte) (int, error) {
	if b.left == 0 {
		time.Sleep(time.Second / 4)
		b.left = 2 << 10
	}
	count, err := b.Conn.Read(into[:min(len(into), b.left)])
	b.left -= count
	return count, err
}
