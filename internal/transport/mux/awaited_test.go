package mux

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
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

// The server is 200 ms away, and hangs after some requests. Later ones keep coming, and delay no ping that is ahead.
func TestAFarServerThatHangsIsSoonFoundThoughRequestsKeepComing(t *testing.T) {
	const trip = 200 * time.Millisecond
	for bytes, want := range map[int][2]time.Duration{
		2 << 10: {2 * trip, 7 * trip / 2}, 24 << 10: {2 * trip, 4 * trip}, 1 << 20: {4 * trip, 6 * trip},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := NewTransport(nil, config)
			transport.awaited.Measure()
			time.Sleep(trip)
			transport.awaited.Echoed()
			answered := transport.Await(bytes)
			time.Sleep(trip + time.Millisecond)
			answered(true)

			hung := time.Now()
			for waited := time.Duration(0); !transport.Silent(); waited = time.Since(hung) {
				if waited%trip == 0 {
					defer transport.Await(bytes)(false)
				}
				time.Sleep(time.Millisecond)
			}
			if took := time.Since(hung); took < want[0] || took > want[1] {
				t.Errorf("with requests of %d bytes, it is found after %v", bytes, took)
			}
		})
	}
}

func TestAConnectionWithNoCallLastsWhileItIsWarmed(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		for range 10 {
			l.transport.Warm()
			time.Sleep(config.Ping / 2)
		}
		if time.Sleep(2 * config.Ping); l.dials.Load() != 1 || l.transport.open.Load() != nil {
			t.Errorf("it dialled %d times, and has a connection: %t", l.dials.Load(), l.transport.open.Load() != nil)
		}
	})
}
