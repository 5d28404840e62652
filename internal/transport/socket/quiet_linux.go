package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quietConn reads and writes without telling the Go scheduler that it is in a system call, which a
// socket that never blocks does not need. Telling it wakes the runtime's monitor thread, and that costs
// an otherwise idle process more than the message does.
type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

// Quieten returns a connection whose reads and writes are raw system calls.
func Quieten(conn net.Conn) net.Conn {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return conn
	}
	return &quietConn{conn, raw}
}

// transfer makes one read or write, waiting in the network poller until the socket is ready.
func (c *quietConn) transfer(
	name string, trap uintptr, wait func(func(uintptr) bool) error, buffer []byte,
) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := wait(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			count, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, &net.OpError{
			Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, errno),
		}
	}
	return int(count), nil
}

func (c *quietConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.transfer("read", syscall.SYS_READ, c.raw.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *quietConn) Write(buffer []byte) (written int, err error) {
	for written < len(buffer) && err == nil {
		var count int
		count, err = c.transfer("write", syscall.SYS_WRITE, c.raw.Write, buffer[written:])
		written += count
	}
	return written, err
}

// LowWaterOf returns a function that sets how many bytes must wait before the kernel wakes conn's reader.
// It is quiet too, and fails only once the connection is closed.
func LowWaterOf(conn net.Conn) func(bytes int) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	return func(bytes int) {
		if mark := int32(bytes); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT,
					uintptr(unsafe.Pointer(&mark)), unsafe.Sizeof(mark), 0)
			})
		}
	}
}
