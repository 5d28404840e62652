package connect

import (
	"context"
	"log/slog"
)

// Retries has a value for each failed pair that is being tried again. It keeps those pairs to a quarter of a
// connector's connections, since their tries are likely to hang.
type Retries chan struct{}

// NewRetries returns those of a connector with so many connections.
func NewRetries(connections int) Retries { return make(Retries, max(connections/4, 1)) }

// A Setback follows one pair through the failures of one kind of its work.
type Setback struct {
	Backoff
	Pair, Kind string
	Retries    Retries
	// Last is the failure of the last try, or empty.
	Last string
}

// Try runs a step that needs a connection.
func (s *Setback) Try(ctx context.Context, step func() error) error {
	if s.Last != "" {
		select {
		case s.Retries <- struct{}{}:
			defer func() { <-s.Retries }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := step()
	if err == nil {
		s.Clear()
	}
	return err
}

// Clear follows a success, after which a failure is new again, and its pause is short.
func (s *Setback) Clear() { s.Last, s.Backoff = "", Backoff{} }

// Note records a failure, and logs it if it is a new one.
func (s *Setback) Note(logger *slog.Logger, failure error) {
	if failure.Error() != s.Last {
		s.Last = failure.Error()
		logger.Warn("a pair is held up", "pair", s.Pair, "while", s.Kind, "error", failure)
	}
}
