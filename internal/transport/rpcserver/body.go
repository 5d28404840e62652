package rpcserver

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// A message that has begun may pause for stallWait. In all it may take that long, and a second for
	// each slowestBytes of it that have come. Messages that share a link share these too: see link.
	stallWait    = 10 * time.Second
	slowestBytes = 16 << 10
	// longestPause holds however many share the link.
	longestPause = 5 * time.Minute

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
	link      *link
	// onEnd, if set, is called at the end of the body.
	onEnd func()

	ended bool

	// The link's lock guards the rest.

	// alarm breaks a Read that waits too long.
	alarm            *time.Timer
	waiting, stalled bool
	// began is the link's clock at the start of the present Read.
	began linkTime
	// envelope, received and waited are those of the present message, whose bytes count for carried. before is what the
	// link had carried by its start.
	envelope                  [envelopeBytes]byte
	received, carried, before int64
	waited                    linkTime
}

// newTimedBody calls interrupt, from another goroutine, to fail a Read of body.
func newTimedBody(body io.Reader, streaming bool, shared *link, interrupt func()) *timedBody {
	b := &timedBody{body: body, streaming: streaming, link: shared}
	b.alarm = time.AfterFunc(time.Hour, func() {
		if b.judge() {
			interrupt()
		}
	})
	b.alarm.Stop()
	return b
}

func (b *timedBody) Read(into []byte) (int, error) {
	b.beginRead()
	n, err := b.body.Read(into)
	if stalled := b.endRead(into[:n]); stalled {
		return 0, ErrStalled
	}
	b.ended = errors.Is(err, io.EOF)
	if b.ended && b.onEnd != nil {
		b.onEnd()
	}
	return n, err
}

func (b *timedBody) beginRead() {
	b.link.mu.Lock()
	defer b.link.mu.Unlock()
	if b.received == 0 {
		b.before = b.link.carried
	}
	if b.waiting = !b.streaming || b.received > 0; b.waiting {
		b.began = b.link.now()
		b.link.await(1)
		b.alarm.Reset(b.left(b.began))
	}
}

func (b *timedBody) endRead(data []byte) (stalled bool) {
	l := b.link
	l.mu.Lock()
	defer l.mu.Unlock()
	now, weight := l.now(), max(1, l.awaited.Load())
	if b.waiting {
		b.alarm.Stop()
		b.waiting, b.waited = false, b.waitedBy(now)
		l.await(-1)
	} else {
		b.before = l.carried
	}
	if len(data) > 0 {
		l.carried, l.heard = l.carried+weight*int64(len(data)), now.whole
	}
	b.count(data, weight)
	return b.stalled
}

// judge reports whether the present Read has waited too long. If it may go on, the alarm is set again.
func (b *timedBody) judge() (stalled bool) {
	b.link.mu.Lock()
	defer b.link.mu.Unlock()
	if !b.waiting {
		return false
	}
	if left := b.left(b.link.now()); left > 0 {
		b.alarm.Reset(left)
	} else {
		b.stalled = true
	}
	return b.stalled
}

func (b *timedBody) waitedBy(now linkTime) linkTime {
	return linkTime{b.waited.whole + now.whole - b.began.whole, b.waited.share + now.share - b.began.share}
}

// left is how much longer the present Read may wait, if nothing changes on the link.
func (b *timedBody) left(now linkTime) time.Duration {
	l, waited := b.link, b.waitedBy(now)
	ofLink := timeLeft(now.whole-max(b.began.whole, l.heard), waited.whole, l.carried-b.before)
	ofShare := timeLeft(now.share-b.began.share, waited.share, b.carried)
	return min(ofLink, ofShare*time.Duration(l.waiting), longestPause-(now.whole-b.began.whole))
}

func timeLeft(paused, waited time.Duration, bytes int64) time.Duration {
	return stallWait - max(paused, waited-time.Duration(min(bytes, 1<<40))*(time.Second/slowestBytes))
}

// count notes what has come, and starts afresh at the end of each message of a stream.
func (b *timedBody) count(data []byte, weight int64) {
	b.carried += weight * int64(len(data))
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
			b.received, b.waited, b.carried = 0, linkTime{}, weight*int64(len(data))
			b.before = b.link.carried - b.carried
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
	links := &links{byHost: map[string]*link{}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shared := links.join(r.RemoteAddr)
		defer links.leave(shared)
		controller := http.NewResponseController(w)
		// The mutex keeps a late alarm from a writer whose handler has returned.
		var mu sync.Mutex
		over := false
		body := newTimedBody(r.Body, streams[r.URL.Path], shared, func() {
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
