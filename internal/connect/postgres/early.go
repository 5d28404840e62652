package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
)

// A call that was offered early may never arrive, and then gets no verdict. Its reservation is ended once no vote that
// it led to can count, whichever copy cast that. The clock only says when to look. See journal/early-offers.md.

const (
	earlyPatience, earlyLookEvery = 10 * time.Second, 2 * time.Second
	earlyAtOnce                   = 256
)

// An earlyCall has a row that only early offers have made or used, the last of them at OfferedAt.
type earlyCall struct {
	Source    string
	Lane      uint32
	Index     uint64
	OfferedAt time.Time
}

func (t *term) pairOf(call earlyCall) *ferryv1.Pair {
	return &ferryv1.Pair{From: call.Source, To: t.Service, Lane: call.Lane}
}

// watchEarly runs until ctx ends.
func (t *term) watchEarly(ctx context.Context) {
	for connect.Sleep(ctx, earlyLookEvery) {
		if share := t.share.Load(); share == nil || share.place != 0 || !t.checked.Load() || t.replaying.Load() {
			continue
		}
		if err := t.voidEarly(ctx); err != nil && ctx.Err() == nil {
			t.Logger.Warn("cannot yet release the early offers whose calls have not arrived", "error", err)
			connect.Sleep(ctx, earlyPatience)
		}
	}
}

func (t *term) voidEarly(ctx context.Context) error {
	const query = `SELECT source, lane, index, early_at FROM ferry.incoming
		WHERE destination = $1 AND early_at < now() - $2::interval ORDER BY early_at LIMIT $3`
	rows, _ := t.work.Query(ctx, query, t.Service, earlyPatience, earlyAtOnce)
	calls, err := pgx.CollectRows(rows, pgx.RowToStructByPos[earlyCall])
	if err != nil || len(calls) == 0 {
		return err
	}
	arrived, err := t.haveArrived(ctx, calls)
	if err == nil && slices.Contains(arrived, false) {
		// A vote may be on its way, and so may its call.
		if err = t.client.Disband(ctx, t.Service); err == nil {
			arrived, err = t.haveArrived(ctx, calls)
		}
	}
	if err != nil {
		return err
	}
	for i, call := range calls {
		_, failure := t.work.Exec(ctx, "SELECT ferry.void_early($1, $2, $3, $4, $5)",
			t.id, connect.Incoming(t.pairOf(call)), call.Index, call.OfferedAt, arrived[i])
		err = errors.Join(err, failure)
	}
	return err
}

func (t *term) haveArrived(ctx context.Context, calls []earlyCall) ([]bool, error) {
	pairs := make([]*ferryv1.Pair, len(calls))
	for i, call := range calls {
		pairs[i] = t.pairOf(call)
	}
	statuses, err := t.client.Pairs(ctx, pairs...)
	arrived := make([]bool, len(statuses))
	for i, status := range statuses {
		arrived[i] = calls[i].Index <= status.Received
	}
	return arrived, err
}
