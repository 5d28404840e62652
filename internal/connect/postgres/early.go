package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A call that was offered early may never arrive, and then gets no verdict. Its reservation is ended once no vote that
// it led to can count, whichever copy cast that. That waits for its deadline, since a call that is only late would be
// offered again, and reserve would run twice for it. See journal/early-offers.md.

const (
	earlyPatience, earlyLookEvery = 10 * time.Second, 2 * time.Second
	earlyAtOnce                   = 256
	// longestWait is past any deadline that a sound source gives.
	longestWait = 8 * 24 * time.Hour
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
	for wake.Sleep(ctx, earlyLookEvery) {
		if share := t.share.Load(); share == nil || share.place != 0 || !t.checked.Load() || t.replaying.Load() {
			continue
		}
		if err := t.voidEarly(ctx); err != nil && ctx.Err() == nil {
			t.Logger.Warn("cannot yet release the early offers whose calls have not arrived", "error", err)
			wake.Sleep(ctx, earlyPatience)
		}
	}
}

func (t *term) voidEarly(ctx context.Context) error {
	calls, err := t.expiredEarly(ctx)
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

// expiredEarly goes by the slower of the database's clock and the ledger's, which it reads only if some call is old.
func (t *term) expiredEarly(ctx context.Context) ([]earlyCall, error) {
	const old = " FROM ferry.incoming WHERE destination = $1 AND early_at < now() - $2::interval"
	var some bool
	err := t.work.QueryRow(ctx, "SELECT EXISTS (SELECT"+old+")", t.Service, earlyPatience).Scan(&some)
	if !some {
		return nil, err
	}
	info, err := t.client.Info(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := t.work.Query(ctx, "SELECT source, lane, index, early_at"+old+
		" AND least(deadline, early_at + $3::interval) < least($4, now()) ORDER BY early_at LIMIT $5",
		t.Service, earlyPatience, longestWait, time.UnixMilli(info.TimeUnixMs), earlyAtOnce)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[earlyCall])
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
