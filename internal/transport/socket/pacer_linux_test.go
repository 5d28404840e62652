package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

// slowProxy returns a socket to a proxy that drains its buffer slowly, which keeps its window shut for over CutTimeout.
func slowProxy(t *testing.T) net.Conn {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := net.Dialer{Control: BoundSilence, KeepAliveConfig: KeepAlive}
	conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	var reading sync.WaitGroup
	t.Cleanup(func() {
		_ = accepted.Close()
		reading.Wait()
	})
	reading.Go(func() {
		for piece := make([]byte, 512); wake.Sleep(t.Context(), 100*time.Millisecond); {
			_, _ = accepted.Read(piece)
		}
	})
	// Some links have this off, and must find a cut all the same.
	if err := conn.(*net.TCPConn).SetKeepAlive(false); err != nil {
		t.Fatal(err)
	}
	return conn
}

func control(conn net.Conn, use func(fd int) error) (err error) {
	raw, _ := conn.(syscall.Conn).SyscallConn()
	return errors.Join(raw.Control(func(fd uintptr) { err = use(int(fd)) }), err)
}

// lasts writes for so long, and reports whether the link outlived that.
func lasts(link net.Conn, length time.Duration) bool {
	err := link.SetWriteDeadline(time.Now().Add(length))
	for piece := make([]byte, 1<<20); err == nil; {
		_, err = link.Write(piece)
	}
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestALinkLastsWhileAProxyKeepsReading(t *testing.T) {
	if !lasts(Tune(slowProxy(t)), time.Minute) {
		t.Error("the link has ended")
	}
}

func TestACutEndsALinkWhoseWindowIsShut(t *testing.T) {
	socket := slowProxy(t)
	time.AfterFunc(2*CutTimeout, func() {
		dropAll := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}
		_ = control(socket, func(fd int) error { // If this fails, the link lasts.
			return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
				&unix.SockFprog{Len: 1, Filter: &dropAll[0]})
		})
	})
	if lasts(Tune(socket), 4*CutTimeout) {
		t.Error("the link outlived the cut")
	}
}

func TestAPacedLinkCarriesEveryByte(t *testing.T) {
	from, to := connect(t)
	from = from.(*gatheringConn).Conn
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent) // It never fails.
	go func() {
		_, _ = from.Write(sent) // The reader would miss what is lost.
		_ = from.Close()
	}()
	if got, err := io.ReadAll(to); !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes arrived, or other ones: %v", len(got), len(sent), err)
	}
}
