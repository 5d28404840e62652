package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	ferry "tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// errands are the stories of callers that use the Go client, with its defaults.
var errands = []story{(*ledger).await, (*ledger).abandon, (*ledger).takeOver, (*ledger).queue}

func (l *ledger) openClients() error {
	token, tokenErr := l.network.Token(l.Name)
	gateways, err := ferry.Gateways(l.network.File(), l.Name)
	if err := errors.Join(tokenErr, err); err != nil {
		return err
	}
	for i := range gateways {
		c, err := ferry.New(ferry.Config{Gateways: slices.Concat(gateways[i:], gateways[:i]), Token: token})
		if err != nil {
			return err
		}
		l.clients = append(l.clients, c)
	}
	return nil
}

func (l *ledger) anyClient() *ferry.Client { return l.clients[rand.IntN(len(l.clients))] }

// inventErrand leaves the key to the client.
func (l *ledger) inventErrand(n int) call {
	c := l.invent(n)
	c.key, c.order.ID = "", fmt.Sprintf("%s:e%d", l.Name, n)
	return c
}

func (c call) forClient() ferry.Call {
	return ferry.Call{
		From: c.pair.From, To: c.pair.To, Lane: uint8(c.pair.Lane), Key: c.key, Payload: c.order.Payload(c.size),
	}
}

// finish writes down what the client said of a call.
func (l *ledger) finish(c call, saved ferry.Saved, outcome *history.End, err error) {
	e := history.Errand{Pair: c.pair, Key: saved.Key, Sum: escrow.Sum(c.order.Payload(c.size)), Act: c.order.Act,
		Fate: ferryv1.Fate_FATE_SAVED, Index: saved.Index, Height: saved.Height, Outcome: outcome}
	if err != nil {
		if e.Fate = ferryv1.Fate_FATE_REFUSED; errors.Is(err, ferry.ErrUnknown) {
			e.Fate = ferryv1.Fate_FATE_UNKNOWN
		}
		if failed, ok := errors.AsType[*ferry.CallError](err); ok {
			e.Key = failed.Key
		}
		if refusal, ok := errors.AsType[*ferry.Refusal](err); ok {
			e.Cause = refusal.Cause
		}
	}
	note(l.driver, &l.history.Errands, e)
	note(l.driver, &l.history.Attempts, history.Attempt{Exchange: history.Exchange{Gateway: history.GoClient},
		Pair: c.pair, Key: e.Key, After: c.after, Order: c.order, Sum: e.Sum, Fate: ferryv1.Fate_FATE_UNKNOWN})
}

// insisted is finish for a caller who waits as long as the audit does.
func (l *ledger) insisted(ctx context.Context, c call, saved ferry.Saved, outcome *history.End, err error) {
	if err != nil && ctx.Err() != nil {
		l.unfinished("the Go client's call "+c.order.ID, err)
	}
	l.finish(c, saved, outcome, err)
}

// await waits for a call's outcome.
func (l *ledger) await(ctx context.Context, c call) {
	s, err := l.anyClient().Call(ctx, c.forClient())
	l.insisted(ctx, c, ferry.Saved{Key: s.GetKey(), Index: s.GetIndex(), Height: s.GetSavedHeight()},
		new(endOf(s.GetVerdict(), s.GetReason(), s.GetResult())), err)
}

// abandon stops waiting while the call is on its way.
func (l *ledger) abandon(ctx context.Context, c call) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(600*time.Millisecond))
	defer cancel()
	saved, err := l.anyClient().Send(ctx, c.forClient())
	l.finish(c, saved, nil, err)
}

// takeOver plays an app that crashes in mid-call, and whose next life sends the same key.
func (l *ledger) takeOver(ctx context.Context, c call) {
	c.key = c.order.ID
	l.abandon(ctx, c)
	saved, err := l.anyClient().Send(ctx, c.forClient())
	l.insisted(ctx, c, saved, nil, err)
}

// queue sends four calls in order. If the first is denied, none may be saved.
func (l *ledger) queue(ctx context.Context, c call) {
	sender := l.anyClient().NewSender()
	for range 4 {
		pending, err := sender.Send(ctx, c.forClient())
		if err != nil {
			l.insisted(ctx, c, ferry.Saved{}, nil, err)
			return
		}
		defer func(c call) {
			saved, err := pending.Wait(ctx)
			l.insisted(ctx, c, saved, nil, err)
		}(c)
		c.after, c.order.ID, c.order.Act, c.size = pending.Key(), c.order.ID+">", escrow.Plain, 0
		pause(ctx, rand.N(300*time.Millisecond))
	}
}

// followTill reads the till's outcomes in one loop, and leaves every failure to the client.
func (l *ledger) followTill(ctx context.Context) {
	into := &l.record.Followed
	for response, err := range l.anyClient().Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{history.Till}}) {
		if err != nil {
			if ctx.Err() == nil {
				l.unfinished("following "+l.Name+" with the Go client", err)
			}
			return
		}
		for _, o := range response.Outcomes {
			into.Events = append(into.Events, outcomeEvent(response, o))
		}
		into.Next = placeOf(response.Cursor)
	}
}
