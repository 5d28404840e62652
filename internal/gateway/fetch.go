package gateway

import (
	"context"
	"errors"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
)

// A fetch charges a request for the blocks that it reads from the ledger, as their pieces come.
type fetch struct {
	*ledger.Lasting
	turns  chan struct{}
	copies int

	mu       sync.Mutex
	releases []func()
}

func (g *gateway) newFetch(copies int) *fetch {
	return &fetch{Lasting: g.ledger, turns: g.fetches, copies: copies}
}

// Follow is the ledger's. The caller owes a release, and handle must not wait for an app.
func (f *fetch) Follow(
	ctx context.Context, req *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	if !awaitTurn(ctx, f.turns) {
		return ctx.Err()
	}
	defer func() { <-f.turns }()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err := f.Lasting.Follow(ledger.Metered(ctx, func(bytes int) {
		release, err := hold(holderOf(ctx), nil, f.copies*bytes)
		if err != nil {
			stop(err)
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.releases = append(f.releases, release)
	}), req, handle)
	if err != nil && errors.Is(context.Cause(ctx), errNoRoom) {
		return errNoRoom
	}
	return err
}

func (f *fetch) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, release := range f.releases {
		release()
	}
	f.releases = nil
}

// fetchEach is a feed.FollowFunc for a handler that keeps no block, or answers for it.
func (g *gateway) fetchEach(
	ctx context.Context, req *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) error {
	f := g.newFetch(blockCopies)
	defer f.release()
	return f.Follow(ctx, req, func(res *ledgerv1.FollowResponse) error {
		defer f.release()
		return handle(res)
	})
}
