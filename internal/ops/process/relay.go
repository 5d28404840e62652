package process

import (
	"context"
	"sync"

	"tidewater.example/ferry/internal/ops/headroom"
	"tidewater.example/ferry/internal/ops/threads"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/transport/memlimit"
)

func runRelay(ctx context.Context, p *process) error {
	headroom.LimitLean()
	memlimit.Keep()
	defer threads.Fit()()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := make(chan relay.Topology)
	watcher.Go(func() {
		for network := p.Latest.after(ctx, p.Network); network != nil; network = p.Latest.after(ctx, network) {
			select {
			case changes <- relay.TopologyOf(network):
			case <-ctx.Done():
			}
		}
	})
	return relay.Run(ctx, relay.Config{
		Network: p.Network.Name, Name: p.Name, Key: p.PrivateKey,
		Verifiers: p.Verifiers, MemoryBytes: memlimit.Given(),
		Topology: relay.TopologyOf(p.Network), Changes: changes,
		Ready: func() { p.Ready(true) }, Carrying: p.Ready, Logger: p.Logger, Metrics: p.Metrics,
	})
}
