package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/wake"
)

// A proxy that drains its buffer slowly keeps its window shut for over CutTimeout, which Linux counts as silence.
func TestALinkLastsWhileAProxyKeepsReading(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	defer listener.Close()
	reading.Go(func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for piece := make([]byte, 512); wake.Sleep(t.Context(), 100*time.Millisecond); {
			_, _ = conn.Read(piece)
		}
	})
	conn, err := (&net.Dialer{Control: BoundSilence}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(time.Minute))
	for piece := make([]byte, 1<<20); err == nil; {
		_, err = conn.Write(piece)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	openbug.Shows(t, "A slow TCP proxy can break a link that is moving", err)
}
