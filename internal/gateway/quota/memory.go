package quota

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/memlimit"
)

const (
	// A message has stalled once its app has had stallWait to read it, and a second for each slowestBytes.
	stallWait    = 2 * time.Second
	slowestBytes = 64 << 10
)

// Memory is a gateway's account of the large things that requests hold: blocks, and messages on their way out.
//
// A request may take more of it, of any size, while its token's other requests hold less than is still free, and those
// on its connection less than half of that. So no token keeps another out, and no paused copy of an app its siblings.
// No more is free than the process has spare.
type Memory struct {
	Limit int

	mu   sync.Mutex
	used int
}

// Holdings are one token's part. The zero value is ready.
type Holdings struct {
	all          tally
	byConnection map[string]*tally
	// sending has the requests that hold something and are waiting for their app, and when each will have stalled.
	sending map[*Holder]time.Time

	line     chan struct{}
	lineMade sync.Once
}

// Line has a value while one of the token's requests looks for room.
func (h *Holdings) Line() chan struct{} {
	h.lineMade.Do(func() { h.line = make(chan struct{}, 1) })
	return h.line
}

// A tally counts a thing once, however many hold it.
type tally struct {
	bytes   int
	holders map[any]int
}

// add returns the change in bytes.
func (t *tally) add(thing any, bytes, holders int) int {
	if t.holders == nil {
		t.holders = map[any]int{}
	}
	before := t.holders[thing]
	switch t.holders[thing] += holders; {
	case before+holders == 0:
		delete(t.holders, thing)
		bytes = -bytes
	case before > 0:
		bytes = 0
	}
	t.bytes += bytes
	return bytes
}

// A Holder is one request's part.
type Holder struct {
	Memory *Memory
	Token  *Holdings
	// Connection names the request's. Streaming says that it has many answers.
	Connection string
	Streaming  bool
	// Cut fails the message that the request is sending. It must not block.
	Cut func()

	// bytes changes under the lock.
	bytes atomic.Int64
}

// Take charges for a thing until release, unless there is no room. The thing is a pointer, or nil if none can share it.
func (h *Holder) Take(thing any, bytes int) (release func(), ok bool) {
	h.Memory.mu.Lock()
	defer h.Memory.mu.Unlock()
	if h.Token.all.holders[thing] == 0 && !h.findRoom() {
		return nil, false
	}
	return h.charge(thing, bytes), true
}

// Force is Take for a request that found room before it made the thing.
func (h *Holder) Force(bytes int) (release func()) {
	h.Memory.mu.Lock()
	defer h.Memory.mu.Unlock()
	return h.charge(nil, bytes)
}

// HasRoom reports whether Take would succeed.
func (h *Holder) HasRoom() bool {
	h.Memory.mu.Lock()
	defer h.Memory.mu.Unlock()
	return h.findRoom()
}

func (h *Holder) charge(thing any, bytes int) (release func()) {
	if thing == nil {
		thing = new(byte)
	}
	h.add(thing, bytes, 1)
	return func() {
		h.Memory.mu.Lock()
		defer h.Memory.mu.Unlock()
		h.add(thing, bytes, -1)
	}
}

func (h *Holder) add(thing any, bytes, holders int) {
	own := h.Token
	if own.byConnection == nil {
		own.byConnection, own.sending = map[string]*tally{}, map[*Holder]time.Time{}
	}
	connection := own.byConnection[h.Connection]
	if connection == nil {
		connection = new(tally)
		own.byConnection[h.Connection] = connection
	}
	if connection.add(thing, bytes, holders); len(connection.holders) == 0 {
		delete(own.byConnection, h.Connection)
	}
	h.Memory.used += own.all.add(thing, bytes, holders)
	h.bytes.Add(int64(holders * bytes))
}

// findRoom cuts the token's stalled messages if there is none. It spares those that are like this request on its own
// connection, or an app on a slow link would only ever ask for the same ones again.
func (h *Holder) findRoom() bool {
	own := int(h.bytes.Load())
	free, onConnection := int(min(int64(max(h.Memory.Limit-h.Memory.used+own, 0)), memlimit.Spare())), 0
	if connection := h.Token.byConnection[h.Connection]; connection != nil {
		onConnection = connection.bytes
	}
	others := h.Token.all.bytes - own
	if others <= free && 2*(onConnection-own) <= (free+others)/2 {
		return true
	}
	now := time.Now()
	for other, stalls := range h.Token.sending {
		if now.After(stalls) && (other.Connection != h.Connection || other.Streaming != h.Streaming) {
			delete(h.Token.sending, other)
			other.Cut()
		}
	}
	return false
}

// Sending notes that the request waits for its app to read so many bytes, until done.
func (h *Holder) Sending(bytes int) (done func()) {
	if h.bytes.Load() == 0 {
		return func() {}
	}
	h.Memory.mu.Lock()
	defer h.Memory.mu.Unlock()
	h.Token.sending[h] = time.Now().Add(stallWait + time.Duration(bytes)*time.Second/slowestBytes)
	return func() {
		h.Memory.mu.Lock()
		defer h.Memory.mu.Unlock()
		delete(h.Token.sending, h)
	}
}
