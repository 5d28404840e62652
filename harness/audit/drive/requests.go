package drive

import (
	"context"
	"math/rand/v2"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// call is what a caller means to send.
type call struct {
	pair       escrow.Pair
	key, after string
	order      escrow.Order
	size       int
	timeoutMs  uint32
}

// begin returns the call as it is sent, and the record of an attempt that nothing has answered.
func (l *ledger) begin(g *gateway, c call) (*ferryv1.Call, history.Attempt) {
	payload := c.order.Payload(c.size)
	return &ferryv1.Call{From: c.pair.From, To: c.pair.To, Lane: c.pair.Lane, Key: c.key, After: c.after,
			TimeoutMs: c.timeoutMs, Payload: payload},
		history.Attempt{Exchange: history.Exchange{Gateway: g.Name, Began: l.now()}, Pair: c.pair, Key: c.key,
			After: c.after, Order: c.order, Sum: escrow.Sum(payload), TimeoutMs: c.timeoutMs,
			Fate: ferryv1.Fate_FATE_UNKNOWN}
}

func (l *ledger) answer(a *history.Attempt, answer *ferryv1.Answer) {
	f := answer.GetFailure()
	a.Ended, a.Fate, a.Index, a.Height, a.Duplicate = l.now(), answer.Fate, answer.Index, answer.Height,
		answer.Duplicate
	a.Cause, a.Retry, a.RetryAfterMs, a.Message = f.GetCause(), f.GetRetry(), f.GetRetryAfterMs(), f.GetMessage()
}

// attempt sends a call once, by one of the ways that the API has.
func (l *ledger) attempt(ctx context.Context, g *gateway, c call) history.Attempt {
	way := rand.IntN(8)
	if way < 3 {
		return l.batch(ctx, g, c)[0]
	}
	wire, a := l.begin(g, c)
	wait := patience
	if way == 3 {
		// An impatient caller, who leaves while the call is on its way.
		wait = rand.N(300 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	response, err := g.Call(ctx, &ferryv1.CallRequest{Call: wire, Wait: way == 4})
	if err != nil {
		f, fate := failure(err), ferryv1.Fate_FATE_REFUSED
		if unknown(f.Cause) {
			fate = ferryv1.Fate_FATE_UNKNOWN
		}
		if way > 4 && unreachable(f.Cause) {
			g.shun()
		}
		l.answer(&a, &ferryv1.Answer{Fate: fate, Failure: f})
	} else {
		l.answer(&a, &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED, Index: response.Index,
			Height: response.Height, Duplicate: response.Duplicate})
		if o := response.Outcome; way == 4 {
			a.Outcome = new(endOf(o.GetVerdict(), o.GetReason(), o.GetResult()))
		}
	}
	note(l.driver, &l.history.Attempts, a)
	return a
}

func (l *ledger) batch(ctx context.Context, g *gateway, calls ...call) []history.Attempt {
	request := &ferryv1.CallBatchRequest{Calls: make([]*ferryv1.Call, len(calls))}
	attempts := make([]history.Attempt, len(calls))
	for i, c := range calls {
		request.Calls[i], attempts[i] = l.begin(g, c)
	}
	response, _ := ask(ctx, g, g.CallBatch, request)
	for i, answer := range response.GetAnswers() {
		l.answer(&attempts[i], answer)
	}
	note(l.driver, &l.history.Attempts, attempts...)
	return attempts
}

// read looks up, withdraws or cancels the call under a key, once.
func (l *ledger) read(
	ctx context.Context, g *gateway, method history.Method, c call, minHeight uint64,
) history.Reading {
	r := history.Reading{Exchange: history.Exchange{Gateway: g.Name, Began: l.now()},
		Method: method, Service: c.pair.From, Key: c.key, MinHeight: minHeight}
	var response interface {
		GetHeight() uint64
		GetCall() *ferryv1.CallStatus
	}
	var err error
	switch method {
	case history.Lookup:
		response, err = ask(ctx, g, g.Lookup,
			&ferryv1.LookupRequest{Service: r.Service, Key: r.Key, MinHeight: minHeight})
	case history.Withdraw:
		response, err = ask(ctx, g, g.Withdraw, &ferryv1.WithdrawRequest{Service: r.Service, Key: r.Key})
	case history.Cancel:
		response, err = ask(ctx, g, g.Cancel, &ferryv1.CancelRequest{Service: r.Service, Key: r.Key})
	}
	r.Ended = l.now()
	if err != nil {
		r.Cause = failure(err).Cause
	} else if s := response.GetCall(); s != nil {
		r.Height, r.Stage, r.Pair, r.Index = response.GetHeight(), s.Stage, pairOf(s.Pair), s.Index
		r.SavedHeight, r.SettledHeight, r.SavedTime, r.Deadline = s.SavedHeight, s.SettledHeight, s.SavedUnixMs,
			s.DeadlineUnixMs
		r.CancelSent, r.Waived, r.End = s.CancelSent, s.Waived, endOf(s.Verdict, s.Reason, s.Result)
	}
	note(l.driver, &l.history.Readings, r)
	return r
}

// hear repeats a request until it has a status, or time runs out.
func (l *ledger) hear(ctx context.Context, method history.Method, c call, minHeight uint64) history.Reading {
	for {
		r := l.read(ctx, l.pick(), method, c, minHeight)
		if r.Stage != ferryv1.Stage_STAGE_UNSPECIFIED || r.Cause == ferryv1.Cause_CAUSE_FORGOTTEN {
			return r
		}
		if !pause(ctx, backoff) {
			note(l.driver, &l.history.Unfinished, "no answer to "+string(method)+" "+c.pair.From+" "+c.key)
			return r
		}
	}
}

// save resends a call as the API tells apps to. After three refusals it withdraws the key instead.
// It returns the height at which the call was seen to be saved, or 0.
func (l *ledger) save(ctx context.Context, c call) uint64 {
	for refusals := 0; refusals < 3; {
		a := l.attempt(ctx, l.pick(), c)
		switch {
		case a.Fate == ferryv1.Fate_FATE_SAVED:
			return a.Height
		case a.Cause == ferryv1.Cause_CAUSE_FORGOTTEN, a.Fate == ferryv1.Fate_FATE_REFUSED &&
			a.Retry != ferryv1.Retry_RETRY_SAME_KEY:
			refusals = 3
		case a.Fate == ferryv1.Fate_FATE_REFUSED:
			refusals++
		}
		if !pause(ctx, max(backoff, time.Duration(a.RetryAfterMs)*time.Millisecond)) {
			break
		}
	}
	return l.hear(ctx, history.Withdraw, c, 0).SavedHeight
}
