package postgres

import (
	"context"
	"strings"

	"tidewater.example/ferry/internal/connect"
)

func (t *term) setback(pair, kind string) *connect.Setback {
	return &connect.Setback{Pair: pair, Kind: kind, Retries: t.retries}
}

// fail reports a failure, and waits until the next try is due.
func (t *term) fail(ctx context.Context, s *connect.Setback, failure error) {
	t.report(ctx, s, failure)
	s.Wait(ctx)
}

// report records a failure where the app and doctor see it. If that cannot be done, the fault is not the pair's: the
// database is gone, or this copy is fenced. A problem that someone has locked is on show already, and is left alone.
func (t *term) report(ctx context.Context, s *connect.Setback, failure error) {
	const report = `SELECT ferry.fence($1), (SELECT ferry.report($2, $3, $4)
		WHERE EXISTS (SELECT FROM ferry.problems WHERE pair = $2 AND kind = $3 FOR UPDATE SKIP LOCKED)
			OR NOT EXISTS (SELECT FROM ferry.problems WHERE pair = $2 AND kind = $3))`
	_, err := t.own.Exec(ctx, report, t.id, s.Pair, s.Kind, text(t.advise(s, failure)))
	switch {
	case ctx.Err() != nil:
	case err != nil:
		t.end(err)
	default:
		s.Note(t.Logger, failure)
	}
}

// text replaces what PostgreSQL's text cannot hold.
func text(s string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(s, "\uFFFD"), "\x00", "\uFFFD")
}
