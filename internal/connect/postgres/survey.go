package postgres

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// survey follows the calls with drawn keys that the service had sent when the term began, until each has a row or is a
// stray. Only a restore could give it more, and that ends the term. See schema/07j-doubts.sql.
func (t *term) survey(ctx context.Context) {
	var suspects []string
	s := t.setback(t.Service, "checking its open calls")
	for err := t.closeFence(ctx); err != nil; err = t.closeFence(ctx) {
		if ctx.Err() != nil {
			return
		}
		s.Note(t.Logger, err)
		s.Wait(ctx)
	}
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
		t.askForKeys(ctx, open, earlier)
		return nil
	})
	if err == nil && earlier == nil {
		err = t.noteOpenCalls(ctx, keys)
	}
	if err == nil {
		const query = "SELECT * FROM ferry.suspects($1, $2, $3, $4)"
		suspects, err = t.unmatched(ctx, query, t.id, t.Service, keys, earlier)
	}
	if err != nil {
		return nil, err
	}
	if earlier == nil {
		t.looks.Add(1)
	}
	_, err = t.work.Exec(ctx, "SELECT ferry.survey($1, $2, $3)", t.id, t.Service, suspects)
	return suspects, err
}

// noteOpenCalls takes the keys of calls that were open. A row may have been deleted since, so only a call that is still
// open once its row is seen to be missing, or to be another's, proves a restore. So does such a call in the inbox.
func (t *term) noteOpenCalls(ctx context.Context, keys []string) error {
	var rowless, usurped, lost, ended []string
	err := t.work.QueryRow(ctx, "SELECT ferry.rowless($1, $2)", t.Service, keys).Scan(&rowless)
	if err == nil && len(keys) > 0 { // This comes second, so that no row is entered unseen between the two.
		usurped, err = t.findUsurped(ctx, keys)
	}
	if rowless = append(rowless, usurped...); err == nil && len(rowless) > 0 {
		lost, err = t.openKeys(ctx, func(open *openCalls) error { t.askForKeys(ctx, open, rowless); return nil })
	}
	if err == nil {
		ended, err = t.findUsurped(ctx, nil)
	}
	if err == nil {
		const note = "SELECT ferry.note_open_calls($1, $2, $3, $4)"
		_, err = t.own.Exec(ctx, note, t.id, t.Service, keys, append(lost, ended...))
	}
	return err
}

// claimantsAtOnce bounds the rows whose content is in memory.
const claimantsAtOnce = 256

// findUsurped returns those of some calls' keys whose rows have other content. With nil it looks at the inbox's.
func (t *term) findUsurped(ctx context.Context, keys []string) (usurped []string, _ error) {
	if err := t.work.QueryRow(ctx, "SELECT ferry.claimed_keys($1, $2)", t.Service, keys).Scan(&keys); err != nil {
		return nil, err
	}
	for some := range slices.Chunk(keys, claimantsAtOnce) {
		others, err := t.unmatched(ctx, "SELECT * FROM ferry.claimants($1, $2)", t.Service, some)
		if err != nil {
			return nil, err
		}
		usurped = append(usurped, others...)
	}
	return usurped, nil
}

// A suspect is a result of ferry.suspects. It has a destination if code has made a row with its key.
type suspect struct {
	row
	Destination string
	Lane        uint32
}

// isCall reports whether the ledger's call with a suspect's key has its row's content.
func (t *term) isCall(ctx context.Context, source string, s suspect) (bool, error) {
	status, err := t.client.Lookup(ctx, source, s.Key)
	return s.call(&ferryv1.Pair{From: source, To: s.Destination, Lane: s.Lane}, "").Matches(status), err
}

// unmatched returns the keys of a query's suspects, but for those whose rows the ledger will answer with their calls.
func (t *term) unmatched(ctx context.Context, query string, args ...any) ([]string, error) {
	result, _ := t.work.Query(ctx, query, args...)
	suspects, err := pgx.CollectRows(result, pgx.RowToStructByNameLax[suspect])
	keys := make([]string, len(suspects))
	var asking errgroup.Group
	asking.SetLimit(lookUpsAtOnce)
	for i, s := range suspects {
		if keys[i] = s.Key; s.Destination == "" {
			continue
		}
		asking.Go(func() error {
			is, err := t.isCall(ctx, t.Service, s)
			if is {
				keys[i] = ""
			}
			return err
		})
	}
	err = cmp.Or(err, asking.Wait())
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" }), err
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

func (t *term) askForKeys(ctx context.Context, open *openCalls, keys []string) {
	for _, key := range keys {
		open.ask(func() (*ferryv1.CallStatus, error) { return t.client.Lookup(ctx, t.Service, key) })
	}
}

func (t *term) askForOpenCalls(ctx context.Context, open *openCalls) error {
	for p, err := range t.client.ListOpenPairs(ctx, t.Service) {
		if err == nil {
			err = t.askAboutPair(ctx, open, p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// askAboutPair looks up a pair's open calls beyond its mark in ferry.explained.
func (t *term) askAboutPair(ctx context.Context, open *openCalls, p *ferryv1.PairStatus) error {
	var explained uint64
	const query = "SELECT coalesce(max(surveyed), 0) FROM ferry.explained WHERE pair = $1"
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
