package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// A row with a drawn key makes no new call while it may repeat one whose row was lost. See schema/07j-doubts.sql and
// journal/restored-databases.md.

const (
	// reviewEvery spaces a line's looks at whether its doubt is over.
	reviewEvery = 250 * time.Millisecond
	// lookUpsAtOnce is for each line, and for the survey.
	lookUpsAtOnce = 64
)

// sift returns the rows that may leave. Behind a row in doubt, those are the ones that make no new call. They cannot
// break the pair's order, and their outcomes may be what explains the others.
func (l *line) sift(ctx context.Context, rows []row) (free []row, err error) {
	doubtful := func(r row) bool { return r.InDoubt || r.Drawn && !l.checked.Load() }
	if l.doubted == "" && !slices.ContainsFunc(rows, func(r row) bool { return doubtful(r) || r.ByHand }) {
		return rows, nil
	}
	unsaved := make([]bool, len(rows))
	var asking errgroup.Group
	asking.SetLimit(lookUpsAtOnce)
	for i, r := range rows {
		if r.Verb == "call" || r.ByHand {
			asking.Go(func() error {
				status, err := l.ledger.Lookup(ctx, l.Service, r.Key)
				unsaved[i] = status.GetIndex() == 0
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	var neverLost []string
	for i, r := range rows {
		if unsaved[i] && r.ByHand {
			neverLost = append(neverLost, r.Key)
		}
		isNew := unsaved[i] && r.Verb == "call"
		if isNew && doubtful(r) && l.doubted == "" {
			if l.doubted = r.Key; !r.InDoubt {
				if err := l.review(ctx); err != nil {
					return nil, err
				}
			}
		}
		if !isNew || l.doubted == "" {
			free = append(free, r)
		}
	}
	if neverLost != nil {
		const forget = "WITH gone AS (DELETE FROM ferry.doubts WHERE source = $2 AND lost = ANY ($3)) " +
			"SELECT ferry.fence($1)"
		_, err = l.work.Exec(ctx, forget, l.id, l.Service, neverLost)
	}
	return free, err
}

// review ends the line's doubt, or else reports it.
func (l *line) review(ctx context.Context) error {
	var why *string
	err := l.work.QueryRow(ctx, "SELECT ferry.doubt($1)", l.id).Scan(&why)
	if err == nil && why == nil && !l.checked.Load() {
		why, err = l.check(ctx)
		l.checked.Store(err == nil && why == nil)
	}
	switch {
	case err != nil:
	case why == nil:
		l.doubted = ""
	case *why != "":
		l.report(ctx, l.doubt, fmt.Errorf("call %s and the later rows wait, since %s", l.doubted, *why))
	}
	return err
}

// check says why the line is in doubt, if it is, after a look at its own pair. That may have a lost call which was held
// up on its way, and saved after the survey.
func (l *line) check(ctx context.Context) (why *string, _ error) {
	pairs, err := l.client.Pairs(ctx, l.pair)
	if refusal, is := errors.AsType[*client.Refusal](err); is && refusal.Cause == ferryv1.Cause_CAUSE_INVALID {
		return nil, nil // The ledger has no such peer, and will refuse the row too.
	} else if err != nil {
		return nil, err
	}
	keys, err := l.openKeys(ctx, func(open *openCalls) error { return l.askAboutPair(ctx, open, pairs[0], "checked") })
	if err == nil {
		err = l.work.QueryRow(ctx, "SELECT ferry.check_pair($1, $2, $3)", l.id, l.name, keys).Scan(&why)
	}
	return why, err
}
