package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// A row with a drawn key makes no new call while it may repeat one whose row was lost. See schema/07j-doubts.sql and
// journal/restored-databases.md. No row at all makes one before a check for a restore, during a replay, or while the
// books differ from the ledger. Nor does a completion then accept a call.

const (
	// reviewEvery spaces a line's looks at whether its doubt is over.
	reviewEvery = 250 * time.Millisecond
	// slowLookUp spaces the same looks while it waits for the ledger.
	slowLookUp = time.Second
	// lookUpsAtOnce is for each line, and for the survey.
	lookUpsAtOnce = 64
)

// sift returns the rows that may leave. Behind a row in doubt, those are the ones that make no new call. They cannot
// break the pair's order, and their outcomes may be what explains the others. A replay waits for the answer to each row
// that is made again, which a look-up gives sooner than a block.
//
// While the whole database is held, it knows which keys have calls. The other rows then wait with no look-up, even if
// they are cancelled. So no backlog slows a replay, and none waits for a ledger that cannot yet deny a key.
func (l *line) sift(ctx context.Context, rows []row) (free []row, err error) {
	needsLookUp := func(r row) bool { return r.InDoubt || r.ByHand }
	if l.doubted == "" && !slices.ContainsFunc(rows, needsLookUp) {
		return rows, nil
	}
	looks := l.looks.Load()
	waits, err := l.findHeld(ctx, rows)
	if err != nil {
		return nil, err
	}
	unsaved, withdrawn := make([]bool, len(rows)), make([]bool, len(rows))
	doubting, stop := l.whileInDoubt(ctx, rows)
	defer stop()
	var asking errgroup.Group
	asking.SetLimit(lookUpsAtOnce)
	for i, r := range rows {
		if !waits[r.Key] && (r.Verb == "call" || r.ByHand) {
			asking.Go(func() error {
				status, err := l.client.Lookup(doubting, l.Service, r.Key)
				withdrawn[i] = status.GetStage() == ferryv1.Stage_STAGE_WITHDRAWN
				if unsaved[i] = status.GetIndex() == 0; !unsaved[i] && r.call(l.pair, "").Matches(status) {
					rows[i].found = &client.Saved{Index: status.Index, Height: status.SavedHeight, Duplicate: true}
				}
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return nil, cmp.Or(context.Cause(doubting), err)
	}
	var neverLost []string
	for i, r := range rows {
		if unsaved[i] && r.ByHand && looks > 0 {
			neverLost = append(neverLost, r.Key)
		}
		isNew := unsaved[i] && !withdrawn[i] && r.Verb == "call" || waits[r.Key] && r.mayCall() || r.Verb == "accept"
		if isNew && r.InDoubt && l.doubted == "" {
			l.doubted, l.doubtedAfter = cmp.Or(r.Key, fmt.Sprint(r.Index)), looks
		}
		if !isNew || l.doubted == "" {
			free = append(free, r)
		} else {
			l.kept[r.Key] = true
		}
	}
	if neverLost != nil {
		const forget = "WITH gone AS (DELETE FROM ferry.doubts WHERE source = $2 AND lost = ANY ($3)) " +
			"SELECT ferry.fence($1)"
		_, err = l.work.Exec(ctx, forget, l.id, l.Service, neverLost)
	}
	return free, err
}

// findHeld returns the keys of the rows that wait for the database's hold to end.
func (l *line) findHeld(ctx context.Context, rows []row) (map[string]bool, error) {
	var keys []string
	for _, r := range rows {
		if r.InDoubt && r.mayCall() {
			keys = append(keys, r.Key)
		}
	}
	err := l.work.QueryRow(ctx, "SELECT ferry.held_keys($1, $2, $3)", l.id, l.Service, keys).Scan(&keys)
	if err == nil && len(keys) > 0 {
		_, err = l.client.Info(ctx) // While the ledger is out of reach, that is the pair's problem, and not the hold.
	}
	waits := map[string]bool{}
	for _, key := range keys {
		waits[key], l.held = true, true
	}
	return waits, err
}

// whileInDoubt ends with errOutdated once some rows would no longer be looked up. A ledger that waits for one peer
// after a cold start says of no key that it has no call, but it takes calls to the others.
func (l *line) whileInDoubt(ctx context.Context, rows []row) (_ context.Context, stop func()) {
	doubting, end := context.WithCancelCause(ctx)
	key := l.doubted
	if first := slices.IndexFunc(rows, func(r row) bool { return r.InDoubt }); key == "" && first >= 0 {
		key = rows[first].Key
	}
	l.lines.Go(func() {
		for key != "" && wake.Sleep(doubting, slowLookUp) {
			var isOver bool
			const query = "SELECT ferry.keeps_back($1, ferry.is_drawn($2)) IS NULL"
			if err := l.work.QueryRow(ctx, query, l.id, key).Scan(&isOver); err == nil && isOver {
				end(errOutdated)
			}
		}
	})
	return doubting, func() { end(nil) }
}

// review ends the line's doubt, or else reports it. A doubt from before the survey's look ends too, so that its rows
// are sifted again: their calls may have been saved since, and the survey would wait for their answers. So would
// the outcome of a row that is kept back, which shows that an earlier attempt has saved its call after all. And
// rows that were held are looked up once the hold is over, or withdrawn once their cancels may go first.
func (l *line) review(ctx context.Context) error {
	var why *string
	var saved []string
	var isFree bool
	const query = `SELECT ferry.keeps_back($1, ferry.is_drawn($3)), ferry.hold($1) IS NULL,
		ARRAY(SELECT key FROM ferry.unanswered WHERE pair = $2 UNION SELECT key FROM ferry.recalled WHERE pair = $2)`
	err := l.work.QueryRow(ctx, query, l.id, l.name, l.doubted).Scan(&why, &isFree, &saved)
	isKept := func(key string) bool { return l.kept[key] }
	switch {
	case err != nil:
	case why == nil:
		// An answer would end the problem too, but a replay may have answered the line's last row.
		_, err = l.work.Exec(ctx, "DELETE FROM ferry.problems WHERE pair = $1 AND kind = 'doubt'", l.name)
		l.doubted = ""
	case l.doubtedAfter != l.looks.Load(), slices.ContainsFunc(saved, isKept), l.held && isFree:
		l.doubted = ""
	case *why != "":
		l.report(ctx, l.doubt, fmt.Errorf("call %s and the later rows wait, since %s", l.doubted, *why))
	}
	return err
}
