package directory

import (
	"context"
	"sync"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// Latest returns a network with the latest records that any node in reach has under the approved keys. A thief of
// a record key could have signed them, so they say where to look, and not whom to believe.
func Latest(ctx context.Context, network *netfile.Network) *netfile.Network {
	request := &memberv1.ExchangeRequest{Held: Held(network)}
	answers := make([]Answers, len(network.Ledgers))
	var asking sync.WaitGroup
	for i, l := range network.Ledgers {
		asking.Go(func() { answers[i], _ = Exchange(ctx, Ledger{Nodes: l.Nodes}, nil, request) }) // One is enough.
	}
	asking.Wait()
	for _, said := range answers {
		network = network.With(said.Later(network)...)
	}
	return network
}
