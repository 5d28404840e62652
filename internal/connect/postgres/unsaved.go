package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// A replay gives the outcome of a row that was not saved the place of its key's withdrawal. See schema/09c-unsaved.sql.

const (
	// withdrawalRules is the first version of the rules under which a ledger lists withdrawn keys.
	withdrawalRules = 8
	// withdrawalsAtOnce is for one statement.
	withdrawalsAtOnce = 4096
)

type withdrawnRow struct {
	Pair    string
	Ordinal int64
	Height  uint64
}

// examine places the withdrawn rows for which a replay waits, and reports whether there were any.
func (t *term) examine(ctx context.Context) (found bool, _ error) {
	t.examining.Lock()
	defer t.examining.Unlock()
	var snapshot string
	var isDue bool
	const due = "SELECT pg_current_snapshot()::text, ferry.is_replaying() AND checked FROM ferry.copies WHERE id = $1"
	if err := t.work.QueryRow(ctx, due, t.id).Scan(&snapshot, &isDue); !isDue {
		return false, err
	}
	if !t.listed {
		if err := t.listWithdrawals(ctx); err != nil {
			return false, err
		}
		t.listed = true
	}
	result, _ := t.work.Query(ctx, `SELECT u.* FROM ferry.copies c, ferry.unexamined(c) u WHERE id = $1
		ORDER BY u.height, u.ordinal`, t.id)
	rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[withdrawnRow])
	for _, r := range rows {
		if err == nil {
			_, err = t.work.Exec(ctx, "SELECT ferry.place_unsaved($1, $2, $3, $4)", t.id, r.Pair, r.Ordinal, r.Height)
		}
	}
	if err == nil {
		const note = "UPDATE ferry.copies SET examined = $2::text::pg_snapshot WHERE id = $1"
		_, err = t.work.Exec(ctx, note, t.id, snapshot)
	}
	return len(rows) > 0, err
}

// listWithdrawals follows the term's check, so no gateway answers from before a withdrawal that an earlier database has
// heard of.
func (t *term) listWithdrawals(ctx context.Context) error {
	info, err := t.client.Info(ctx)
	if info.GetRules() < withdrawalRules {
		return err
	}
	var keys []string
	var heights []uint64
	store := func() error {
		const insert = `INSERT INTO ferry.withdrawals SELECT $1, * FROM unnest($2::text[], $3::bigint[])
			ON CONFLICT DO NOTHING`
		_, err := t.work.Exec(ctx, insert, t.id, keys, heights)
		keys, heights = nil, nil
		return err
	}
	for status, err := range t.client.ListWithdrawals(ctx, t.Service) {
		keys, heights = append(keys, text(status.GetKey())), append(heights, status.GetWithdrawnHeight())
		if err == nil && len(keys) == withdrawalsAtOnce {
			err = store()
		}
		if err != nil {
			return err
		}
	}
	return store()
}
