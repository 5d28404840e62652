package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// addressOf splits `ledger/service`. The operation's own validation refuses bad names.
func addressOf(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}

// check refuses an operation that would spoil its whole batch.
func check(e *submit.Entry, lane uint32) {
	e.Op.Lane = uint8(lane)
	if e.Failure != nil {
		return
	}
	if lane > math.MaxUint8 {
		e.Failure = cause.Invalid("lane %d is not between 0 and 255", lane)
	} else if err := e.Op.Validate(); err != nil {
		e.Failure = cause.Invalid("%v", err)
	}
}

// appendSends makes the entries for calls.
func appendSends(entries []submit.Entry, t *grant, calls ...*ferryv1.Call) []submit.Entry {
	entries = slices.Grow(entries, len(calls))
	for _, call := range calls {
		entries = append(entries, submit.Entry{Op: txn.Op{
			Kind: txn.Send, Key: call.Key, After: call.After, Peer: addressOf(call.To),
			Timeout: time.Duration(call.TimeoutMs) * time.Millisecond,
		}})
		e := &entries[len(entries)-1]
		e.Op.Service, e.Failure = t.service(call.From)
		if e.Failure == nil {
			e.Op.Body, e.Failure = bodyOf(call.Payload, call.Text, call.Json)
		}
		check(e, call.Lane)
	}
	return entries
}

// await submits the entries, and returns a reply for each, in order.
func (g *gateway) await(ctx context.Context, entries ...submit.Entry) []submit.Reply {
	box, count := submit.NewMailbox(&grantOf(ctx).held), len(entries)
	g.vet(ctx, entries)
	g.submitter.Add(box, 0, entries)
	ctx, cancel := context.WithTimeout(ctx, answerWait+g.limits.Interval+g.limits.Finality)
	defer cancel()
	return box.Collect(ctx, count)
}

func answersOf(replies []submit.Reply) []*ferryv1.Answer {
	slab, answers := make([]ferryv1.Answer, len(replies)), make([]*ferryv1.Answer, len(replies))
	for i := range replies {
		r, a := &replies[i], &slab[i]
		a.Position, a.Fate, a.Index, a.Height, a.Duplicate, a.Failure = r.Position, r.Fate(), r.Index, r.Height,
			r.Code == event.Known, r.Failure
		answers[i] = a
	}
	return answers
}
