package gateway

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// ErrOtherHistory ends a gateway whose ledger no longer has the blocks that the gateway has reported.
var ErrOtherHistory = errors.New("the ledger has gone back")

// ErrStranded ends a gateway whose next block is in an archive that does not give it. Run it again: it then starts
// from the ledger's latest block.
var ErrStranded = errors.New("its next block cannot be read")

// persist repeats step until it succeeds, ctx ends, or the ledger refuses the gateway's key or history.
func persist(ctx context.Context, step func(context.Context) error, warn func(error)) error {
	// A ledger that starts together with its gateway is not worth a warning.
	quietUntil := time.Now().Add(outageGrace)
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for {
		err := step(ctx)
		switch code := connect.CodeOf(err); {
		case err == nil, ctx.Err() != nil, code == connect.CodePermissionDenied, code == connect.CodeUnauthenticated:
			return err
		case errors.As(err, new(*RepacedError)), errors.Is(err, ErrUnwitnessed):
			return err
		case code == connect.CodeFailedPrecondition:
			return fmt.Errorf("%w: %w", ErrOtherHistory, err)
		case archiveFailure(err) != nil:
			return fmt.Errorf("%w: %w", ErrStranded, err)
		}
		if time.Now().After(quietUntil) {
			quietUntil = time.Now().Add(time.Minute)
			warn(err)
		}
		retry.Wait(ctx)
	}
}

// start learns the ledger's limits and registry. Requests are answered from then on.
func (g *gateway) start(ctx context.Context) error {
	if err := g.show(ctx); err != nil {
		return err
	}
	// This gateway's last life, or another gateway, may have reported any block that is final.
	last, err := g.ledger.Last(ctx)
	if err != nil {
		return err
	}
	asked := time.Now()
	info, err := g.ledger.Info(ctx, &ledgerv1.InfoRequest{})
	if err != nil {
		return err
	}
	if info.Height < last {
		return fmt.Errorf("the ledger answers from block %d, before block %d", info.Height, last)
	}
	if err := g.noteStart(ctx, info.Height); err != nil {
		return err
	}
	g.submitter.Fit(info.MaxBatchOps, info.MaxTransactionBytes)
	g.submitter.SetUnheard(info.Unheard, info.KeysInDoubt)
	g.submitter.Date(info.TimeUnixMs)
	g.feed.Start(info, asked)
	return g.loadRegistry(ctx, info.Height)
}

func (g *gateway) loadRegistry(ctx context.Context, height uint64) error {
	res, err := g.ledger.Registry(ctx, &ledgerv1.RegistryRequest{OwnOnly: true})
	if err != nil {
		return err
	}
	if res.Height < height {
		return fmt.Errorf("the registry was read at block %d, before block %d", res.Height, height)
	}
	r, err := registry.Decode(res.Registry)
	if err != nil {
		return fmt.Errorf("registry at block %d: %w", res.Height, err)
	}
	g.install(r)
	return g.checkPace(r.Pace)
}

// followToEnd persists in following. Nodes with another history may have come back too quickly for testify.
func (g *gateway) followToEnd(ctx context.Context, quiet *time.Timer) error {
	follow := func(ctx context.Context) error { return g.follow(ctx, quiet) }
	err := persist(ctx, follow, func(err error) { g.log.Warn("cannot follow the ledger", "error", err) })
	if errors.Is(err, ErrOtherHistory) {
		_ = g.show(ctx) // They refuse, and stop.
	}
	return err
}

// follow acts on each finalized block, and puts off the quiet timer while blocks come.
func (g *gateway) follow(ctx context.Context, quiet *time.Timer) error {
	height, timeMs := g.feed.Tip()
	req := &ledgerv1.FollowRequest{From: height + 1, PreviousTimeUnixMs: timeMs, Sections: []ledgerv1.Section{
		ledgerv1.Section_SECTION_RESULTS, ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_VERDICTS,
		ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_NOTICES,
	}}
	if g.witness != nil {
		req.Sections = append(req.Sections, ledgerv1.Section_SECTION_PROOF)
	}
	return g.ledger.Follow(ctx, req, func(res *ledgerv1.FollowResponse) error {
		block := res.Block
		if g.feed.WhileReached().Err() != nil {
			quiet.Reset(0)
		} else {
			quiet.Reset(g.quietWait())
		}
		if err := g.note(block); err != nil {
			return err
		}
		// The registry comes first, so that a token sees nothing of the block that revokes it.
		if event.HasRareNotice(block.Notices) {
			if err := g.loadRegistry(ctx, block.Height); err != nil {
				return err
			}
		}
		// The height moves before any answer goes out, so no later read is older than that answer.
		results := block.Results
		block.Results = nil
		g.offers.NoteSigns(block)
		g.feed.Publish(block)
		if event.HasNotice(block.Notices, event.Documents) {
			g.documents.Wake()
		}
		// The streams go before the answers: an outcome ends a call and an offer holds one up, but a saved call is
		// on its way whenever its app hears so.
		runtime.Gosched()
		if err := g.submitter.Settle(block, results); err != nil {
			return err
		}
		return g.waiters.Wake(block)
	})
}
