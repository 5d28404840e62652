package webhook

import (
	"context"
	"sync/atomic"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A copy that has lost a pair may still offer any call that it was given, however late. The service refuses that only
// if it has had the call's offer or verdict. So a pair's new copy goes past such a call only once it has delivered its
// verdict. See journal/webhook-order.md.

// An order is what a copy knows of a pair's offers. Its plain fields belong to the pair's vote.
type order struct {
	// round is that of the last run. The pair's next round is one higher, unless the pair has been with another copy.
	round uint64
	// shared is the last call that had arrived when this copy got the pair, and ended the last that had been decided.
	shared, ended uint64
	// settled is a call up to which no late offer can reserve.
	settled uint64
	// spooled is the last call whose verdict this process has stored, and failing says that the last delivery failed.
	spooled atomic.Uint64
	failing atomic.Bool
}

// awaitOrder returns once no other copy's offer can reserve behind the run's first.
func (k *connector) awaitOrder(ctx context.Context, p *pair, run *ferryv1.Run, s *connect.Setback) error {
	o := &p.order
	if run.Round-o.round > 1 {
		statuses, err := k.client.Pairs(ctx, run.Pair)
		if err != nil {
			return err
		}
		o.shared, o.ended = statuses[0].Received, statuses[0].Inbound
	}
	o.round = run.Round
	last := min(run.Offers[0].Index-1, o.shared)
	if last <= o.settled {
		return nil
	}
	if o.spooled.Load() < last && last <= o.ended {
		// Its verdict may have come before this process began.
		if err := k.AwaitTaken(ctx, k.client, connect.Verdicts, k.verdicts.Load); err != nil {
			return err
		}
	}
	for {
		if o.spooled.Load() >= last || last <= o.ended {
			if next, err := k.spool.nextVerdict(s.Pair); err != nil || next == 0 || next > last {
				return err
			}
		}
		// The call is not to blame for this wait, while the service takes what it is sent.
		resume := func() {}
		if s.Held.Store(true); !o.failing.Load() {
			resume = client.Untimed(ctx)
		}
		wake.Sleep(ctx, behindPause)
		if resume(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
