package mux

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
)

// narrow passes so many bytes a second.
type narrow struct {
	net.Conn
	rate int
}

func (n narrow) Read(into []byte) (int, error) {
	count, err := n.Conn.Read(into[:min(len(into), n.rate/4)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(n.rate))
	return count, err
}

// narrowed gives the link a client whose connection has these rates.
func (l *link) narrowed(up, down int) {
	var serving sync.WaitGroup
	l.transport = NewTransport(func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		serving.Go(func() { l.server.Serve(l.t.Context(), narrow{far, up}) })
		return narrow{near, down}, nil
	}, config)
	l.Client = connect.NewClient(l.transport)
	l.t.Cleanup(serving.Wait)
	l.t.Cleanup(l.transport.Close)
}

// Each way takes ten minutes, which is past the wait for a request and every ping.
func TestATransferThatMovesFinishes(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		l.narrowed(2*slowestBytes, 2*slowestBytes)
		l.must(l.echo(WithSilence(t.Context(), 5*time.Second), make([]byte, 5<<20)))
	})
}

func TestACallEndsOnceItsConnectionIsSilentOrTrickles(t *testing.T) {
	const silence = 8 * time.Second
	for name, request := range map[string][]byte{"silent": []byte("hang"), "trickling": make([]byte, 1<<20)} {
		inBubble(t, func(t *testing.T, l *link) {
			l.narrowed(1<<30, slowestBytes/2)
			began := time.Now()
			l.want(l.echo(WithSilence(t.Context(), silence), request), connect.CodeDeadlineExceeded)
			if took := time.Since(began); took < silence || took > 3*silence {
				t.Errorf("a %s call ended after %v", name, took)
			}
			l.transport.Close()
			synctest.Wait()
		})
	}
}
