package socket

import (
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A wait for the peer's window looks again after an eighth of what it has lasted, within these bounds.
const (
	soonestLook = 20 * time.Microsecond
	latestLook  = 100 * time.Millisecond
)

// shutTimeout ends the link to a process that is paused.
const shutTimeout = 50 * time.Second

// Linux counts the time for which data waits for a peer's window against the timeout of BoundSilence, though the peer
// answers every probe. A proxy before a slow link shuts its window for longer than that. So a pacer gives the kernel
// no more than the window takes. The socket is then idle, no timeout runs, and keep-alive probes find a cut.
type pacer struct {
	socket syscall.RawConn

	mu sync.Mutex
	// room is what the window is known to take.
	room int
}

// tellsWindow is true of a TCP socket from Linux 5.4.
func tellsWindow(socket syscall.RawConn) (tells bool) {
	_ = socket.Control(func(fd uintptr) { // A closed socket tells nothing.
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		tells = err == nil && info.Snd_wnd > 0
	})
	return tells
}

// write sends as much of a buffer as the window takes, once it takes any.
func (p *pacer) write(buffer []byte, send func([]byte) (int, error)) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.room < len(buffer) {
		if err := p.awaitRoom(len(buffer)); err != nil {
			return 0, err
		}
	}
	count, err := send(buffer[:min(p.room, len(buffer))])
	p.room -= count
	return count, err
}

func (p *pacer) awaitRoom(wanted int) error {
	began, probing := time.Now(), false
	for {
		// This fails once the socket is closed, or its deadline has passed.
		if err := p.socket.Write(func(fd uintptr) bool {
			p.room = roomIn(int(fd), wanted)
			return true
		}); err != nil {
			return err
		}
		waited := time.Since(began)
		switch {
		case p.room > 0:
			return nil
		case waited >= shutTimeout:
			_ = p.socket.Control(func(fd uintptr) { abort(int(fd)) }) // or else it is closed already
			return os.NewSyscallError("write", syscall.ETIMEDOUT)
		case waited >= latestLook && !probing:
			probing = true
			defer p.keepAlive(p.keepAlive(1))
		}
		time.Sleep(min(max(waited/8, soonestLook), latestLook))
	}
}

// roomIn returns what a socket's peer has room for beyond what it has been given. If the link has ended it returns
// all that is wanted, so that the write reports why.
func roomIn(fd, wanted int) int {
	// In this order, an acknowledgement between the two makes the room look smaller and not larger.
	queued, queueErr := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if queueErr != nil || err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return wanted
	}
	return int(info.Snd_wnd) - int(int32(queued))
}

// keepAlive sets that option, which some links have off, and returns what it was. It fails only on a closed socket.
func (p *pacer) keepAlive(value int) (was int) {
	_ = p.socket.Control(func(fd uintptr) {
		was, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, value)
	})
	return was
}

// abort wakes a socket's reader and writer with an error, and has its closing drop what is unsent.
func abort(fd int) {
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.Shutdown(fd, unix.SHUT_RDWR)
}
