package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/documents"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// appendSends makes the entries for calls.
func appendSends(entries []submit.Entry, t *grant, calls ...*ferryv1.Call) []submit.Entry {
	entries = slices.Grow(entries, len(calls))
	for _, call := range calls {
		entries = append(entries, submit.Entry{Op: txn.Op{
			Kind: txn.Send, Key: call.Key, After: call.After, Peer: txn.AddressOf(call.To), Long: call.Long,
			Timeout: time.Duration(call.TimeoutMs) * time.Millisecond, Series: txn.DigestSeries(call.Series),
		}})
		e := &entries[len(entries)-1]
		e.Op.Service, e.Failure = t.service(call.From)
		if t.readOnly {
			e.Failure = onlyReads()
		} else if e.Failure == nil {
			e.Op.Body, e.Failure = content.Body(call.Payload, call.Text, call.Json)
		}
		lane := call.Lane
		if e.Failure == nil && len(call.Legs) > 0 {
			lane, e.Failure = call.Legs[0].Lane, setLegs(&e.Op, call)
		} else if e.Failure == nil {
			e.Failure = attach(&e.Op, call.Attachments)
		}
		e.Check(lane)
	}
	return entries
}

// setLegs takes an operation that has what the call says beside its legs.
func setLegs(op *txn.Op, call *ferryv1.Call) (failure *ferryv1.Failure) {
	if call.To != "" || call.Lane != 0 {
		return cause.Invalid("a call with legs has no to or lane of its own")
	} else if len(call.Attachments) > 0 {
		return cause.Invalid("a deal has no attachments of its own: give them to the legs that are to see them")
	}
	// Terms come as the payload because an older gateway refuses that, where it would drop a field of their own.
	op.Terms = op.Body
	legs := make([]contract.Leg, min(len(call.Legs), limit.DealLegs+1))
	attachments := make([][]*ferryv1.Attachment, len(legs))
	for i := range legs {
		leg := call.Legs[i]
		attachments[i] = leg.Attachments
		if leg.Lane > math.MaxUint8 {
			return cause.Invalid("lane %d is not between 0 and 255", leg.Lane)
		}
		legs[i] = contract.Leg{To: txn.AddressOf(leg.To), Lane: uint8(leg.Lane)}
		if legs[i].Payload, failure = content.Body(leg.Payload, leg.Text, leg.Json); failure != nil {
			return failure
		}
	}
	op.SetLegs(legs)
	return attach(op, attachments...)
}

// await submits the entries, and returns a reply for each, in order.
func (g *gateway) await(ctx context.Context, entries ...submit.Entry) []submit.Reply {
	_, replies := g.enter(ctx, entries)
	return replies()
}

// enter submits the entries, and counts those that the gateway itself refuses. replies waits for all.
func (g *gateway) enter(ctx context.Context, entries []submit.Entry) (refused int, replies func() []submit.Reply) {
	// A worker has only so many requests on their way, so other votes wait behind even a lone one.
	company := documents.Shared
	if len(entries) == 1 && !entries[0].Op.IsBallot() && entries[0].Op.Kind != txn.Vote {
		company = documents.Alone
	}
	g.vet(ctx, entries, company)
	box := submit.NewMailbox(&grantOf(ctx).held)
	box.CutAt = g.cutAt(grantOf(ctx))
	return g.add(ctx, box, entries)
}

func (g *gateway) add(
	ctx context.Context, box *submit.Mailbox, entries []submit.Entry,
) (refused int, replies func() []submit.Reply) {
	defer noteSubmitted(ctx)
	stint := g.stint.Load()
	return g.submitter.Add(box, 0, entries), func() []submit.Reply {
		ctx, cancel := context.WithTimeout(ctx, answerWait+g.limits.Interval+g.limits.Finality)
		defer cancel()
		defer context.AfterFunc(stint, cancel)()
		return box.Collect(ctx, len(entries))
	}
}
