package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater.example/ferry/internal/transport/wake"
)

// A term whose outbox is empty waits in the database, until a new row interrupts it. See schema/08f-doze.sql and
// journal/dozing.md.

const (
	// dozeAfter follows the last news. dozeAgainAfter follows a doze that was ended or refused, perhaps for a row that
	// has yet to commit, or is another service's.
	dozeAfter, dozeAgainAfter = time.Second, 250 * time.Millisecond
	// longestDoze is how long one statement keeps its snapshot from vacuum.
	longestDoze = 5 * time.Second
	// dozingBeatEvery is half of the silence for which a copy is put out.
	dozingBeatEvery = time.Second

	queryCanceled = "57014"
)

// doze returns once the outbox may have rows. It reports false if it may have had some all along.
func (o *outbox) doze(ctx context.Context) (dozed bool, _ error) {
	empty, err := o.staysEmpty(ctx, 0)
	if !empty {
		return false, err
	}
	for o.dozing.Store(true); empty; {
		empty, err = o.staysEmpty(ctx, longestDoze)
	}
	o.reachedAt.Store(new(time.Now())) // The ledger was not asked meanwhile, so it has not been found away.
	o.dozing.Store(false)
	raise(o.roused)
	raise(o.stirred)
	return true, err
}

func (o *outbox) staysEmpty(ctx context.Context, length time.Duration) (empty bool, _ error) {
	err := o.own.QueryRow(ctx, "SELECT ferry.doze($1, $2, $3)", o.id, o.Service, length).Scan(&empty)
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok && refused.Code == queryCanceled {
		return false, nil // It was roused just as it ended.
	}
	return empty, err
}

// awaitBeat spaces the heartbeats, and reports whether ctx goes on. They are fewer while there is nothing to attend to.
func (t *term) awaitBeat(ctx context.Context, calm bool) bool {
	due := time.Now().Add(beatEvery)
	if calm && t.dozing.Load() {
		rest(ctx, t.stirred, time.After(dozingBeatEvery))
	}
	return wake.Sleep(ctx, time.Until(due))
}

// rest waits for a signal, or for a limit if there is one.
func rest(ctx context.Context, signal <-chan struct{}, limit <-chan time.Time) {
	select {
	case <-signal:
	case <-limit:
	case <-ctx.Done():
	}
}
