package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

// slowProxy returns a link to a proxy that drains its buffer slowly, which keeps its window shut for over CutTimeout,
// and the socket beneath the link. probed says that this kernel can tell that from a cut.
func slowProxy(t *testing.T) (link, socket net.Conn, probed bool) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := (&net.Dialer{Control: BoundSilence}).DialContext(t.Context(), "tcp", listener.Addr().String())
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
	probed = control(conn, func(fd int) error {
		_, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		return err
	}) == nil
	return Tune(conn), conn, probed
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
	link, _, probed := slowProxy(t)
	if lasted := lasts(link, time.Minute); lasted != probed {
		t.Errorf("the link lasted: %v; the kernel has TCP_RTO_MAX_MS: %v", lasted, probed)
	}
}

func TestACutEndsALinkWhoseWindowIsShut(t *testing.T) {
	link, socket, _ := slowProxy(t)
	time.AfterFunc(2*CutTimeout, func() {
		dropAll := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}
		_ = control(socket, func(fd int) error { // If this fails, the link lasts.
			return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
				&unix.SockFprog{Len: 1, Filter: &dropAll[0]})
		})
	})
	if lasts(link, 4*CutTimeout) {
		t.Error("the link outlived the cut")
	}
}
