package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// addressOf splits `ledger/service`. The operation's own validation refuses bad names.
func addressOf(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}

// appendSends makes the entries for calls.
func appendSends(entries []submit.Entry, t *grant, calls ...*ferryv1.Call) []submit.Entry {
	entries = slices.Grow(entries, len(calls))
	for _, call := range calls {
		entries = append(entries, submit.Entry{Op: txn.Op{
			Kind: txn.Send, Key: call.Key, After: call.After, Peer: addressOf(call.To), Long: call.Long,
			Timeout: time.Duration(call.TimeoutMs) * time.Millisecond, Series: txn.DigestSeries(call.Series),
		}})
		e := &entries[len(entries)-1]
		e.Op.Service, e.Failure = t.service(call.From)
		if e.Failure == nil {
			e.Op.Body, e.Failure = content.Body(call.Payload, call.Text, call.Json)
		}
		e.Check(call.Lane)
	}
	return entries
}

// await submits the entries, and returns a reply for each, in order.
func (g *gateway) await(ctx context.Context, entries ...submit.Entry) []submit.Reply {
	_, replies := g.enter(ctx, entries)
	return replies()
}

// enter submits the entries, and counts those that the gateway itself refuses. replies waits for all.
func (g *gateway) enter(ctx context.Context, entries []submit.Entry) (refused int, replies func() []submit.Reply) {
	box := submit.NewMailbox(&grantOf(ctx).held)
	g.vet(ctx, entries)
	return g.submitter.Add(box, 0, entries), func() []submit.Reply {
		ctx, cancel := context.WithTimeout(ctx, answerWait+g.limits.Interval+g.limits.Finality)
		defer cancel()
		return box.Collect(ctx, len(entries))
	}
}
