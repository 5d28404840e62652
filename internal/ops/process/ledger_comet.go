package process

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/threads"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/listen"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

func runComet(ctx context.Context, p *process, past history.Config) error {
	l := p.Ledger
	if err := installRefill(p.Layout.NodeData(p.Name)); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	placed, err := openPlacement(p, stop)
	if err != nil {
		return err
	}
	consensus, err := listen.All(ctx, net.ListenConfig{}, cmp.Or(p.ConsensusListen, l.Nodes[p.Index].ConsensusAddress))
	if err != nil {
		return hint.Next(err, "stop what has that address, change it in %s, or give --consensus-listen", p.Layout.File)
	}
	cfg := storedConfig(p)
	cfg.EmptyBlocks = l.MakesEmptyBlocks()
	cfg.CoreWait = new(threads.CoreWait).Mean
	if l.PhaseMS != nil {
		cfg.Phase = new(time.Duration(*l.PhaseMS) * time.Millisecond)
	}
	cfg.Nodes, cfg.Later = cometNodes(p.place()), ofNodes(p, cometNodes)
	cfg.Key, cfg.ValidatorKeys = p.PrivateKey, p.Layout.SigningKeys(l, p.Index)
	cfg.Retire = p.deleteRetired
	cfg.Keyring, cfg.History, cfg.Sightings = keyringOf(p), past, sightingsOf(p)
	cfg.Sources, cfg.Trace, cfg.IsAbsent = sourcesOf(p, past, past.Siblings), traceOf(p), p.isAbsent
	cfg.Refill = func(ctx context.Context, known comet.Refill) error { return p.refill(ctx, cfg.Site(), known) }
	cfg.Origin = light.OriginOf(p.Network.Name, l).KeptIn(p.Layout)
	cfg.Listener, cfg.ConsensusListener = p.Listener, consensus
	cfg.AllowFaults, cfg.Logger, cfg.Metrics = p.AllowFaults, p.Logger, p.Metrics
	cfg.Placement, cfg.HasMoved, cfg.Waiting, cfg.Stuck = placed, placed.hearOf, p.Waiting, p.Stuck
	cfg.OffLoopback = ofNodes(p, func(place netfile.Process) bool { return !place.Ledger.IsOnLoopback() })
	cfg.InOffice = func(is func() bool) { p.Latest.inOffice.Store(&is) }
	cfg.Answering = func(is bool) {
		if p.serving(is); is {
			wake.Raise(placed.rejoined)
		}
	}
	// The launcher must not wait for a quorum, which may be on other machines. /readyz does.
	cfg.Listening = func() { p.Ready(true); p.Ready(false) }
	var telling sync.WaitGroup
	defer telling.Wait()
	defer stop(nil)
	telling.Go(func() { placed.follow(ctx) })
	telling.Go(func() {
		for retry := (wake.Backoff{First: time.Second, Most: longestTellGap}); ctx.Err() == nil; retry.Wait(ctx) {
			// The engine logs a signer that fails.
			if d, unsigned := newDismisser(ctx, []*process{p}, nil, storedGeneration(p)); unsigned == nil {
				d.keepTelling(ctx)
				return
			}
		}
	})
	telling.Go(func() { p.tellUntold(ctx) })
	err = comet.Run(ctx, cfg)
	if errors.Is(err, comet.ErrRefilled) {
		return cmp.Or(keepRefill(cfg.DataDir), err)
	}
	if cause := context.Cause(ctx); errors.Is(cause, errArchiveMoved) && (err == nil || errors.Is(err, ctx.Err())) {
		return cause
	}
	return err
}

func cometNodes(place netfile.Process) (nodes []comet.Node) {
	for _, node := range place.Ledger.Nodes {
		nodes = append(nodes,
			comet.Node{Name: node.Name, Address: node.Reach(), ConsensusAddress: node.ConsensusAddress, Key: node.Key})
	}
	return nodes
}

// storedConfig is as much as it takes to read a node's files and run its blocks.
func storedConfig(p *process) comet.Config {
	l, network := p.Ledger, p.Network
	root := cmp.Or(network.Written().Ledger(l.Name), l).GenesisRoot()
	return comet.Config{
		Network: network.Name, Ledger: l.Name,
		Genesis: registry.Genesis{Root: root}, WholeGenesis: func() registry.Genesis { return network.Genesis(l) },
		GenesisTime: time.UnixMilli(l.GenesisUnixMS), Contracts: p.Contracts, Verifiers: p.Verifiers,
		Interval: l.Interval(), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(),
		Watermark: p.Layout.Watermark(p.Name), DataDir: p.Layout.NodeData(p.Name), Disk: cmp.Or(p.Disk, vfs.Default),
	}
}
