package process

import (
	"slices"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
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
