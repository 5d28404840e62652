package postgres

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A term applies nothing and begins nothing until it knows whether its database was put back. The database keeps that
// fact, and orders the replay. See schema/08a-restores.sql and schema/08b-replay.sql.

// renewEvery spaces a term's reports of how far its streams have come, while the database is held.
const renewEvery = 50 * time.Millisecond

// check tells the database once it has had all that could prove a restore: the survey's open calls, and the events up
// to a block after which no lost call or vote can count. It then attends to every replay, until the term ends.
func (t *term) check(ctx context.Context) {
	s := t.setback(t.Service, "checking for a restore")
	for (t.looks.Load() == 0 || t.Serve != "" && !t.barred.Load()) && wake.Sleep(ctx, earlyPause) {
		continue
	}
	for free, ok := false, true; ok; ok = wake.Sleep(ctx, renewEvery) {
		if free && !t.replaying.Load() {
			rest(ctx, t.replayBegun, nil)
			continue
		}
		var err error
		if free, err = t.renewCheck(ctx); err != nil && ctx.Err() == nil {
			s.Note(t.Logger, err)
			s.Wait(ctx)
		}
	}
}

// barVotes voids the votes that an earlier database may have left on their way. That makes the live copies join again,
// so it is left out if one of them, which has made its own check, still works on this database.
func (t *term) barVotes(ctx context.Context) error {
	const others = `SELECT count(*) > 0,
			coalesce(max(seen_at) > (SELECT began_at FROM ferry.copies WHERE id = $1), false)
		FROM ferry.copies WHERE service = $2 AND checked AND serves <> ''`
	for since, exist, works := time.Now(), true, false; exist && time.Since(since) < 2*beatEvery; {
		if err := t.own.QueryRow(ctx, others, t.id, t.Service).Scan(&exist, &works); err != nil || works {
			t.barred.Store(works)
			return err
		}
		wake.Sleep(ctx, behindPause)
	}
	err := t.client.Disband(ctx, t.Service)
	t.barred.Store(err == nil)
	return err
}

// renewCheck lets a replay go on to the present block, or ends it. It reports whether new work may begin.
func (t *term) renewCheck(ctx context.Context) (free bool, _ error) {
	info, err := t.client.Info(ctx)
	for _, s := range t.streams() {
		if err == nil {
			err = t.awaitTaken(ctx, s)
		}
	}
	if err != nil {
		return false, err
	}
	if !t.checked.Load() {
		t.horizon = info.Height
	}
	_, err = t.own.Exec(ctx, "SELECT ferry.note_check($1, $2, $3, $4)", t.id, t.Service, info.Height, t.horizon)
	if err != nil {
		return false, err
	}
	t.checked.Store(true)
	if _, err := t.examine(ctx); err != nil {
		return false, err
	}
	var turn []string
	const end = "SELECT ferry.end_replay($1), ARRAY(SELECT pair FROM ferry.next_replayed($2, 1))"
	err = t.own.QueryRow(ctx, end, t.id, t.Service).Scan(&free, &turn)
	t.wake(turn...)
	return free, err
}

// advise adds the operator's way out to a failure for which a replay may be waiting.
func (t *term) advise(s *connect.Setback, failure error) string {
	if !t.replaying.Load() || s.Kind != "applying" && s.Kind != "sending" {
		return failure.Error()
	}
	return fmt.Sprintf("%.600s; the replay waits until you mend this, or run SELECT ferry.pass_over('%s') to let "+
		"other pairs' events go first", failure, strings.ReplaceAll(s.Pair, "'", "''"))
}
