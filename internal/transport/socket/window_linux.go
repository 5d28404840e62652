package socket

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux counts the time for which a peer's window is shut against the timeout of BoundSilence, though the peer answers
// every probe. A proxy before a slow link shuts it for longer than that. So while data waits for the window, the
// timeout is lifted, the kernel probes every second, and a windowWatch finds a cut by their answers. Before
// Linux 6.15 the probes cannot be kept from backing off, so there a pacer does this job.
const (
	usualRTOMax = 2 * time.Minute
	lookEvery   = time.Second
	// shutTimeout ends the link to a process that is paused.
	shutTimeout = 50 * time.Second
	// firstWindowBytes fit any peer's first window.
	firstWindowBytes = 8 << 10
)

// A windowWatch looks at a socket whenever enough has been written to fill the peer's window.
type windowWatch struct {
	socket syscall.RawConn

	mu sync.Mutex
	// room is what may be written before the next look is planned.
	room            int
	planned, lifted bool
}

func (w *windowWatch) wrote(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.room -= bytes; w.room < 0 && !w.planned {
		w.planned = true
		time.AfterFunc(lookEvery, w.look)
	}
}

func (w *windowWatch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Each of these calls fails only on a socket that is closed, or is not TCP, and then no further look is planned.
	_ = w.socket.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		set := func(option int, value time.Duration) bool {
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, int(value.Milliseconds())) == nil
		}
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		silence := time.Duration(info.Last_ack_recv) * time.Millisecond
		shut := info.Notsent_bytes > 0 && info.Unacked == 0 && info.Snd_wnd < info.Snd_mss
		switch {
		case shut && set(unix.TCP_RTO_MAX_MS, lookEvery):
			w.lifted = w.lifted || set(unix.TCP_USER_TIMEOUT, shutTimeout)
		case w.lifted:
			set(unix.TCP_RTO_MAX_MS, usualRTOMax)
		}
		switch {
		case w.lifted && silence >= CutTimeout:
			abort(fd)
		case w.lifted && info.Notsent_bytes+info.Unacked > 0:
			time.AfterFunc(min(lookEvery, CutTimeout-silence), w.look)
		case info.Notsent_bytes > 0:
			time.AfterFunc(lookEvery, w.look)
		default:
			w.lifted = w.lifted && !set(unix.TCP_USER_TIMEOUT, CutTimeout)
			w.planned, w.room = false, int(info.Snd_wnd/2)
		}
	})
}

// abort wakes a socket's reader and writer with an error, and has its closing drop what is unsent.
func abort(fd int) {
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.Shutdown(fd, unix.SHUT_RDWR)
}
