package mux

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
)

// raw returns the client's end of a connection whose calls are admitted with a small bound, and counts those that
// have not been refunded.
func (l *link) raw() (net.Conn, *atomic.Int64) {
	var charged atomic.Int64
	l.server.Admit = func(string) (Admission, error) {
		charged.Add(1)
		return Admission{RequestBytes: 64 << 10, Refund: func() { charged.Add(-1) }}, nil
	}
	near, far := net.Pipe()
	go l.server.Serve(l.t.Context(), far)
	return near, &charged
}

func TestAMessageOfACallThatIsOverTakesNoMemoryAndMayNotTrickle(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		near, _ := l.raw()
		go func() { _, _ = io.Copy(io.Discard, near) }()
		_, _ = near.Write(frame(1, kindOpen, "/unknown"))
		synctest.Wait()
		half := append(header{uint32(config.MaxMessageBytes), 1, kindMessage}.append(nil), make([]byte, 5<<20)...)
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC() // empties the pool
		runtime.ReadMemStats(&before)
		_, _ = near.Write(half)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<20 {
			t.Errorf("the server allocated %d bytes", after.TotalAlloc-before.TotalAlloc)
		}
		for began := time.Now(); ; time.Sleep(5 * time.Second) {
			if _, err := near.Write([]byte{0}); err != nil {
				return
			}
			if time.Since(began) > 2*requestWait {
				t.Fatal("the message is still being read")
			}
		}
	})
}

func TestACallIsChargedUntilItsAnswerIsWritten(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		near, charged := l.raw()
		defer near.Close()
		for call := range uint32(3) {
			_, _ = near.Write(frame(call+1, kindOpen, "/unknown"))
		}
		if synctest.Wait(); charged.Load() != 3 {
			t.Errorf("%d calls are charged while their answers wait", charged.Load())
		}
		go func() { _, _ = io.Copy(io.Discard, near) }()
		if synctest.Wait(); charged.Load() != 0 {
			t.Errorf("%d calls are charged afterwards", charged.Load())
		}
	})
}

func TestACallHoldsEachMessageUntilItIsHandledOrWritten(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		var held atomic.Int64
		l.server.Admit = func(string) (Admission, error) {
			return Admission{Hold: func(bytes int) { held.Add(int64(bytes)) }}, nil
		}
		near, far := net.Pipe()
		defer near.Close()
		go l.server.Serve(t.Context(), far)
		want := func(when string, bytes int) {
			if synctest.Wait(); held.Load() != int64(bytes) {
				t.Errorf("%s the call holds %d bytes, and not %d", when, held.Load(), bytes)
			}
		}
		encoded, _ := proto.Marshal(&blob{Value: make([]byte, 10_000)})
		message := frame(1, kindMessage, string(encoded))
		_, _ = near.Write(append(frame(1, kindOpen, chat.Procedure), message[:100]...))
		want("with a request half sent", len(encoded))
		_, _ = near.Write(append(message[100:], message...))
		want("with two answers unread", 2*len(encoded))
		go func() { _, _ = io.Copy(io.Discard, near) }()
		want("at rest", 0)
	})
}

func TestUnreadPongsTakeLittleMemory(t *testing.T) {
	inBubble(t, func(t *testing.T, l *link) {
		near, _ := l.raw()
		_ = near.SetWriteDeadline(time.Now().Add(time.Second))
		if sent, _ := near.Write(bytes.Repeat(frame(0, kindPing, ""), 1<<20)); sent > 3*chatterBytes {
			t.Errorf("the server took %d bytes of pings", sent)
		}
	})
}
