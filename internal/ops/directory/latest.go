package directory

import (
	"context"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// Latest returns a network with the latest records that any node in reach has under the approved keys. A thief of
// a record key could have signed them, so they say where to look, and not whom to believe.
func Latest(ctx context.Context, network *netfile.Network) *netfile.Network {
	request := &memberv1.ExchangeRequest{Held: Held(network)}
	answers := make([]Answers, len(network.Ledgers))
	eachLedger(network, func(i int, l *netfile.Ledger) {
		answers[i], _ = Exchange(ctx, Ledger{Nodes: l.Nodes}, nil, request) // One is enough.
	})
	for _, said := range answers {
		network = network.With(said.Later(network)...)
	}
	return network
}
