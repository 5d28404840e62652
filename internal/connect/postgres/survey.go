package postgres

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// survey follows the calls with drawn keys that the service had sent when the term began, until each has a row or is a
// stray. Only a restore could give it more, and that ends the term. See schema/07j-doubts.sql.
func (t *term) survey(ctx context.Context) {
	var suspects []string
	s := t.setback(t.Service, "checking its open calls")
	for ok := true; ok; ok = s.Wait(ctx) {
		left, err := t.findSuspects(ctx, suspects)
		switch {
		case ctx.Err() != nil, err == nil && len(left) == 0:
			return
		case err != nil:
			s.Note(t.Logger, err)
		default:
			suspects = left
		}
	}
}

// findSuspects is one pass of the survey. The first has no earlier suspects, and looks at every pair.
func (t *term) findSuspects(ctx context.Context, earlier []string) (suspects []string, err error) {
	keys, err := t.openKeys(ctx, func(open *openCalls) error {
		if earlier == nil {
			return t.askForOpenCalls(ctx, open)
		}
		for _, key := range earlier {
			open.ask(func() (*ferryv1.CallStatus, error) { return t.client.Lookup(ctx, t.Service, key) })
		}
		return nil
	})
	if err == nil {
		const query = "SELECT ferry.survey($1, $2, $3, $4)"
		err = t.work.QueryRow(ctx, query, t.id, t.Service, keys, earlier).Scan(&suspects)
	}
	return suspects, err
}

// openKeys returns the keys of the open calls among those that are asked for, once the inbox has had the outcomes of
// the others.
func (t *term) openKeys(ctx context.Context, ask func(*openCalls) error) ([]string, error) {
	var open openCalls
	open.asking.SetLimit(lookUpsAtOnce)
	if err := cmp.Or(ask(&open), open.asking.Wait()); err != nil {
		return nil, err
	}
	return open.keys, t.awaitTaken(ctx, &t.outcomes)
}

func (t *term) askForOpenCalls(ctx context.Context, open *openCalls) error {
	if err := t.outwaitEarlierCalls(ctx); err != nil {
		return err
	}
	for p, err := range t.client.ListOpenPairs(ctx, t.Service) {
		if err == nil {
			err = t.askAboutPair(ctx, open, p, "surveyed")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// outwaitEarlierCalls returns once the client's reads show the calls that were on their way to a block. The first
// withdrawal may overtake one that another gateway has for the next block, so a second follows it. Unlike a refusal, a
// withdrawal tells the client its block, which then binds every gateway.
func (t *term) outwaitEarlierCalls(ctx context.Context) error {
	for range 2 {
		if _, err := t.client.Withdraw(ctx, t.Service, "survey-"+t.id); err != nil {
			return err
		}
	}
	return nil
}

// askAboutPair looks up a pair's open calls beyond a mark, which is a column of ferry.explained.
func (t *term) askAboutPair(ctx context.Context, open *openCalls, p *ferryv1.PairStatus, mark string) error {
	var explained uint64
	query := "SELECT coalesce(max(" + mark + "), 0) FROM ferry.explained WHERE pair = $1"
	if err := t.work.QueryRow(ctx, query, connect.Outgoing(p.Pair)).Scan(&explained); err != nil {
		return err
	}
	first := min(cmp.Or(p.FirstPending, p.Callback+1), p.Callback+1)
	for index := max(first, explained+1); index <= p.Outbound && ctx.Err() == nil; index++ {
		open.ask(func() (*ferryv1.CallStatus, error) { return t.client.LookupIndex(ctx, p.Pair, index) })
	}
	return ctx.Err()
}

// openCalls gathers the keys of those calls that look-ups show not to have ended.
type openCalls struct {
	asking errgroup.Group
	mu     sync.Mutex
	keys   []string
}

func (o *openCalls) ask(lookUp func() (*ferryv1.CallStatus, error)) {
	o.asking.Go(func() error {
		status, err := lookUp()
		o.mu.Lock()
		defer o.mu.Unlock()
		if status.GetStage() != ferryv1.Stage_STAGE_SETTLED {
			o.keys = append(o.keys, status.GetKey())
		}
		return err
	})
}
