package broker

import (
	"bytes"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/route"
)

// A block never waits for a helper. It takes a value that is ready at the call's turn, and otherwise runs Decode
// itself, as part of Execute. So a Decode that hangs or panics does so there too. See journal/decoding-ahead.md.

// mostForeseenBytes bounds the payloads that a block has copied for its helpers, and has yet to reach.
const mostForeseenBytes = 16 << 20

// Helpers lend a block other goroutines. They cannot change its result.
type Helpers interface {
	// Willing reports whether any Decode may run ahead of its turn just now.
	Willing() bool
	// Help is told that there is more to run.
	Help(*Decodings)
}

// Enlist sets the broker's helpers. It must be called before any block is made.
func (b *Broker) Enlist(helpers Helpers) { b.helpers = helpers }

// Decodings are the runs of Decode that one block expects, in the order of their turns.
type Decodings struct {
	// byCall and bytes are the block's own, and cover the calls that have yet to have their turn.
	byCall map[callAt]*decoding
	bytes  int
	// reached counts the calls that have had it.
	reached atomic.Int64

	mu      sync.Mutex
	waiting []*decoding
	// passed counts those that have left waiting.
	passed int64
}

type callAt struct {
	pair  *pair
	index uint64
}

type decoding struct {
	decode  func([]byte) (any, error)
	payload []byte
	// claimed is set by whoever comes first, and ready by a helper once it has set the rest.
	claimed, ready atomic.Bool
	value          any
	err            error
}

// Run works until nothing is left, and may be called on several goroutines. It leaves to the block the calls that are
// within lead of their turn, since it would not finish them in time.
func (d *Decodings) Run(lead int) {
	for next := d.claim(lead); next != nil; next = d.claim(lead) {
		next.run()
	}
}

func (d *Decodings) claim(lead int) *decoding {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.waiting) > 0 {
		next := d.waiting[0]
		d.waiting[0], d.waiting = nil, d.waiting[1:]
		if d.passed++; d.passed > d.reached.Load()+int64(lead) && !next.claimed.Swap(true) {
			return next
		}
	}
	return nil
}

func (d *decoding) run() {
	defer func() { _ = recover() }() // It will panic again at its turn, where that is reported.
	d.value, d.err = d.decode(d.payload)
	d.ready.Store(true)
}

// expect adds a call that it does not have.
func (d *Decodings) expect(call callAt, decode func([]byte) (any, error), payload []byte) {
	next := &decoding{decode: decode, payload: bytes.Clone(payload)}
	d.byCall[call], d.bytes = next, d.bytes+len(payload)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = append(d.waiting, next)
}

// take returns nil unless a helper has decoded the call.
func (d *Decodings) take(call callAt) *decoding {
	if d == nil || d.byCall[call] == nil {
		return nil
	}
	found := d.byCall[call]
	delete(d.byCall, call)
	d.bytes -= len(found.payload)
	d.reached.Add(1)
	if found.claimed.Store(true); !found.ready.Load() {
		return nil
	}
	return found
}

// close calls off what no helper has begun.
func (d *Decodings) close() {
	if d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waiting = nil
	}
}

// executor is a service's Execute for one call, with its Decode before it.
func (b *Block) executor(
	p *pair, message *route.Message, s *service,
) func(contract.Context, contract.Call) ([]byte, error) {
	if s.handlers.Decode == nil {
		return s.handlers.Execute
	}
	ahead := b.decodings.take(callAt{p, message.Index})
	return func(ctx contract.Context, call contract.Call) (_ []byte, err error) {
		if ahead != nil {
			call.Decoded, err = ahead.value, ahead.err
		} else {
			call.Decoded, err = s.handlers.Decode(bytes.Clone(call.Payload))
		}
		if err != nil {
			return nil, err
		}
		return s.handlers.Execute(ctx, call)
	}
}
