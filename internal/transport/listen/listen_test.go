package listen

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, listener net.Listener) net.Conn {
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func wantClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.ReadAll(conn); errors.Is(err, net.ErrClosed) {
		t.Fatal(err)
	}
}

func TestANewConnectionReplacesTheLongestIdle(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer tcp.Close()
	listener, accepted := Limit(tcp, 3), make(chan *Conn)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted <- conn.(*Conn)
		}
	}()
	connect := func() (net.Conn, *Conn) { return open(t, listener), <-accepted }

	_, busy := connect()
	busy.Hold()
	_, used := connect()
	leaked, _ := connect()
	used.Hold()
	used.Release()
	_, newest := connect()
	wantClosed(t, leaked)

	used.Hold()
	newest.Hold()
	wantClosed(t, open(t, listener))
	for _, conn := range []*Conn{busy, used, newest} {
		_, err := conn.Write([]byte("still open"))
		check(t, err)
	}
	check(t, busy.Close())
	connect()
}

func TestPagesAreServedPastLeakedAndHalfSentRequests(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, listener := Pages(tcp, http.NotFoundHandler())
	defer server.Close()
	go func() { _ = server.Serve(listener) }()

	ask := func(request string) net.Conn {
		conn := open(t, listener)
		_, err := io.WriteString(conn, request)
		check(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		check(t, response.Body.Close())
		return conn
	}
	first := ask("GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	for range maxPageConnections {
		ask("GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		ask("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nhalf")
	}
	wantClosed(t, first)
}
