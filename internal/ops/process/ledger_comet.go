package process

import (
	"cmp"
	"context"
	"net"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/history"
)

func runComet(ctx context.Context, p *process, past history.Config) error {
	l := p.Ledger
	consensus, err := new(net.ListenConfig).Listen(ctx,
		"tcp", cmp.Or(p.ConsensusListen, l.Nodes[p.Index].ConsensusAddress))
	if err != nil {
		return hint.Next(err, "stop what has that address, change it in %s, or give --consensus-listen", p.Layout.File)
	}
	var nodes []comet.Node
	for _, node := range l.Nodes {
		nodes = append(nodes,
			comet.Node{Name: node.Name, Address: node.Address, ConsensusAddress: node.ConsensusAddress, Key: node.Key})
	}
	mostValidators := len(l.Validators)
	for _, rotation := range l.Rotations {
		mostValidators = max(mostValidators, len(rotation.Validators))
	}
	return comet.Run(ctx, comet.Config{
		Network: p.Network.Name, Ledger: l.Name, Genesis: p.Network.Genesis(l),
		GenesisTime: time.UnixMilli(l.GenesisUnixMS),
		Contracts:   p.Contracts, Verifiers: p.Verifiers,
		Interval: l.Interval(), Phase: phaseOf(p.Network, l), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(),
		EmptyBlocks: l.MakesEmptyBlocks(),
		Nodes:       nodes, Key: p.PrivateKey, ValidatorKeys: p.Layout.SigningKeys(l, p.Index),
		Watermark: p.Layout.Watermark(p.Name), DataDir: p.Layout.NodeData(p.Name), Disk: p.Disk,
		Keyring: keyringOf(p), History: past, Sightings: sightingsOf(p),
		Sources: sourcesOf(p, past, past.Siblings), Trace: traceOf(p),
		MostValidators: mostValidators, Waiting: p.Waiting,
		AllowFaults: p.AllowFaults, Listener: p.Listener, ConsensusListener: consensus, Logger: p.Logger,
		Metrics: p.Metrics,
		// The launcher must not wait for a quorum, which may be on other machines. /readyz does.
		Listening: func() { p.Ready(true); p.Ready(false) }, Answering: p.Ready, Stuck: p.Stuck,
	})
}

// phaseOf spreads ledgers over the interval in the order in which they joined. It leaves out one that is known only
// from its record, since that came later whatever it says, and nodes that started before it came must keep in step.
func phaseOf(network *netfile.Network, l *netfile.Ledger) time.Duration {
	if l.PhaseMS != nil {
		return time.Duration(*l.PhaseMS) * time.Millisecond
	}
	earlier := 0
	for _, other := range network.Written().Ledgers {
		// Members' files may list ledgers in different orders.
		if other.Engine == comet.Name &&
			cmp.Or(cmp.Compare(other.Joined, l.Joined), cmp.Compare(other.Name, l.Name)) < 0 {
			earlier++
		}
	}
	return comet.Phase(earlier, l.Interval())
}
