package webhook

import (
	"context"
	"errors"
	"time"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// insist repeats a request until it succeeds or ctx ends, and reports which.
func (k *connector) insist(ctx context.Context, s *connect.Setback, p *pair, request func() error) bool {
	defer k.troubles.clear(s)
	for ctx.Err() == nil {
		err := k.try(ctx, s, p, request)
		if err == nil {
			s.Clear()
			return true
		}
		s.Wait(ctx)
		wake.Sleep(ctx, time.Until(retryAt(err)))
	}
	return false
}

// try makes a request once the pair has no other, and there is a connection for it. The request goes on if ctx ends, so
// that no later one overtakes it. It then keeps its connection, and its failure counts against the pair's next.
func (k *connector) try(ctx context.Context, s *connect.Setback, p *pair, request func() error) error {
	select {
	case p.posting <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	tries := p.tries[s.Kind]
	if tries == nil {
		tries = &connect.Setback{Pair: s.Pair, Kind: s.Kind, Retries: s.Retries}
		p.tries[s.Kind] = tries
	}
	failure, done := tries.Last, make(chan error, 1)
	k.show(s, failure)
	go func() {
		err := tries.Try(ctx, func(int) error { return request() })
		if err != nil && !errors.Is(ctx.Err(), err) {
			tries.Note(k.Logger, err)
		}
		failure = tries.Last
		done <- err
		<-p.posting
	}()
	select {
	case err := <-done:
		k.show(s, failure)
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// show has a pair's last failure, if there is one, count as the trouble of its present work.
func (k *connector) show(s *connect.Setback, failure string) {
	if s.Last = failure; failure != "" {
		s.Held.Store(true)
		k.troubles.note(s)
	}
}
