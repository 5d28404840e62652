// Package mux carries Connect calls over one connection with no HTTP, for the links to a ledger.
//
// Those links are many and each is nearly idle, so a message costs what it wakes and not what it holds.
// Here a message is one write and one read, and an idle link holds no buffer. docs/internals/transport.md has
// the format.
//
// Invariants:
//   - A stream whose receiver stops holds up no other: a sender waits for credit, and the connection's
//     reader never waits for a stream.
//   - Every wait ends with its context, because only the connection's own goroutines touch the socket.
//   - A peer that goes silent loses the connection, and every call on it fails as unavailable.
//
// Calls carry protobuf messages and end with a code and a text. There are no headers or error details.
// See journal/transport.md.
package mux

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/internal/transport/spare"
)

// Protocol is the name by which TLS negotiates this format.
const Protocol = "ferry/1"

// Config is one end's limits.
type Config struct {
	// MaxMessageBytes bounds each message that this end receives.
	MaxMessageBytes int
	// AnswerBytes has a client's lower bounds, by procedure.
	AnswerBytes map[string]int
	// Decode decodes each of them, and keeps nothing of encoded.
	Decode func(encoded []byte, message proto.Message) error
	// Ping is the silence after which the peer is probed, and PingTimeout how long it then has.
	Ping, PingTimeout time.Duration
	// Silent, if set, is called when a client finds its server silent: see Transport.Await. It must not block.
	Silent func()
	// Late, if set, is called likewise when the server is first probed for that.
	Late func()
}

const (
	// creditBytes may at first be on their way to a stream's receiver, and then one more message of any size.
	creditBytes = 4 << 20
	// messageCharge is added to each message's size, so that credit bounds their number too.
	messageCharge = 64
	// queueBytes may wait for the socket before senders wait too.
	queueBytes = 8 << 20
	// chatterBytes of pongs and refusals, for which no caller is charged, may wait before the reader does too.
	chatterBytes = 16 << 10
	// leastBufferBytes holds a small call's frames. From largeBytes on, a message is worth a turn of the scheduler.
	leastBufferBytes = 1 << 10
	largeBytes       = 64 << 10
	// maxCalls run at once on one connection.
	maxCalls = 1024
	// maxTextBytes bounds a procedure's name and an error's text.
	maxTextBytes = 4 << 10
)

type kind uint8

const (
	// kindOpen starts a call. Its body is the procedure's name.
	kindOpen kind = iota + 1
	kindMessage
	// kindEnd follows a side's last message. The server's has a byte of code, 0 for success, and a text.
	kindEnd
	// kindCancel tells the server that the client has left the call.
	kindCancel
	// kindCredit returns four bytes' count of credit.
	kindCredit
	kindPing
	// kindPong answers a ping. One with a body of four bytes is a receipt for so many bytes of messages.
	kindPong
	// kindSpread says that so many bytes of frames, as its four bytes count, come next on the sides.
	kindSpread
)

const headerBytes = 9

// A header is a body's length and a call's number, both big-endian, and a kind.
type header struct {
	length, call uint32
	kind         kind
}

func (h header) append(out []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, h.length), h.call), byte(h.kind))
}

func decodeHeader(in *[headerBytes]byte) header {
	return header{binary.BigEndian.Uint32(in[:]), binary.BigEndian.Uint32(in[4:]), kind(in[8])}
}

var errProtocol = errors.New("the peer broke the protocol")

// grow makes room for more bytes. Buffers are shared by all connections and pooled by size, so that a
// small frame never keeps a large one in use.
func grow(buffer []byte, more int) []byte {
	if cap(buffer)-len(buffer) >= more {
		return buffer
	}
	larger := append(spare.Get(max(len(buffer)+more, leastBufferBytes))[:0], buffer...)
	spare.Put(buffer)
	return larger
}

// readBody allocates in steps, so that a length alone cannot claim much memory.
func readBody(from io.Reader, length int) (body []byte, err error) {
	for len(body) < length && err == nil {
		have := len(body)
		step := min(length-have, max(3*have, spare.LargeBytes))
		body = grow(body, step)[:have+step]
		_, err = io.ReadFull(from, body[have:])
	}
	return body, err
}
