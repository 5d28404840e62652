package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"

	"tidewater.example/ferry/internal/connect"
)

// pipes is a listener whose first connection passes nothing.
type pipes struct {
	net.Listener
	accepted chan net.Conn
	first    sync.Once
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, open := <-p.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error { close(p.accepted); return nil }

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	serve := func() { p.accepted <- far }
	p.first.Do(func() { serve = func() { _, _ = io.Copy(io.Discard, far) } })
	go serve()
	return near, nil
}

func TestADeadConnectionOfHTTP2IsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := newEndpoint(&Config{URL: "http://localhost/", Config: connect.Config{Connections: 1}})
		if err != nil {
			t.Fatal(err)
		}
		protocols, listener := new(http.Protocols), &pipes{accepted: make(chan net.Conn)}
		protocols.SetUnencryptedHTTP2(true)
		// The model itself is used, so that only a lost ping can end its connection.
		transport := e.transport
		e.client.Transport = transport
		transport.Protocols, transport.DialContext = protocols, listener.dial
		succeed := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		server := &http.Server{Protocols: protocols, Handler: succeed}
		go func() { _ = server.Serve(listener) }()
		defer func() { transport.CloseIdleConnections(); _ = server.Close() }()
		if e.post(t.Context(), message{}, nil) == nil {
			t.Fatal("the dead connection has answered")
		}
		if err := e.post(t.Context(), message{}, nil); err != nil {
			t.Error(err)
		}
	})
}
