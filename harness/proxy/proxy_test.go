package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type bench struct {
	*testing.T
	*Proxy
	server net.Listener
}

func newBench(t *testing.T) bench {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p, err := Start(server.Addr().String(), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close(); server.Close() })
	return bench{t, p, server}
}

func (b bench) keep(conn net.Conn, err error) net.Conn {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { conn.Close() })
	return conn
}

func (b bench) dial() net.Conn   { return b.keep(net.Dial("tcp", b.Address())) }
func (b bench) accept() net.Conn { return b.keep(b.server.Accept()) }

func (b bench) send(conn net.Conn, text string) {
	b.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		b.Fatal(err)
	}
}

func (b bench) expect(conn net.Conn, want string) {
	b.Helper()
	got := make([]byte, len(want))
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		b.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

// expectSilence can pass wrongly on a slow machine, but never fail wrongly.
func (b bench) expectSilence(conn net.Conn) {
	b.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if size, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		b.Fatalf("read %d bytes, %v; want silence", size, err)
	}
}

func TestOneWayCutHoldsDataAndCloseUntilItHeals(t *testing.T) {
	b := newBench(t)
	client, server := b.dial(), b.accept()
	b.Set(Condition{}, Condition{Cut: true})
	b.send(server, "held")
	b.send(client, "heard")
	b.expect(server, "heard")
	server.Close()
	b.expectSilence(client)

	b.Set(Condition{}, Condition{})
	b.expect(client, "held")
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v, want the server's close", err)
	}
}

func TestConnectionMadeDuringACutWaits(t *testing.T) {
	b := newBench(t)
	b.Set(Condition{Cut: true}, Condition{Cut: true})
	client := b.dial()
	b.send(client, "hello")
	b.expectSilence(client)
	b.Set(Condition{}, Condition{})
	b.expect(b.accept(), "hello")
}

func TestDelayKeepsOrderAndEndsWithTheFault(t *testing.T) {
	b := newBench(t)
	client, server := b.dial(), b.accept()
	b.Set(Condition{Delay: time.Hour}, Condition{})
	b.send(client, "first ")
	b.expectSilence(server)
	b.Set(Condition{Delay: time.Millisecond}, Condition{})
	b.send(client, "second")
	b.expect(server, "first second")
}
