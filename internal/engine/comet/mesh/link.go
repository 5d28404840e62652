package mesh

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/socket"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// An idle link sends an empty message at each beat, and a watched one that hears nothing for maxSilence ends.
	maxSilence  = 4 * time.Second
	bufferBytes = 16 << 10
	// queuedBytes is what a queued message costs beside its own bytes.
	queuedBytes = 64
	// unsentBytes keep a fast link busy while its writer is woken.
	unsentBytes = 128 << 10
)

// Link is one open connection. Each message is its length as a varint, and then its bytes.
type Link struct {
	// Peer is the other end's place in Config.Peers.
	Peer int
	// Senior says that the other end has the lower key.
	Senior bool

	conn   *tls.Conn
	lane   Lane
	tamper Tamper
	reader *bufio.Reader
	// watched says that this end gives up on silence, and pingless that the other does not.
	watched  bool
	pingless atomic.Bool
	// heard is when bytes last arrived, in Unix nanoseconds.
	heard atomic.Int64

	mu     sync.Mutex
	queue  []Message
	queued int
	pull   func() []Message
	more   wake.Signal
	closed chan struct{}
	writer sync.WaitGroup
}

// A Message is its head followed by its body.
type Message struct{ Head, Body []byte }

// writeTo leaves any error in the buffer, which keeps it for Flush.
func (m Message) writeTo(out *bufio.Writer) {
	_, _ = out.Write(append(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(m.Head)+len(m.Body))), m.Head...))
	_, _ = out.Write(m.Body)
}

func newLink(conn *tls.Conn, peer int, lane Lane, watched bool, tamper Tamper) *Link {
	l := &Link{Peer: peer, conn: conn, lane: lane, more: wake.NewSignal(), closed: make(chan struct{})}
	l.watched, l.tamper = watched, tamper
	l.reader = bufio.NewReaderSize(patientReader{l}, 512)
	l.writer.Go(l.write)
	return l
}

// Send queues one message, which is the head followed by the body. It never blocks, and copies neither.
func (l *Link) Send(head, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued += queuedBytes + len(head) + len(body)
	if l.queued > l.lane.MaxQueuedBytes {
		l.Drop()
		return
	}
	l.queue = append(l.queue, Message{head, body})
	wake.Raise(l.more)
}

// Pull has the link ask for messages after each Wake, and after each write until there are none. What Send has queued
// goes first. The kernel then takes little that it cannot send at once, so the choice is made as late as can be.
func (l *Link) Pull(next func() []Message) {
	socket.LimitUnsent(l.conn.NetConn(), unsentBytes)
	l.mu.Lock()
	l.pull = next
	l.mu.Unlock()
	l.Wake()
}

// Wake says that there may be something to pull.
func (l *Link) Wake() { wake.Raise(l.more) }

// Receive waits for the next message.
func (l *Link) Receive() ([]byte, error) {
	for {
		size, err := binary.ReadUvarint(l.reader)
		switch {
		case err != nil:
			return nil, err
		case size > uint64(l.lane.MaxMessageBytes):
			return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, l.lane.MaxMessageBytes)
		case size > 0:
			message := make([]byte, size)
			_, err := io.ReadFull(l.reader, message)
			return message, err
		}
	}
}

// Heard returns when bytes last arrived, even if they were part of a message.
func (l *Link) Heard() time.Time { return time.Unix(0, l.heard.Load()) }

// StopPinging is for a link whose other end has said that it does not watch it.
func (l *Link) StopPinging() { l.pingless.Store(true) }

// Drop ends the link.
func (l *Link) Drop() { _ = l.conn.NetConn().Close() }

func (l *Link) close() {
	l.Drop()
	close(l.closed)
	l.writer.Wait()
}

// patientReader fails only on silence, however long a message takes.
type patientReader struct{ link *Link }

func (r patientReader) Read(into []byte) (int, error) {
	if r.link.watched {
		if err := r.link.conn.SetReadDeadline(time.Now().Add(maxSilence)); err != nil {
			return 0, err
		}
	}
	n, err := r.link.conn.Read(into)
	r.link.heard.Store(time.Now().UnixNano())
	return n, err
}

func (l *Link) write() {
	defer l.Drop()
	out := bufio.NewWriterSize(l.conn, bufferBytes)
	idle := time.NewTimer(untilPing())
	defer idle.Stop()
	for {
		select {
		case <-l.more:
		case <-idle.C:
			if l.pingless.Load() {
				continue
			}
			l.Send(nil, nil)
		case <-l.closed:
			return
		}
		l.mu.Lock()
		queue, written, pull := l.queue, l.queued, l.pull
		l.queue = nil
		l.mu.Unlock()
		if pull != nil {
			if pulled := pull(); len(pulled) > 0 {
				queue = append(queue, pulled...)
				l.Wake()
			}
		}
		if len(queue) == 0 {
			continue
		}
		for _, message := range queue {
			if l.tamper == nil {
				message.writeTo(out)
				continue
			}
			for _, told := range l.tamper(l.Peer, slices.Concat(message.Head, message.Body)) {
				Message{Body: told}.writeTo(out)
			}
		}
		if out.Flush() != nil {
			return
		}
		l.mu.Lock()
		l.queued -= written
		l.mu.Unlock()
		if !l.pingless.Load() {
			idle.Reset(untilPing())
		}
	}
}

// untilPing brings an idle link's pings onto the beat in a few steps, and leaves a busy link with none.
func untilPing() time.Duration {
	if wait := wake.NextBeat(); wait > wake.Beat*2/3 {
		return wait
	}
	return wake.Beat * 2 / 3
}
