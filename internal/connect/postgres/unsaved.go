package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// A replay gives the outcome of a row that was not saved the place of its key's withdrawal. See schema/09c-unsaved.sql.

type unexamined struct {
	Pair    string
	Ordinal int64
	Key     string
	// Snapshot is in the first row, which has nothing else.
	Snapshot *string
}

// examine looks up the rows for which a replay waits, and reports whether there were any. It follows the term's check,
// so no gateway answers from before a withdrawal that an earlier database has heard of.
func (t *term) examine(ctx context.Context) (found bool, _ error) {
	t.examining.Lock()
	defer t.examining.Unlock()
	const query = `SELECT '', 0, '', pg_current_snapshot()::text FROM ferry.copies
			WHERE id = $1 AND checked AND ferry.is_replaying()
		UNION ALL (SELECT u.*, NULL FROM ferry.copies c, ferry.unexamined(c.service, c.examined) u
			WHERE id = $1 AND checked AND ferry.is_replaying() ORDER BY u.ordinal)`
	result, _ := t.work.Query(ctx, query, t.id)
	rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[unexamined])
	if err != nil || len(rows) == 0 {
		return false, err
	}
	var snapshot string
	withdrawn := make([]uint64, len(rows))
	asking, going := errgroup.WithContext(ctx)
	asking.SetLimit(lookUpsAtOnce)
	for i, r := range rows {
		if r.Snapshot != nil {
			snapshot = *r.Snapshot
			continue
		}
		asking.Go(func() error {
			status, err := t.client.Lookup(going, t.Service, r.Key)
			withdrawn[i] = status.GetWithdrawnHeight()
			return err
		})
	}
	err = asking.Wait()
	for i, r := range rows {
		if err == nil {
			err = t.placeUnsaved(ctx, r.Pair, r.Ordinal, withdrawn[i])
		}
	}
	if err == nil {
		const note = "UPDATE ferry.copies SET examined = $2::text::pg_snapshot WHERE id = $1"
		_, err = t.work.Exec(ctx, note, t.id, snapshot)
	}
	return len(rows) > 1, err
}

// placeUnsaved leaves a row alone if no block is known to have withdrawn its key.
func (t *term) placeUnsaved(ctx context.Context, pair string, ordinal int64, withdrawn uint64) error {
	if withdrawn == 0 {
		return nil
	}
	_, err := t.work.Exec(ctx, "SELECT ferry.place_unsaved($1, $2, $3, $4)", t.id, pair, ordinal, withdrawn)
	return err
}
