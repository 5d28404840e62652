package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
		e.transport.Protocols, e.transport.DialContext = protocols, listener.dial
		succeed := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		server := &http.Server{Protocols: protocols, Handler: succeed}
		go func() { _ = server.Serve(listener) }()
		defer func() { e.client.CloseIdleConnections(); _ = server.Close() }()
		began := time.Now()
		if e.post(t.Context(), message{}, nil) == nil {
			t.Fatal("the dead connection has answered")
		}
		// Any connection is left in the end, for its age. Only a lost ping ends one this soon.
		if took := time.Since(began); took > pingAfter+pingTimeout {
			t.Errorf("the dead connection has lasted for %v", took)
		}
		if err := e.post(t.Context(), message{}, nil); err != nil {
			t.Error(err)
		}
	})
}
