package simulation

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Package check judges calls between honest ledgers' apps. The rest have another origin, and only the
// monitor judges them.
const (
	recordedOrigin = 1 + iota
	otherOrigin
)

// traffic is the apps on all ledgers.
type traffic struct {
	*world
	record          *record.Record
	recorded, other *record.Client
	calls           []*call
	desks           map[string]*desk
}

// call is a client that follows the design's advice: it resends under one key, and withdraws the key
// before it gives up with an attempt unanswered.
type call struct {
	*world
	source *ledger
	client *record.Client
	id     app.ID
	op     txn.Op
	// patience is how many refusals by backpressure it will sit out.
	patience int
	// waiting counts the attempts in flight, and unsure is set once one was lost with its gateway.
	waiting       int
	unsure, saved bool
}

func (w *world) drawTraffic() {
	var pairs, recorded []contract.Pair
	for range 1 + w.IntN(12) {
		order := w.Perm(len(w.ledgers))
		from, to := w.ledgers[order[0]], w.ledgers[order[1]]
		pair := contract.Pair{
			From: contract.Address{Ledger: from.name, Service: oneOf(w, appServices...)},
			To:   contract.Address{Ledger: to.name, Service: oneOf(w, appServices...)}, Lane: uint8(w.IntN(2)),
		}
		switch {
		case w.chance(0.25):
			pair.To.Service = oneOf(w, workerService, workerService, workerService, workerService, closedService,
				missingService)
		case !w.excused(from) && !w.excused(to) && !slices.Contains(recorded, pair):
			recorded = append(recorded, pair)
		}
		pairs = append(pairs, pair)
		// A worker's state is shared between its pairs, so it seldom has only one.
		for pair.To.Service == workerService && w.chance(0.6) {
			pair.Lane++
			pairs = append(pairs, pair)
		}
	}
	t := &w.traffic
	*t = traffic{world: w, record: record.New(recorded), desks: map[string]*desk{}}
	t.recorded, t.other = t.record.AddClient(recordedOrigin), record.New(nil).AddClient(otherOrigin)
	for range oneOf(w, 0, 3, 12) {
		w.after(w.between(0, stormLength), func() { t.upset(oneOf(w, w.ledgers...)) })
	}
	lastKeys := map[contract.Pair]string{}
	for range oneOf(w, 10, 30, 30, 80) {
		w.after(w.between(0, stormLength), func() {
			// The lesser of two draws makes the first pairs hot.
			pair := pairs[min(w.IntN(len(pairs)), w.IntN(len(pairs)))]
			lastKeys[pair] = t.start(pair, lastKeys[pair])
		})
	}
}

func (w *world) drawSpec(payloadLimit, resultLimit uint64) app.Spec {
	size := func(limit uint64) uint32 {
		if w.chance(0.1) {
			// Large ones fill segments and windows, and the limit itself must still fit.
			return uint32(min(limit, 70<<10))
		}
		return uint32(w.IntN(120))
	}
	spec := app.Spec{PayloadBytes: size(payloadLimit), ResultBytes: size(resultLimit)}
	for _, behaviour := range []app.Behaviour{app.Refuse, app.FollowOn, app.FollowOn, app.CallbackFails, app.Panic} {
		if w.chance(0.06) {
			spec.Behaviour |= behaviour
		}
	}
	if w.chance(0.08) {
		spec.StallMs = oneOf[uint32](w, 1, 300, 900, app.StallForever)
	}
	return spec
}

// start makes a call, perhaps after the one with the previous key, and returns its own key.
func (t *traffic) start(pair contract.Pair, previous string) string {
	c := &call{world: t.world, source: t.ledger(pair.From.Ledger), client: t.recorded, patience: t.IntN(4)}
	number := t.record.PairNumber(pair)
	if number == record.NoPair {
		c.client = t.other
	}
	terms := c.source.peer(pair.To.Ledger)
	spec, timeout := t.drawSpec(terms.Send.PayloadBytes, terms.Accept.PayloadBytes), time.Duration(0)
	if t.chance(0.4) {
		timeout = t.between(time.Millisecond, 4*time.Second).Truncate(time.Millisecond)
	}
	long := t.defers() && pair.To.Service != workerService && t.chance(0.4)
	if long {
		spec.Behaviour |= app.Defer
	}
	c.id = c.client.Add(record.Call{Spec: spec, Pair: number, TimeoutMs: uint32(timeout.Milliseconds())})
	c.op = txn.Op{
		Kind: txn.Send, Service: pair.From.Service, Key: app.Key(c.id, spec), Peer: pair.To, Lane: pair.Lane,
		Timeout: timeout, Body: app.AppendPayload(nil, c.id, spec), Long: long,
	}
	if t.chance(0.1) {
		c.op.After = previous
	}
	t.calls = append(t.calls, c)
	t.note("call", c, fmt.Sprintf("%+v", spec), timeout)
	c.attempt()
	if t.chance(0.3) {
		t.after(t.between(0, 2*time.Second),
			oneOf(t.world, c.resend, c.resend, c.withdraw, c.cancel, c.cancel, c.conflict))
	}
	return c.op.Key
}

func (c *call) String() string {
	return fmt.Sprintf("%s from %s/%s to %s lane %d", c.op.Key, c.source, c.op.Service, c.op.Peer, c.op.Lane)
}

func (c *call) resolved() bool {
	state, _ := c.client.Get(c.id)
	return state.Resolved()
}

func (c *call) attempt() {
	c.waiting++
	c.source.gateway.submit(c.op, func(result *event.Result) {
		c.waiting--
		switch {
		case result == nil:
			c.unsure = true
			c.resend()
		case !result.Code.Refusal():
			c.saved = true
			c.client.Saved(c.id, result.Index)
		case result.Code == event.Full && c.patience > 0:
			c.patience--
			c.client.Resent(c.id)
			c.client.Refused(c.id, true)
			c.after(result.RetryAfter, c.attempt)
		default:
			if c.client.Refused(c.id, result.Code == event.Full); c.unsure && c.waiting == 0 {
				c.withdraw()
			}
		}
	})
}

// resend does nothing for a call that the client has given up.
func (c *call) resend() {
	if state, _ := c.client.Get(c.id); !state.Refused() {
		c.client.Resent(c.id)
		c.attempt()
	}
}

func (c *call) withdraw() {
	c.source.gateway.submit(txn.Op{Kind: txn.Withdraw, Service: c.op.Service, Key: c.op.Key},
		func(result *event.Result) {
			switch {
			case result == nil:
				c.withdraw()
			case result.Code == event.Known:
				c.client.Saved(c.id, result.Index)
			default:
				c.client.Mark(c.id, record.Withdrawn)
			}
		})
}

func (c *call) cancel() {
	c.client.Mark(c.id, record.Cancelled)
	c.source.gateway.submit(txn.Op{Kind: txn.Cancel, Service: c.op.Service, Key: c.op.Key}, func(*event.Result) {})
}

// conflict sends other content under the key of a saved call. The monitor knows the answer that is due.
func (c *call) conflict() {
	if c.saved {
		other := c.op
		other.Lane++
		c.source.gateway.submit(other, func(*event.Result) {})
	}
}

func (t *traffic) finalized(l *ledger, b *block) {
	for outcome, err := range event.Outcomes(b.Events.Outcomes) {
		t.must(err)
		if id, _, ok := app.ParseKey(outcome.Key); ok {
			heard := record.Outcome{
				Index: outcome.Index, Reason: outcome.Reason, Result: outcome.Result, HeardUs: t.now.Microseconds(),
			}
			t.recorded.Heard(id, heard)
			t.other.Heard(id, heard)
		}
	}
	for offer, err := range event.Offers(b.Events.Offers) {
		t.must(err)
		t.desk(l).offer(l.incoming(offer.Place))
	}
	if len(b.Events.Offers)+len(b.Events.Verdicts) > 0 {
		t.desk(l).work()
	}
}

func (l *ledger) incoming(place event.Place) contract.Pair {
	return contract.Pair{
		From: contract.Address{Ledger: place.Peer, Service: place.Pair.From},
		To:   contract.Address{Ledger: l.name, Service: place.Pair.To}, Lane: place.Pair.Lane,
	}
}

func (l *ledger) outgoing(place event.Place) contract.Pair {
	pair := l.incoming(place)
	pair.From.Ledger, pair.To.Ledger = pair.To.Ledger, pair.From.Ledger
	return pair
}
