package fronting

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/socket"
)

// pass copies both ways until the node's side ends. It begins with what the caller has sent already.
func pass(ctx context.Context, caller, node *listen.Conn, hello []byte) {
	defer context.AfterFunc(ctx, func() { _ = node.Close() })()
	_, _ = caller.SetDeadline(time.Time{}), node.SetDeadline(time.Time{}) // The copies report a closed connection.
	outside, inside := socket.Pace(caller), socket.Pace(node)
	var inward sync.WaitGroup
	inward.Go(func() {
		if _, err := inside.Write(hello); err == nil {
			_, _ = io.Copy(inside, outside)
		}
		// A close could drop the caller's last bytes, which the node may have yet to read.
		_, _ = node.Conn.(*net.TCPConn).CloseWrite(), node.SetReadDeadline(time.Now().Add(patience))
	})
	_, _ = io.Copy(idleWhileWriting{outside, caller}, inside)
	_, _ = caller.Close(), node.Close()
	inward.Wait()
}

// idleWhileWriting lets a caller that takes no bytes be closed to make room. The front would otherwise keep its
// connections long after the node had closed them, since it would not read as far as their end.
type idleWhileWriting struct {
	to   io.Writer
	slot *listen.Conn
}

func (w idleWhileWriting) Write(data []byte) (int, error) {
	w.slot.Release()
	defer w.slot.Hold()
	return w.to.Write(data)
}
