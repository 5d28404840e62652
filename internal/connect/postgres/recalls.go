package postgres

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// The client keeps a row through an outage, and then sends it, and a gateway keeps one while its peer has no room. So a
// row that is stuck and has since been cancelled has its key withdrawn. If it may not have reached a gateway, its chain
// begins again first. A chain that moves is left alone: its row has left, and the cancel follows it.

// errRecalled ends a chain that may yet send a cancelled row.
var errRecalled = errors.New("a row has been cancelled")

const (
	// A row is stuck after so long while the ledger is out of reach, and after reportAfter in any case.
	awayAfter = 2 * time.Second
	// probeEvery spaces the outbox's questions to the ledger, and a line's looks at its cancelled rows.
	probeEvery = 250 * time.Millisecond
)

// probe keeps the time of the ledger's last answer.
func (o *outbox) probe(ctx context.Context) {
	for ok := true; ok; ok = wake.Sleep(ctx, probeEvery) {
		if _, err := o.ledger.Info(ctx); err == nil {
			o.reachedAt.Store(new(time.Now()))
		}
		if o.dozing.Load() { // It has no row to cancel.
			rest(ctx, o.roused, nil)
		}
	}
}

// recalls follows the cancels of the rows that one chain has read as calls.
type recalls struct {
	mu sync.Mutex
	// readAt has those rows until they are answered, and cancelled those of them that have been cancelled.
	readAt, cancelled map[string]time.Time
	// flying has those that the client has been given, without their payloads.
	flying map[string]row
	// early has the other cancels since the last read began, whose rows that read may yet bring.
	early map[string]bool
	came  chan struct{}
	// cutShort says that a withdrawal has begun, and has not got as far as its row's outcome.
	cutShort atomic.Bool
}

func newRecalls() *recalls {
	return &recalls{
		readAt: map[string]time.Time{}, cancelled: map[string]time.Time{}, early: map[string]bool{},
		flying: map[string]row{}, came: make(chan struct{}, 1),
	}
}

func (r *recalls) beginRead() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.early)
}

func (r *recalls) read(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readAt[key] = time.Now(); r.early[key] {
		r.cancelled[key] = r.readAt[key]
		raise(r.came)
	}
}

func (r *recalls) sent(call row) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flying[call.Key] = call
}

func (r *recalls) cancel(keys []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		if at, isRead := r.readAt[key]; isRead {
			r.cancelled[key] = at
			raise(r.came)
		} else {
			r.early[key] = true
		}
	}
}

func (r *recalls) answered(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.readAt, key)
	delete(r.cancelled, key)
	delete(r.flying, key)
}

// takeStuck returns, in order, the cancelled rows that have been sent and have waited for reportAfter.
func (r *recalls) takeStuck() (rows []row) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, at := range r.cancelled {
		if call, sent := r.flying[key]; sent && time.Since(at) > reportAfter {
			call.Verb = "withdraw"
			rows = append(rows, call)
			delete(r.cancelled, key)
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.Ordinal, b.Ordinal) })
	return rows
}

// longestWait is that of a cancelled row for its answer, or 0 if there is none.
func (r *recalls) longestWait() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, at := range r.cancelled {
		longest = max(longest, now.Sub(at), 1)
	}
	return longest
}

// followRecalls withdraws the cancelled rows that are stuck, until ctx ends or the chain must.
func (l *line) followRecalls(ctx context.Context, r *recalls) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			isAway := time.Since(*l.reachedAt.Load()) > awayAfter
			if !isAway {
				if rows := r.takeStuck(); len(rows) > 0 {
					group.Go(func() error { return l.withdraw(ctx, rows) })
				}
			}
			var again <-chan time.Time
			switch waited := r.longestWait(); {
			case waited > reportAfter+probeEvery, waited > awayAfter && isAway:
				return errRecalled
			case waited > 0:
				again = time.After(probeEvery)
			}
			select {
			case <-r.came:
			case <-again:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// withdraw bars the keys of the rows that are cancelled, and makes calls again of those whose keys are used. The others
// get their outcomes at once, ahead of any earlier rows that wait, since a replay puts them at their withdrawals.
func (l *line) withdraw(ctx context.Context, rows []row) (err error) {
	defer func() {
		if err != nil {
			l.recalls.Load().cutShort.Store(true)
		}
	}()
	var asking errgroup.Group
	for i, r := range rows {
		if r.Verb != "withdraw" {
			continue
		}
		l.requests <- struct{}{}
		asking.Go(func() error {
			defer func() { <-l.requests }()
			status, err := l.ledger.WithdrawTo(ctx, l.Service, r.Key, r.destinations(l.pair)...)
			if status.GetStage() != ferryv1.Stage_STAGE_WITHDRAWN {
				rows[i].Verb = "call" // Its answer says whether the key's call is this one.
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	var ended []flight
	for _, r := range rows {
		if r.Verb == "withdraw" {
			ended = append(ended, flight{row: r})
		}
	}
	return l.record(ctx, l.setback(l.name, "sending"), ended, slices.Repeat([]answer{{
		verdict: notSaved, reason: connect.Word(ferryv1.Cause_CAUSE_WITHDRAWN),
		detail: "it was cancelled before it left",
	}}, len(ended)))
}
