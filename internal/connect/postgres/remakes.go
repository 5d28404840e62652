package postgres

import (
	"context"

	"tidewater.example/ferry/internal/connect"
)

// idleRounds is how many backlogs in a row may make no lost row again, before the others are given up. A row's answer
// can bring an outcome, which is part of the next backlog.
const idleRounds = 2

// catchUp returns once no new call can spend what a lost row has paid. The inbox then has had the events from
// before the term, so any replay has begun. See schema/07k-remakes.sql.
func (t *term) catchUp(ctx context.Context) error {
	for _, s := range t.streams() {
		if err := t.awaitTaken(ctx, s); err != nil {
			return err
		}
	}
	defer t.remaking.Store(false)
	s := t.setback(t.Service, "waiting for lost rows")
	for err := t.awaitRemakes(ctx); err != nil && ctx.Err() == nil; err = t.awaitRemakes(ctx) {
		s.Note(t.Logger, err)
		s.Wait(ctx)
	}
	return ctx.Err()
}

// awaitRemakes waits until the survey has shown that no row is lost, or nothing is left that could make one again.
// Either may take long after a plain restart, so the first will do.
func (t *term) awaitRemakes(ctx context.Context) error {
	var backlog []byte
	for idle, before := 0, 0; ; connect.Sleep(ctx, behindPause) {
		var lost int
		var left bool
		surveyed := t.looks.Load() > 0
		const look = "SELECT ferry.count_lost_rows($1), ferry.is_left($2)"
		if err := t.own.QueryRow(ctx, look, t.Service, backlog).Scan(&lost, &left); err != nil {
			return err
		}
		if lost != before {
			idle, before = 0, lost
		}
		if surveyed && lost == 0 || !left && idle == idleRounds {
			return t.forgetLostRows(ctx)
		}
		if t.remaking.Store(lost > 0); !left {
			idle++
			if err := t.own.QueryRow(ctx, "SELECT ferry.backlog($1)", t.Service).Scan(&backlog); err != nil {
				return err
			}
		}
	}
}

// forgetLostRows lets the votes begin, and leaves nothing that would hold up the next term's.
func (t *term) forgetLostRows(ctx context.Context) error {
	t.noting.Lock()
	defer t.noting.Unlock()
	const forget = "WITH gone AS (DELETE FROM ferry.lost_rows WHERE source = $2) SELECT ferry.fence($1)"
	_, err := t.own.Exec(ctx, forget, t.id, t.Service)
	t.caughtUp.Store(err == nil)
	return err
}

// note runs a step that may enter lost rows. If it is told that the term is catching up, forgetLostRows comes after it.
func (t *term) note(step func(catchingUp bool) error) error {
	t.noting.Lock()
	defer t.noting.Unlock()
	return step(t.Serve != "" && !t.caughtUp.Load())
}

// noteLostRows takes the keys of calls that were open. A row may have been deleted since, unless its call still is.
func (t *term) noteLostRows(ctx context.Context, open []string) error {
	var rowless []string
	err := t.work.QueryRow(ctx, "SELECT ferry.rowless($1, $2)", t.Service, open).Scan(&rowless)
	if err != nil || len(rowless) == 0 {
		return err
	}
	lost, err := t.openKeys(ctx, func(open *openCalls) error { t.askForKeys(ctx, open, rowless); return nil })
	if err != nil {
		return err
	}
	return t.note(func(catchingUp bool) (err error) {
		if catchingUp {
			_, err = t.own.Exec(ctx, "SELECT ferry.note_lost_rows($1, $2, $3)", t.id, t.Service, lost)
		}
		return err
	})
}
