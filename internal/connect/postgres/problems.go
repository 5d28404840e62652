package postgres

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater.example/ferry/internal/connect"
)

// fencedCode is what ferry.fence raises.
const fencedCode = "FR001"

// A setback follows one pair through the failures of one kind of its work.
type setback struct {
	*term
	pair, kind string
	pause      connect.Backoff
	// last is the latest failure, or empty.
	last string
}

// try runs a step that needs a connection. Pairs that have failed share a few.
func (s *setback) try(ctx context.Context, step func() error) error {
	if s.last != "" {
		select {
		case s.retries <- struct{}{}:
			defer func() { <-s.retries }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := step()
	if err == nil {
		s.last, s.pause = "", connect.Backoff{}
	}
	return err
}

// fail records a failure where the app and doctor see it, and waits until the next try is due.
func (s *setback) fail(ctx context.Context, failure error) {
	if refused, ok := errors.AsType[*pgconn.PgError](failure); ok && refused.Code == fencedCode {
		s.end(failure)
	}
	if ctx.Err() != nil {
		return
	}
	if failure.Error() != s.last {
		s.last = failure.Error()
		s.Logger.Warn("a pair is held up", "pair", s.pair, "while", s.kind, "error", failure)
	}
	const report = "SELECT ferry.fence($1), ferry.report($2, $3, $4)"
	if _, err := s.own.Exec(ctx, report, s.id, s.pair, s.kind, text(s.last)); err != nil && ctx.Err() == nil {
		s.end(err)
	}
	s.pause.Wait(ctx)
}

// text replaces what PostgreSQL's text cannot hold.
func text(s string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(s, "\uFFFD"), "\x00", "\uFFFD")
}
