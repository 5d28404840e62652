package rpcserver

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// sink is a connection that takes any write.
type sink struct{ net.Conn }

func (sink) Write(data []byte) (int, error) { return len(data), nil }

func TestADozeIsShortAndYieldsToOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mark atomic.Int64
		conn := &dozingConn{Conn: sink{}, wakeAt: func(bytes int) { mark.Store(int64(bytes)) }}
		ctx := context.WithValue(t.Context(), dozerKey{}, conn)
		want := func(when string, dozing bool) {
			t.Helper()
			if synctest.Wait(); (mark.Load() > 1) != dozing {
				t.Errorf("%s: the reader is woken at %d bytes", when, mark.Load())
			}
		}
		conn.requested()
		Doze(ctx, 0)
		want("with no time to spare", false)
		Doze(ctx, time.Hour)
		want("after the opening request", true)
		time.Sleep(LongestDoze / 2)
		Doze(ctx, time.Hour)
		time.Sleep(LongestDoze / 2)
		want("after the longest doze", false)

		Doze(ctx, time.Hour)
		_, _ = conn.Write(make([]byte, responseBytes-1))
		want("after bookkeeping", true)
		for awake, work := range map[time.Duration]func(){
			awakeAfterResponse: func() { _, _ = conn.Write(make([]byte, responseBytes)) },
			awakeAfterRequest:  conn.requested,
		} {
			work()
			want("after other work", false)
			time.Sleep(awake - time.Millisecond)
			Doze(ctx, time.Hour)
			want("soon after other work", false)
			time.Sleep(time.Millisecond)
			Doze(ctx, time.Hour)
			want("long after other work", true)
		}
	})
}

// counter is a connection that gives any read, and counts its writes and their bytes.
type counter struct {
	net.Conn
	writes, bytes int
}

func (*counter) Read(into []byte) (int, error) { return len(into), nil }

func (c *counter) Write(data []byte) (int, error) {
	c.writes, c.bytes = c.writes+min(len(data), 1), c.bytes+len(data)
	return len(data), nil
}

func TestADozesCreditGoesInOneWriteBeforeTheClientNeedsIt(t *testing.T) {
	for name, end := range map[string]func(*dozingConn){
		"its time":   func(*dozingConn) { time.Sleep(LongestDoze) },
		"many bytes": func(conn *dozingConn) { _, _ = conn.Read(make([]byte, mostDozedBytes)) },
		"a request":  (*dozingConn).requested,
	} {
		synctest.Test(t, func(t *testing.T) {
			socket := &counter{}
			conn := &dozingConn{Conn: socket, wakeAt: func(int) {}}
			conn.doze(LongestDoze)
			for range 10 {
				_, _ = conn.Write(make([]byte, creditRecordBytes))
			}
			end(conn)
			if synctest.Wait(); socket.writes != 1 || socket.bytes != 10*creditRecordBytes {
				t.Errorf("a doze that was ended by %s wrote %d bytes in %d writes", name, socket.bytes, socket.writes)
			}
		})
	}
}

// Bytes that came during a doze must wake the reader at its end, though no more follow them.
func TestAReaderIsWokenWhenItsDozeEnds(t *testing.T) {
	f := &fixture{t: t}
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	f.must(err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	f.must(err)
	defer client.Close()
	server, err := listener.Accept()
	f.must(err)
	defer server.Close()
	f.must(server.SetReadDeadline(time.Now().Add(time.Minute)))
	for i := range byte(5) {
		server.(*dozingConn).doze(LongestDoze)
		time.AfterFunc(LongestDoze/10, func() { _, _ = client.Write([]byte{i}) })
		got := make([]byte, 1)
		if _, err := server.Read(got); err != nil || got[0] != i {
			t.Fatalf("read %v in place of %d: %v", got, i, err)
		}
	}
}
