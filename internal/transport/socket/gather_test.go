package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sink is a connection that remembers what is written to it.
type sink struct {
	net.Conn
	broken error

	mu     sync.Mutex
	writes [][]byte
}

func (s *sink) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, bytes.Clone(data))
	return len(data), s.broken
}

func (s *sink) written() [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writes
}

func TestFullRecordsShareAWriteAndNoneIsLeftBehind(t *testing.T) {
	const full = recordBytes + 22
	for name, c := range map[string]struct {
		records      []int
		atOnce, late int
	}{
		"short ones go at once":       {[]int{10, 10}, 2, 0},
		"a short one takes the rest":  {[]int{full, full, 10}, 1, 0},
		"the buffer is bounded":       {append(slices.Repeat([]int{full}, 40), 10), 3, 0},
		"a full one is the last":      {[]int{10, full}, 1, 1},
		"one is more than the buffer": {[]int{full, 2 * gatherBytes, 10}, 3, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var want []byte
			socket := new(sink)
			conn := gather(socket)
			for i, size := range c.records {
				record := bytes.Repeat([]byte{byte(i)}, size)
				want = append(want, record...)
				if n, err := conn.Write(record); n != size || err != nil {
					t.Fatalf("%s: wrote %d of %d bytes: %v", name, n, size, err)
				}
				clear(record)
			}
			atOnce := len(socket.written())
			time.Sleep(gatherWait)
			synctest.Wait()
			if got := socket.written(); atOnce != c.atOnce || len(got) != c.atOnce+c.late ||
				!bytes.Equal(slices.Concat(got...), want) {
				t.Errorf("%s: %d writes at once and %d in all, of %d bytes out of %d", name, atOnce, len(got),
					len(slices.Concat(got...)), len(want))
			}
		})
	}
}

func TestNothingFollowsAHeldRecordThatWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &sink{broken: io.ErrClosedPipe}
		conn := gather(socket)
		_, _ = conn.Write(make([]byte, recordBytes))
		time.Sleep(time.Second)
		if _, err := conn.Write([]byte("next")); !errors.Is(err, io.ErrClosedPipe) || len(socket.written()) != 1 {
			t.Errorf("got %v after %d writes", err, len(socket.written()))
		}
	})
}

func TestACorkedRecordSharesAWriteWithTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := new(sink)
		conn := gather(socket).(*gatheringConn)
		conn.Cork(true)
		_, _ = conn.Write([]byte("a"))
		conn.Cork(false)
		_, _ = conn.Write([]byte("b"))
		if writes := socket.written(); len(writes) != 1 || string(writes[0]) != "ab" {
			t.Errorf("the writes are %q", writes)
		}
	})
}
