package process

import (
	"context"
	"sync"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/headroom"
	"tidewater.example/ferry/internal/ops/threads"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/ledger"
)

func runRelay(ctx context.Context, p *process) error {
	// A relay allocates little, so a small heap costs it few collections and saves it page faults.
	headroom.Fix(50)
	defer threads.Fit()()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := make(chan relay.Topology)
	watcher.Go(func() {
		for network := p.Latest.after(ctx, p.Network); network != nil; network = p.Latest.after(ctx, network) {
			select {
			case changes <- topologyOf(network):
			case <-ctx.Done():
			}
		}
	})
	return relay.Run(ctx, relay.Config{
		Network: p.Network.Name, Name: p.Name, Key: p.PrivateKey,
		Verifiers: p.Verifiers,
		Topology:  topologyOf(p.Network), Changes: changes,
		Ready: func() { p.Ready(true) }, Carrying: p.Ready, Logger: p.Logger, Metrics: p.Metrics,
	})
}

func topologyOf(network *netfile.Network) relay.Topology {
	topology := relay.Topology{
		Ledgers: map[string][]ledger.Node{},
		Sites:   rank.Sites{Relays: map[string]string{}, Ledgers: map[string]string{}},
	}
	for _, r := range network.Relays {
		topology.Roster, topology.Sites.Relays[r.Name] = append(topology.Roster, r.Name), r.Site
	}
	for _, l := range network.Ledgers {
		if !l.Retired {
			topology.Ledgers[l.Name], topology.Sites.Ledgers[l.Name] = ledger.NodesOf(&l), l.Site
		}
	}
	return topology
}
