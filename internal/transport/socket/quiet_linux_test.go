package socket

import (
	"io"
	"net"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

func connect(t *testing.T) (from, to net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dialled.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	return Tune(dialled), Tune(accepted)
}

func TestAThreadThatUsesASocketDropsTheMonitorsSlack(t *testing.T) {
	from, _ := connect(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	wake.SlowChildrensMonitors() // as a binary that uses cgo inherits it
	wake.SlowMonitor()
	if _, err := from.Write([]byte("vote")); err != nil {
		t.Fatal(err)
	}
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack != 50_000 {
		t.Errorf("its slack is %d ns: %v", slack, err)
	}
}

func TestAMessageAllocatesNothing(t *testing.T) {
	from, to := connect(t)
	sent, got := []byte("vote"), make([]byte, 4)
	allocations := testing.AllocsPerRun(100, func() {
		if _, err := from.Write(sent); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(to, got); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 || string(got) != "vote" {
		t.Errorf("%q arrived, after %v allocations", got, allocations)
	}
}

func TestAWidenedConnectionKeepsItsBufferAndWakesForOneByte(t *testing.T) {
	const bytes = 2 << 20
	from, to := connect(t)
	to.(*gatheringConn).Widen(bytes)
	_ = to.(*gatheringConn).Conn.(*quietConn).socket.Control(func(fd uintptr) {
		buffer, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
		lowWater, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		if buffer < bytes || lowWater != 1 {
			t.Fatalf("its buffer is %d bytes, and its low-water mark %d", buffer, lowWater)
		}
	})
	if _, err := from.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if _, err := to.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}
