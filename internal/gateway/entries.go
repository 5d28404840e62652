package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// addressOf splits `ledger/service`. The operation's own validation refuses bad names.
func addressOf(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}

// check refuses an operation that would spoil its whole batch.
func (e *entry) check(lane uint32) {
	e.op.Lane = uint8(lane)
	if e.failure != nil {
		return
	}
	if lane > math.MaxUint8 {
		e.failure = invalid("lane %d is not between 0 and 255", lane)
	} else if err := e.op.Validate(); err != nil {
		e.failure = invalid("%v", err)
	}
}

// appendSends makes the entries for calls.
func appendSends(entries []entry, t *grant, calls ...*ferryv1.Call) []entry {
	entries = slices.Grow(entries, len(calls))
	for _, call := range calls {
		entries = append(entries, entry{op: txn.Op{
			Kind: txn.Send, Key: call.Key, After: call.After, Peer: addressOf(call.To),
			Timeout: time.Duration(call.TimeoutMs) * time.Millisecond,
		}})
		e := &entries[len(entries)-1]
		if e.op.Service, e.failure = t.service(call.From); e.failure == nil {
			e.op.Body, e.failure = bodyOf(call.Payload, call.Text, call.Json)
		}
		e.check(call.Lane)
	}
	return entries
}

func (g *gateway) enqueue(box *mailbox, first uint64, entries []entry) {
	if refused := g.queue.add(box, first, entries); refused > 0 {
		g.metrics.refusedByGateway.Add(float64(refused))
	}
}

// submit returns a reply for each entry, in order.
func (g *gateway) submit(ctx context.Context, entries ...entry) []reply {
	box, count := newMailbox(&grantOf(ctx).held), len(entries)
	// The request may have been long in arriving.
	if grantOf(ctx).ended() != nil {
		for i := range entries {
			entries[i].failure = unavailable("the token has changed; send the request again")
		}
	}
	g.enqueue(box, 0, entries)
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	return box.collect(ctx, count)
}

func answersOf(replies []reply) []*ferryv1.Answer {
	slab, answers := make([]ferryv1.Answer, len(replies)), make([]*ferryv1.Answer, len(replies))
	for i := range replies {
		r, a := &replies[i], &slab[i]
		a.Position, a.Fate, a.Index, a.Height, a.Duplicate, a.Failure = r.position, r.fate(), r.index, r.height,
			r.code == event.Known, r.failure
		answers[i] = a
	}
	return answers
}
