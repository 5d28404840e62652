package mux

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
)

// A large write goes to the sides in pieces, by turns, after a frame on the main connection that gives its length. The
// reader takes the pieces in the same turns. So the frames keep their order, and what comes early waits in the kernel.

// pieceBytes is two TLS records. It is less than a new connection's window, so all the sides' windows grow at once.
const pieceBytes = 32 << 10

// A spreading is one direction's turns. It belongs to that direction's goroutine.
type spreading struct {
	sockets [sideCount]net.Conn
	// turn is the side of the present piece.
	turn int
	// The reader has yet to take so many bytes of the write, and of the piece.
	left, leftOfPiece int
}

// take reports whether all the sides are there. It needs the connection's lock.
func (s *spreading) take(all *sides) bool {
	s.sockets = all.sockets
	return !slices.Contains(s.sockets[:], nil)
}

// writeSpread writes to all sides at once, or one with a small window would keep the others idle.
func (c *conn) writeSpread(frames []byte, mayDoze bool) error {
	s, pieces := &c.sending, (len(frames)+pieceBytes-1)/pieceBytes
	var writers sync.WaitGroup
	for first := range min(pieces, sideCount) {
		socket := s.sockets[(s.turn+first)%sideCount]
		writers.Go(func() {
			for at := first * pieceBytes; at < len(frames); at += sideCount * pieceBytes {
				if _, err := socket.Write(frames[at:min(at+pieceBytes, len(frames))]); err != nil {
					c.fail(err)
					return
				}
			}
		})
	}
	write := c.socket.Write
	if mayDoze {
		write = c.writePadded
	}
	notice := binary.BigEndian.AppendUint32(header{4, 0, kindSpread}.append(nil), uint32(len(frames)))
	if _, err := write(notice); err != nil {
		c.fail(err)
	}
	writers.Wait()
	s.turn = (s.turn + pieces) % sideCount
	return context.Cause(c.ctx)
}

// beginSpread takes the frame that gives a write's length, under the lock.
func (c *conn) beginSpread(body []byte) error {
	s := &c.receiving
	if len(body) != 4 || s.left > 0 || !s.take(&c.sides) {
		return errProtocol
	}
	s.left = int(min(binary.BigEndian.Uint32(body), 1<<30))
	s.leftOfPiece = min(s.left, pieceBytes)
	return nil
}

func (s *spreading) Read(into []byte) (int, error) {
	n, err := s.sockets[s.turn].Read(into[:min(len(into), s.leftOfPiece)])
	s.left -= n
	if s.leftOfPiece -= n; s.leftOfPiece == 0 {
		s.turn, s.leftOfPiece = (s.turn+1)%sideCount, min(s.left, pieceBytes)
	}
	return n, err
}
