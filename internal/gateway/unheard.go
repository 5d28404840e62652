package gateway

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// askUnheardEvery is how soon the gateway takes calls to a peer that has answered its ledger's nodes.
const askUnheardEvery = 250 * time.Millisecond

// followUnheard returns once the nodes have heard every peer since their cold start. A gateway that ran on through that
// start does not ask, so its calls to such a peer are refused by the blocks.
func (g *gateway) followUnheard(ctx context.Context) {
	for g.submitter.HasUnheard() && wake.Sleep(ctx, askUnheardEvery) {
		asking, cancel := context.WithTimeout(ctx, probeWait)
		if info, err := g.ledger.Info(asking, &ledgerv1.InfoRequest{Awaited: g.submitter.AwaitedPeers()}); err == nil {
			g.submitter.SetUnheard(info.Unheard, info.KeysInDoubt)
		}
		cancel()
	}
}
