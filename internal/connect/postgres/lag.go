package postgres

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	lagEvery = 5 * time.Second
	// A snapshot is a trouble once it has kept the rows that so many transactions have left dead.
	oldSnapshot = 200_000
)

// watchLag finds what slows the service though nothing fails.
func (t *term) watchLag(ctx context.Context) error {
	const query = `WITH behind AS (
			SELECT pair, queued - applied AS events, (SELECT came_at FROM ferry.inbox i
				WHERE i.pair = p.pair AND ordinal > applied ORDER BY ordinal LIMIT 1)
			FROM ferry.pairs p WHERE pair > $1 || ' ' AND pair < $1 || '!' AND applied < queued)
		SELECT coalesce(sum(events), 0), coalesce(now() - min(came_at), '0'),
			coalesce((array_agg(pair ORDER BY came_at))[1], ''),
			(SELECT min(pid) FROM pg_stat_activity WHERE datname = current_database() AND age(backend_xmin) > $2)
		FROM behind`
	for wake.Sleep(ctx, lagEvery) {
		var lag connect.Lag
		var holder *int
		err := t.own.QueryRow(ctx, query, t.Service, oldSnapshot).Scan(&lag.Events, &lag.Age, &lag.Pair, &holder)
		if err != nil {
			return err
		}
		troubles := t.NoteLag(lag)
		if holder != nil {
			troubles = append(troubles, fmt.Sprintf("the database's process %d has kept a snapshot through over %d "+
				"transactions, whose dead rows slow the connector until it ends", *holder, oldSnapshot))
		}
		t.lagging.Store(&troubles)
	}
	return nil
}
