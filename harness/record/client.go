package record

import (
	"iter"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// Call is what a client sent under one key, and all that it heard about it.
type Call struct {
	// ScheduledUs is when the call was due to be sent, and HeardUs when its outcome was first heard
	// or 0 if it never was. Both are Unix times.
	ScheduledUs, HeardUs int64
	Spec                 app.Spec
	Pair                 uint32
	TimeoutMs            uint32
	// Index is the first one that an answer or an outcome named, or 0.
	Index     uint32
	ResultSum uint32
	// Attempts and Refusals count the sends under this key and the refusals of them.
	Attempts, Refusals uint16
	Reason             contract.Reason
	Marks              Marks
}

// Marks is a set of facts about a call.
type Marks uint8

// The client records contradictions as it hears them, so that a call needs no list of answers.
const (
	// Backpressure: a refusal named a limit.
	Backpressure Marks = 1 << iota
	// Withdrawn: the key was reported barred for ever.
	Withdrawn
	// Cancelled: the client asked for the call to be cancelled.
	Cancelled
	// TwoIndices: two answers named different places.
	TwoIndices
	// TwoOutcomes: two outcomes differed.
	TwoOutcomes
	// Denied: after its outcome was heard, a look-up said that it had none, or failed for good.
	Denied
)

// Refused reports whether the client may conclude that the call will never be saved: its key was
// withdrawn, or every attempt was refused.
func (c *Call) Refused() bool { return c.Marks&Withdrawn != 0 || c.Refusals >= c.Attempts }

// Resolved reports whether the client has nothing more to wait for.
func (c *Call) Resolved() bool { return c.HeardUs != 0 || c.Refused() }

const (
	chunkBits  = 16
	chunkCalls = 1 << chunkBits
)

// Client is one load generator's calls, numbered from 0. Add and the methods that take an ID are
// safe for concurrent use, and those ignore an ID that is not this client's.
type Client struct {
	Origin uint32

	// chunks never move, so the load does not stall to copy a gigabyte as the record grows.
	chunks atomic.Pointer[[]*chunk]
	count  atomic.Uint32
	open   atomic.Int64
	adding sync.Mutex
	locks  [256]sync.Mutex
}

type chunk struct{ calls []Call }

// AddClient adds a load generator. Its origin, at most app.MaxOrigin, must differ from that of every
// other that has used the network, in this run or an earlier one. It is not safe for concurrent use.
func (r *Record) AddClient(origin uint32) *Client {
	client := &Client{Origin: origin}
	client.chunks.Store(new([]*chunk))
	r.Clients = append(r.Clients, client)
	return client
}

// Add records a call's first attempt, before it is sent. Of call it reads ScheduledUs, Spec, Pair and TimeoutMs.
func (c *Client) Add(call Call) app.ID {
	c.adding.Lock()
	defer c.adding.Unlock()
	number := c.count.Load()
	if number%chunkCalls == 0 {
		chunks := append(*c.chunks.Load(), &chunk{calls: make([]Call, chunkCalls)})
		c.chunks.Store(&chunks)
	}
	*c.Call(number) = Call{
		ScheduledUs: call.ScheduledUs, Spec: call.Spec, Pair: call.Pair, TimeoutMs: call.TimeoutMs, Attempts: 1,
	}
	c.open.Add(1)
	c.count.Store(number + 1)
	return app.NewID(c.Origin, number)
}

// Len is the number of calls.
func (c *Client) Len() uint32 { return c.count.Load() }

// Open is the number of calls that are not Resolved.
func (c *Client) Open() int64 { return c.open.Load() }

// Call returns the call with a number below Len. While load runs, use Get.
func (c *Client) Call(number uint32) *Call {
	return &(*c.chunks.Load())[number>>chunkBits].calls[number%chunkCalls]
}

// All yields the calls in order, once the load has stopped.
func (c *Client) All() iter.Seq2[app.ID, *Call] {
	return func(yield func(app.ID, *Call) bool) {
		for number := range c.Len() {
			if !yield(app.NewID(c.Origin, number), c.Call(number)) {
				return
			}
		}
	}
}

// Get returns a copy of the call as it stands.
func (c *Client) Get(id app.ID) (call Call, ok bool) {
	c.update(id, func(stored *Call) { call, ok = *stored, true })
	return call, ok
}

func (c *Client) update(id app.ID, change func(*Call)) {
	if id != app.NewID(c.Origin, id.Number()) || id.Number() >= c.Len() {
		return
	}
	lock, call := &c.locks[id.Number()%uint32(len(c.locks))], c.Call(id.Number())
	lock.Lock()
	before := call.Resolved()
	change(call)
	after := call.Resolved()
	lock.Unlock()
	switch {
	case after && !before:
		c.open.Add(-1)
	case before && !after:
		c.open.Add(1)
	}
}

// Resent records a further attempt under the same key, before it is sent.
func (c *Client) Resent(id app.ID) {
	c.update(id, func(call *Call) { call.Attempts = max(call.Attempts, call.Attempts+1) })
}

// Refused records the refusal of one attempt.
func (c *Client) Refused(id app.ID, backpressure bool) {
	c.update(id, func(call *Call) {
		call.Refusals = min(call.Refusals+1, 1<<16-2)
		if backpressure {
			call.Marks |= Backpressure
		}
	})
}

// Mark records that the call was Withdrawn, Cancelled or Denied.
func (c *Client) Mark(id app.ID, mark Marks) {
	c.update(id, func(call *Call) { call.Marks |= mark })
}

// Saved records the answer that the call has an index.
func (c *Client) Saved(id app.ID, index uint64) {
	c.update(id, func(call *Call) { call.place(index) })
}

func (c *Call) place(index uint64) {
	if c.Index == 0 {
		c.Index = uint32(index)
	}
	if uint64(c.Index) != index || index == 0 {
		c.Marks |= TwoIndices
	}
}

// Outcome is what a client heard about the end of a call.
type Outcome struct {
	Index  uint64
	Reason contract.Reason
	Result []byte
	// HeardUs is a Unix time.
	HeardUs int64
}

// Heard records an outcome, and reports whether it is the first for one of this client's calls.
func (c *Client) Heard(id app.ID, outcome Outcome) (first bool) {
	sum := app.Sum(outcome.Result)
	c.update(id, func(call *Call) {
		call.place(outcome.Index)
		if first = call.HeardUs == 0; first {
			call.HeardUs, call.Reason, call.ResultSum = outcome.HeardUs, outcome.Reason, sum
		} else if call.Reason != outcome.Reason || call.ResultSum != sum {
			call.Marks |= TwoOutcomes
		}
	})
	return first
}
