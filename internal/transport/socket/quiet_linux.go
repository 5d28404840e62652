package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

// quietConn reads and writes without telling the Go scheduler that it is in a system call, which a
// socket that never blocks does not need. Telling it wakes the runtime's monitor thread, and that costs
// an otherwise idle process more than the message does.
type quietConn struct {
	net.Conn
	socket  syscall.RawConn
	in, out direction
	// pacer is nil if the kernel does not tell the peer's window.
	pacer *pacer
}

// quieten returns a connection whose reads and writes are raw system calls, if it has a socket.
func quieten(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	c := &quietConn{Conn: conn, socket: raw}
	if tellsWindow(raw) {
		c.pacer = &pacer{socket: raw}
	}
	c.in = direction{name: "read", trap: syscall.SYS_READ, wait: raw.Read, try: c.in.call}
	c.out = direction{name: "write", trap: syscall.SYS_WRITE, wait: raw.Write, try: c.out.call}
	return c
}

// Quieten is for a connection to a server that is not Ferry's. Unlike Tune, it holds back no write.
func Quieten(conn net.Conn) net.Conn {
	conn = quieten(conn)
	if quiet, is := conn.(*quietConn); is {
		quiet.pacer = nil
	}
	return conn
}

// A direction holds the arguments and results of a read or a write, so that making one allocates nothing.
type direction struct {
	name string
	trap uintptr
	// wait calls try whenever the network poller finds the socket ready, until it returns true.
	wait func(try func(fd uintptr) bool) error
	try  func(fd uintptr) bool

	mu     sync.Mutex
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

func (d *direction) call(fd uintptr) (done bool) {
	wake.KeepTime() // Every thread that runs goroutines soon comes by here.
	for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
		d.count, _, d.errno = syscall.RawSyscall(d.trap, fd, uintptr(unsafe.Pointer(&d.buffer[0])),
			uintptr(len(d.buffer)))
	}
	return d.errno != syscall.EAGAIN
}

// transfer makes one read or write.
func (c *quietConn) transfer(d *direction, buffer []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.buffer = buffer
	err := d.wait(d.try)
	d.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{
			Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(),
			Err: os.NewSyscallError(d.name, d.errno),
		}
	}
	return int(d.count), nil
}

func (c *quietConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.transfer(&c.in, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *quietConn) Write(buffer []byte) (written int, err error) {
	for written < len(buffer) && err == nil {
		var count int
		if c.pacer != nil {
			count, err = c.pacer.write(buffer[written:], c.writeOnce)
		} else {
			count, err = c.writeOnce(buffer[written:])
		}
		written += count
	}
	return written, err
}

func (c *quietConn) writeOnce(buffer []byte) (int, error) { return c.transfer(&c.out, buffer) }

// LowWaterOf returns a function that sets how many bytes must wait before the kernel wakes conn's reader.
// It is quiet too, and fails only once the connection is closed.
func LowWaterOf(conn net.Conn) func(bytes int) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	return func(bytes int) {
		if least := int32(bytes); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT,
					uintptr(unsafe.Pointer(&least)), unsafe.Sizeof(least), 0)
			})
		}
	}
}
