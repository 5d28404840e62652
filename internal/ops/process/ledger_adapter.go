package process

import (
	"context"
	"fmt"
	"io"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/storage/history"
)

func runAdapter(ctx context.Context, p *process, past history.Config, engine chain.Engine) error {
	l := p.Ledger
	config := chain.Config{
		Spec: adapter.SpecOf(p.Network, l, p.Contracts, p.Verifiers), Nodes: adapter.NodesOf(l),
		Index: p.Index, Key: p.PrivateKey, KeysDir: p.Layout.ProcessKeys(p.Name), DataDir: p.Layout.NodeData(p.Name),
		StateDir: p.Layout.NodeState(p.Name), Logger: p.Logger, Metrics: p.Metrics,
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, err := engine.Open(ctx, config)
	if err != nil {
		return fmt.Errorf("ledger %s cannot open its chain: %w", l.Name, err)
	}
	if closer, ok := opened.(io.Closer); ok {
		defer closer.Close()
	}
	// The launcher must not wait for the chain, which may be on other machines. /readyz does.
	p.Ready(true)
	p.Ready(false)
	return adapter.Run(ctx, adapter.Config{
		Spec: config.Spec, Engine: engine.Name, Chain: opened, MaxBatchBytes: engine.MaxBatchBytes,
		Key: p.PrivateKey, Listener: p.Listener, Keyring: keyringOf(p), History: past, Sightings: sightingsOf(p),
		Logger: p.Logger, Metrics: p.Metrics, Answering: p.Ready,
	})
}
