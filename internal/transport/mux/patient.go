package mux

import (
	"context"
	"crypto/tls"
	"time"

	"connectrpc.com/connect/v2"
)

// A server may leave a connection unread until WakeBytes have come, so that messages which are in no hurry wait in its
// kernel and wake nobody. It may do so only once the client has sent a message that is Patient. From then on the client
// follows all else with enough padding to wake it.

// WakeBytes is the most that a server may leave unread.
const WakeBytes = maxTextBytes

// Patient is a message that can say whether it is in no hurry.
type Patient interface{ GetTacit() bool }

func isPatient(message any) bool {
	patient, able := message.(Patient)
	return able && patient.GetTacit()
}

// longestDrain bounds the wait for a handler that does not read.
const longestDrain = time.Second

// drainPatient lets handlers take the patient messages that came with the end of the connection. Their sender may have
// died long after it sent them, and nobody would send them again in time.
func (c *conn) drainPatient(cause error) {
	var draining []*stream
	c.mu.Lock()
	for _, s := range c.streams {
		if c.accept != nil && s.patient.Load() {
			s.endInput(connect.NewError(connect.CodeUnavailable, "connection lost: "+cause.Error()))
			draining = append(draining, s)
		}
	}
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(c.ctx, longestDrain)
	defer cancel()
	for _, s := range draining {
		wait(ctx, s.ctx.Done(), nil)
	}
}

// padding is a pong, which any server ignores. It has a TLS record of its own: one can be read only whole, and
// nothing would wake the server for the end of one that had both.
var padding = append(header{WakeBytes, 0, kindPong}.append(nil), make([]byte, WakeBytes)...)

func (c *conn) writePadded(frames []byte) (int, error) {
	c.cork(true)
	written, err := c.socket.Write(frames)
	c.cork(false)
	if err == nil {
		_, err = c.socket.Write(padding)
	}
	return written, err
}

// cork lets the two records share a packet, on a connection from socket.Tune.
func (c *conn) cork(on bool) {
	secure, _ := c.socket.(*tls.Conn)
	if secure == nil {
		return
	}
	if tuned, able := secure.NetConn().(interface{ Cork(bool) }); able {
		tuned.Cork(on)
	}
}
