package mux

import (
	"crypto/tls"
	"errors"
	"math/bits"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/silence"
)

const (
	// receiptWait lets the slowest link earn a receipt.
	receiptWait = 5 * time.Second
	// A link may be slowdown times as slow as it has been at its best.
	slowdown = 4
	// packetWait lets the slowest link bring a few more packets of a frame.
	packetWait = time.Second
	// After a rest, TCP sends firstWindow bytes in a round trip, and twice as many in each of the next. So many round
	// trips are allowed for that.
	firstWindow, mostColdTrips = 14 << 10, 4
)

// awaited is the answers that a server owes. A ping waits behind the requests, so they get time to cross the link.
type awaited struct {
	*silence.Watch
	// bytes counts the requests', and ahead those that the last ping is behind.
	bytes, ahead atomic.Int64
	// fastest is the most a second at which a request has crossed, since the last silence.
	fastest atomic.Int64
	// trip is the Watch's, which cannot be asked while it judges.
	trip atomic.Int64
	// midway says that part of a frame has come.
	midway atomic.Bool
}

func (t *Transport) newAwaited() *awaited {
	a := new(awaited)
	judged := func() {
		if a.Silent() && t.config.Silent != nil {
			a.fastest.Store(0)
			t.config.Silent()
		}
	}
	a.Watch = silence.New(silence.Config{Probe: t.ping, Late: t.config.Late, Excused: a.mayBeCrossing, Judged: judged})
	return a
}

// hearUnderTLS takes any bytes for a sign of life, since a whole record takes seconds on a slow link.
func (a *awaited) hearUnderTLS(socket net.Conn) {
	if secure, is := socket.(*tls.Conn); is {
		if tuned, is := secure.NetConn().(interface{ OnArrival(func()) }); is {
			tuned.OnArrival(a.heardPart)
		}
	}
}

func (a *awaited) heardPart() {
	a.midway.Store(true)
	a.Heard()
}

func (a *awaited) mayBeCrossing(silence time.Duration) bool {
	if a.midway.Load() && silence < packetWait {
		return true
	}
	ahead, rate := a.ahead.Load(), max(slowestBytes, a.fastest.Load()/slowdown)
	coldTrips := min(bits.Len64(uint64(ahead/firstWindow+1)), mostColdTrips)
	return silence < receiptWait &&
		(silence.Seconds()*float64(rate) < float64(ahead) || silence < time.Duration(int64(coldTrips)*a.trip.Load()))
}

// Await says that the server owes an answer to so many bytes, until done is called. Meanwhile its silence is judged,
// even if the connection is yet to be made.
func (t *Transport) Await(bytes int) (done func(answered bool)) {
	a, began := t.awaited, time.Now()
	a.bytes.Add(int64(bytes))
	over := a.Await(began)
	return func(answered bool) {
		over()
		a.bytes.Add(-int64(bytes))
		if answered {
			// On a long link most of that is the round trip, which says nothing of its rate.
			took := time.Since(began)
			took = max(took-a.Trip(), took/slowdown, time.Microsecond)
			a.fastest.Store(max(a.fastest.Load(), int64(float64(bytes)/took.Seconds())))
		}
	}
}

// Silent reports whether the server has been found silent on the present connection, and not been heard since.
func (t *Transport) Silent() bool { return t.awaited.Silent() }

// Midway reports whether a frame from the server has begun to come, so that all else waits behind it.
func (t *Transport) Midway() bool { return t.awaited.midway.Load() }

var errAbandoned = errors.New("it was left in the middle of a message")

// HangUp ends the connection, which is the only way to stop a message that is on its way. The next call makes another.
func (t *Transport) HangUp() {
	if c := t.open.Load(); c != nil {
		c.fail(errAbandoned)
	}
}

// Warm begins to make the connection, or keeps the one that there is for another Config.Ping. It does not block, and
// the next call meets any failure.
func (t *Transport) Warm() {
	if c := t.open.Load(); c != nil {
		c.keptUntil.Store(int64(time.Since(c.born) + c.config.Ping))
	}
	_, _ = t.attempt()
}

// Connected is silence.Watch.Connected.
func (t *Transport) Connected(took time.Duration) { t.awaited.Connected(took) }

// Trip is silence.Watch.Trip.
func (t *Transport) Trip() time.Duration { return t.awaited.Trip() }

// Succeed is silence.Watch.Succeed.
func (t *Transport) Succeed(silent *Transport) { t.awaited.Succeed(silent.awaited.Watch) }

// ping does nothing during a dial, whose end is then the echo.
func (t *Transport) ping() {
	a := t.awaited
	a.ahead.Store(a.bytes.Load())
	a.trip.Store(int64(a.Trip()))
	if c := t.open.Load(); c != nil {
		c.send(0, kindPing, nil)
	}
}
