package deal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// One request in so many is an ordinary call to a deal's first leg, so that both are timed in one way.
	callEvery = 10
	// legBytes is the size of each payload.
	legBytes = 200
	// lanes spreads each route's legs over so many pairs.
	lanes = 16
)

// Load makes a scenario's deals through the Go client. It is open: each is due at its drawn time.
type Load struct {
	plan    *scenario.Plan
	clients []*client.Client
	// run tells this load's keys from those of an earlier one.
	run      uint32
	requests []request
	start    time.Time
	// open counts the requests that have neither a refusal nor an outcome.
	open atomic.Int64
	mu   sync.Mutex
}

type request struct {
	due, heard time.Duration
	source     int
	fate       Fate
	reason     ferryv1.Reason
	// plain is false for a deal that is asked to wait or to fail.
	isCall, plain bool
}

// NewLoad takes a client of each of the plan's ledgers.
func NewLoad(plan *scenario.Plan, clients []*client.Client) *Load {
	l, random := &Load{plan: plan, clients: clients, run: rand.Uint32()}, plan.Random("deals", 0)
	for at := 0.0; plan.Deals.RPS > 0; {
		if at += random.ExpFloat64() / plan.Deals.RPS * (callEvery - 1) / callEvery; at >= plan.LoadS {
			break
		}
		// The lesser of two draws makes the first ledgers the busiest.
		source := min(random.IntN(len(clients)), random.IntN(len(clients)))
		l.requests = append(l.requests,
			request{due: scenario.Seconds(at), source: source, isCall: len(l.requests)%callEvery == 0})
	}
	l.open.Store(int64(len(l.requests)))
	return l
}

func (l *Load) service(ledger int) string { return l.plan.Ledgers[ledger].Name + "/" + Name }

// Park leaves the scenario's long calls pending, spread over all routes, and has every two ledgers greet.
func (l *Load) Park(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(20_000)
	count, payload := len(l.clients), []byte{Defers, Defers}
	for n := range max(l.plan.Deals.Pending, count*(count-1)) {
		source := n % count
		call := client.Call{
			From: Name, To: l.service((source + 1 + n/count%(count-1)) % count), Lane: uint8(n / count / count % lanes),
			Long: true, Timeout: limit.Timeout,
		}
		if n < l.plan.Deals.Pending {
			call.Payload = payload
		}
		group.Go(func() error {
			_, err := l.clients[source].Send(ctx, call)
			return err
		})
	}
	return group.Wait()
}

// key is dated by the request's time, and ends in its number.
func (l *Load) key(number int) string {
	return fmt.Sprintf("%s%d.%x-%d", txn.DatedKeyPrefix, l.start.Add(l.requests[number].due).Unix(), l.run, number)
}

func (l *Load) draw(number int, random *rand.Rand) client.Call {
	r, deals := &l.requests[number], &l.plan.Deals
	call := client.Call{From: Name, Key: l.key(number), Timeout: deals.Timeout(random)}
	others := slices.DeleteFunc(random.Perm(len(l.clients)), func(ledger int) bool { return ledger == r.source })
	for _, ledger := range others[:int(deals.Legs[0])+random.IntN(int(deals.Legs[1]-deals.Legs[0])+1)] {
		payload := fmt.Appendf(nil, "--%0*x", legBytes-2, random.Uint64())
		call.Legs = append(call.Legs,
			client.Leg{To: l.service(ledger), Lane: uint8(random.IntN(lanes)), Payload: payload})
	}
	r.plain = true
	if first := call.Legs[0]; r.isCall {
		call.To, call.Lane, call.Payload, call.Legs = first.To, first.Lane, first.Payload, nil
		return call
	}
	odd := call.Legs[random.IntN(len(call.Legs))].Payload
	if random.Float64() < deals.Refuse {
		odd[0], r.plain = Refuses, false
	}
	if random.Float64() < deals.Deferred {
		odd[1], r.plain = Defers, false
	}
	return call
}

// Run sends each request at its time from the start, and hears outcomes until ctx ends.
func (l *Load) Run(ctx context.Context, start time.Time) error {
	l.start = start
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range l.clients {
		group.Go(func() error { return l.hear(ctx, c) })
	}
	random := l.plan.Random("deals", 1)
	for number := range l.requests {
		if wait := time.Until(start.Add(l.requests[number].due)); wait > 0 && !wake.Sleep(ctx, wait) {
			break
		}
		call := l.draw(number, random)
		group.Go(func() error {
			switch _, err := l.clients[l.requests[number].source].Send(ctx, call); {
			case err == nil:
				return l.note(number, Saved, 0)
			case !errors.Is(err, client.ErrUnknown) && ctx.Err() == nil:
				return l.note(number, Refused, 0)
			}
			return nil
		})
	}
	return group.Wait()
}

func (l *Load) hear(ctx context.Context, c *client.Client) error {
	for block, err := range c.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{Name}}) {
		if err != nil {
			return err
		}
		for _, outcome := range block.Outcomes {
			_, suffix, own := strings.Cut(outcome.Key, fmt.Sprintf(".%x-", l.run))
			number, _ := strconv.Atoi(suffix)
			fate := RolledBack
			if outcome.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
				fate = Executed
			}
			if own {
				err = errors.Join(err, l.note(number, fate, outcome.Reason))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Load) note(number int, fate Fate, reason ferryv1.Reason) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch r := &l.requests[number]; {
	case fate == Saved:
		r.fate = max(r.fate, Saved)
	case r.fate != Unknown && r.fate != Saved:
		return fmt.Errorf("the client was told twice how %s ended", l.key(number))
	default:
		r.fate, r.reason, r.heard = fate, reason, time.Since(l.start)
		l.open.Add(-1)
	}
	return nil
}

// Open counts the requests of which the clients have yet to hear the end.
func (l *Load) Open() int { return int(l.open.Load()) }
