package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/history"
)

func runAdapter(ctx context.Context, p *process, past history.Config, options Options) error {
	l := p.Ledger
	at := slices.IndexFunc(options.Engines, func(e chain.Engine) bool { return e.Name == l.Engine })
	if at < 0 {
		return WithNext(fmt.Errorf("this binary has no engine %q, which ledger %s needs", l.Engine, l.Name),
			"run the node with the binary that registers that engine; see docs/engines.md")
	}
	engine := options.Engines[at]
	config := chain.Config{
		Spec:  adapter.SpecOf(p.Network, l, p.Contracts, chain.NewVerifiers(options.Verifiers)),
		Index: p.Index, Key: p.PrivateKey, KeysDir: p.Layout.ProcessKeys(p.Name), DataDir: p.Layout.NodeData(p.Name),
		Logger: p.Logger, Metrics: p.Metrics,
	}
	for _, node := range l.Nodes {
		config.Nodes = append(config.Nodes, chain.Node{Name: node.Name, Key: node.Key[:], Settings: node.Chain})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, err := engine.Open(ctx, config)
	if err != nil {
		return WithNext(fmt.Errorf("ledger %s: %w", l.Name, err), "check the node's `chain` table in %s", p.Layout.File)
	}
	if closer, ok := opened.(io.Closer); ok {
		defer closer.Close()
	}
	// The launcher must not wait for the chain, which may be on other machines. /readyz does.
	p.Ready(true)
	p.Ready(false)
	return adapter.Run(ctx, adapter.Config{
		Spec: config.Spec, Engine: engine.Name, Chain: opened, MaxBatchBytes: engine.MaxBatchBytes,
		Key: p.PrivateKey, Listener: p.Listener, Keyring: keyringOf(p), History: past,
		Logger: p.Logger, Metrics: p.Metrics, Answering: p.Ready,
	})
}
