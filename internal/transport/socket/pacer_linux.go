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

// A pacer does a windowWatch's job before Linux 6.15. It gives the kernel no more than the peer's window takes. So
// the socket is idle while that is shut, no timeout runs, and keep-alive probes find a cut.
type pacer struct {
	socket syscall.RawConn

	mu sync.Mutex
	// room is what the window is known to take.
	room int
}

// needsPacer reports whether the kernel's probes of a shut window back off, and it tells the window's size.
func needsPacer(socket syscall.RawConn) (needs bool) {
	_ = socket.Control(func(fd uintptr) { // A closed socket needs none.
		if _, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err != nil {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			needs = err == nil && info.Snd_wnd > 0
		}
	})
	return needs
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
