package rpcserver

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A message that has begun may pause for stallWait. In all it may take that long, and a second for
	// each slowestBytes of it that have come.
	stallWait    = 10 * time.Second
	slowestBytes = 16 << 10

	// envelopeBytes is the flags and length before each message of a stream, in every protocol.
	envelopeBytes = 5
)

// ErrStalled is the error of reading a request whose client has stopped in the middle of a message.
var ErrStalled = errors.New("the rest of the message did not arrive in time")

// timedBody is a request's body that fails when a message stalls. Only time spent waiting for the
// client counts, and a stream may be silent between its messages for as long as it likes.
type timedBody struct {
	body io.Reader
	// streaming says that the body is any number of messages, and not one that is due at once.
	streaming bool
	// alarm breaks a Read that waits too long.
	alarm   *time.Timer
	stalled atomic.Bool
	// onEnd, if set, is called at the end of the body.
	onEnd func()

	// envelope, received and waited are those of the present message.
	envelope [envelopeBytes]byte
	received int64
	waited   time.Duration
	ended    bool
}

// newTimedBody calls interrupt, from another goroutine, to fail a Read of body.
func newTimedBody(body io.Reader, streaming bool, interrupt func()) *timedBody {
	b := &timedBody{body: body, streaming: streaming}
	b.alarm = time.AfterFunc(time.Hour, func() {
		b.stalled.Store(true)
		interrupt()
	})
	b.alarm.Stop()
	return b
}

func (b *timedBody) Read(into []byte) (n int, err error) {
	if b.streaming && b.received == 0 {
		n, err = b.body.Read(into)
	} else {
		began := time.Now()
		b.alarm.Reset(min(stallWait, stallWait+time.Duration(b.received)*time.Second/slowestBytes-b.waited))
		n, err = b.body.Read(into)
		b.alarm.Stop()
		b.waited += time.Since(began)
	}
	if b.stalled.Load() {
		return 0, ErrStalled
	}
	b.count(into[:n])
	b.ended = errors.Is(err, io.EOF)
	if b.ended && b.onEnd != nil {
		b.onEnd()
	}
	return n, err
}

// count notes what has come, and starts afresh at the end of each message of a stream.
func (b *timedBody) count(data []byte) {
	if !b.streaming {
		b.received += int64(len(data))
		return
	}
	for len(data) > 0 {
		var taken int64
		if b.received < envelopeBytes {
			taken = int64(copy(b.envelope[b.received:], data))
		} else {
			taken = min(b.length()-b.received, int64(len(data)))
		}
		data, b.received = data[taken:], b.received+taken
		if b.received >= envelopeBytes && b.received == b.length() {
			b.received, b.waited = 0, 0
		}
	}
}

func (b *timedBody) length() int64 {
	return envelopeBytes + int64(binary.BigEndian.Uint32(b.envelope[1:]))
}

// Close leaves the body to the server: closing that of HTTP/1.1 would wait for all of it.
func (b *timedBody) Close() error { return nil }

// withDeadlines times each request's body. streams has the paths whose clients send many messages.
func withDeadlines(next http.Handler, streams map[string]bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		// The mutex keeps a late alarm from a writer whose handler has returned.
		var mu sync.Mutex
		over := false
		body := newTimedBody(r.Body, streams[r.URL.Path], func() {
			mu.Lock()
			defer mu.Unlock()
			if !over {
				_ = controller.SetReadDeadline(time.Unix(1, 0))
			}
		})
		timed := *r
		timed.Body = body
		if r.ProtoMajor == 1 && r.ContentLength != 0 {
			// An answer that comes before the end of the body, such as a refusal, would otherwise wait for it.
			w.Header().Set("Connection", "close")
			body.onEnd = func() { w.Header().Del("Connection") }
		}
		defer func() {
			mu.Lock()
			defer mu.Unlock()
			over = true
			if body.onEnd != nil && !body.ended {
				_ = controller.SetReadDeadline(time.Now().Add(stallWait))
			}
		}()
		next.ServeHTTP(w, &timed)
	})
}
