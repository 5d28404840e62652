package process

import (
	"cmp"
	"context"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/member"
)

// ofNodes returns what follows from the process's place among its ledger's nodes, and keeps that up to date for the
// rest of the run. A command has no run.
func ofNodes[T any](p *process, from func(netfile.Process) T) *live.Value[T] {
	derived := live.Of(from(p.Process))
	if p.Place != nil {
		p.Place.Watch(func(place netfile.Process) { derived.Set(from(place)) })
	}
	return derived
}

func (p *process) place() netfile.Process {
	if p.Place == nil {
		return p.Process
	}
	return p.Place.Get()
}

func siblingsOf(p *process) *ledger.List {
	return ofNodes(p, func(place netfile.Process) []ledger.Node {
		return slices.Delete(ledger.NodesOf(place.Ledger), place.Index, place.Index+1)
	})
}

// listedIn returns the keys of the nodes in a record of the process's own ledger, or in a later one that the process
// has, as it may while it catches up.
func (p *process) listedIn(own *member.Record) (keys []identity.PublicKey) {
	if own == nil || own.Number == 0 {
		return nil
	}
	network := p.Latest.after(context.Background(), nil)
	if known := network.Record(own.Name); known == nil || known.Number < own.Number {
		network = network.With(own)
	}
	for _, node := range cmp.Or(network.Ledger(own.Name), p.Ledger).Nodes {
		keys = append(keys, node.Key)
	}
	return keys
}
