package relay

import (
	"context"
	"fmt"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/carriage"
)

// maxErrands bounds those that a relay runs for one ledger. A sound node gives it fewer.
const maxErrands = 16

// runErrands fetches other ledgers' documents for the link's node, until ctx ends. They are encrypted from gateway to
// gateway, and the relay only passes them on. A node of an earlier release refuses the stream, and has none.
func (l *link) runErrands(ctx context.Context) {
	r := l.relay
	node, service := l.client.Carriage()
	_ = carriage.Stand(ctx, service, func(errand uint64, fetch *carriagev1.FetchRequest) {
		if !l.errands.TryAcquire(1) {
			return
		}
		r.workers.Go(func() {
			defer l.errands.Release(1)
			r.carriage.Supply(r.ctx, node, errand, func(ctx context.Context, take carriage.Take) error {
				nodes := r.view.Load().ledgers[fetch.GetLender()]
				if len(nodes) == 0 {
					return fmt.Errorf("relay %s does not know ledger %.64q", r.config.Name, fetch.GetLender())
				}
				return r.carriage.Fetch(ctx, nodes[carriage.Pick("lender", fetch.GetChoice(), len(nodes))], fetch, take)
			})
		})
	}, r.carriage.EndSupply(node))
}
