package postgres

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A row with a drawn key makes no new call while its pair has an unexplained call, since it may be that one again. See
// schema/07j-doubts.sql and journal/restored-databases.md.

const (
	// reviewEvery spaces a line's looks at whether its doubt is over.
	reviewEvery = time.Second
	// lookUpsAtOnce is for each line.
	lookUpsAtOnce = 64
)

// drawnKey matches the default key of a row that the app's code made for one of the connector's events, as
// ferry.is_drawn does.
var drawnKey = regexp.MustCompile(`^[0-9a-f]{44}$`)

// sift returns the rows that may leave. Behind a row in doubt, those are the ones that make no new call. They cannot
// break the pair's order, and their outcomes may be what explains the others.
func (l *line) sift(ctx context.Context, rows []row) ([]row, error) {
	drawn := func(r row) bool { return r.Verb == "call" && drawnKey.MatchString(r.Key) }
	if l.explained.Load() || l.doubted == "" && !slices.ContainsFunc(rows, drawn) {
		return rows, nil
	}
	unsaved := make([]bool, len(rows))
	var asking errgroup.Group
	asking.SetLimit(lookUpsAtOnce)
	for i, r := range rows {
		if r.Verb == "call" {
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
	var free []row
	for i, r := range rows {
		if unsaved[i] && drawn(r) && l.doubted == "" && !l.explained.Load() {
			l.doubted = r.Key
			if err := l.review(ctx); err != nil {
				return nil, err
			}
		}
		if !unsaved[i] || l.doubted == "" {
			free = append(free, r)
		}
	}
	return free, nil
}

// review ends the line's doubt, or else reports it.
func (l *line) review(ctx context.Context) error {
	open, err := l.openKeys(ctx)
	if err == nil {
		err = l.awaitTaken(ctx, &l.outcomes)
	}
	var doubt *string
	if err == nil {
		err = l.work.QueryRow(ctx, "SELECT ferry.doubt($1, $2, $3, $4)", l.id, l.name, l.doubted, open).Scan(&doubt)
	}
	switch {
	case err != nil:
	case doubt == nil:
		l.doubted = ""
		l.explained.Store(true)
	case *doubt != "":
		l.report(ctx, l.doubt, errors.New(*doubt))
	}
	return err
}

// openKeys lists the keys of the pair's calls that have not ended, and may be unexplained.
func (l *line) openKeys(ctx context.Context) (keys []string, _ error) {
	var explained uint64
	const query = "SELECT coalesce(max(index), 0) FROM ferry.explained WHERE pair = $1"
	if err := l.work.QueryRow(ctx, query, l.name).Scan(&explained); err != nil {
		return nil, err
	}
	pairs, err := l.ledger.Pairs(ctx, l.pair)
	if isInvalid(err) {
		return nil, nil // The ledger has no such peer, and will refuse the row too.
	} else if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(lookUpsAtOnce)
	next := pairs[0].Callback + 1
	first := max(min(cmp.Or(pairs[0].FirstPending, next), next), explained+1)
	for index := first; index <= pairs[0].Outbound && ctx.Err() == nil; index++ {
		asking.Go(func() error {
			status, err := l.ledger.LookupIndex(ctx, l.pair, index)
			mu.Lock()
			defer mu.Unlock()
			if status.GetStage() != ferryv1.Stage_STAGE_SETTLED {
				keys = append(keys, status.GetKey())
			}
			return err
		})
	}
	err = asking.Wait()
	return keys, err
}
