package adapter

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
)

// NodesOf lists a ledger's nodes for its engine. They share their settings with the ledger.
func NodesOf(l *netfile.Ledger) (nodes []chain.Node) {
	for _, node := range l.Nodes {
		nodes = append(nodes, chain.Node{Name: node.Name, Key: node.Key[:], Settings: node.Chain})
	}
	return nodes
}

// SpecOf describes a ledger of a network file to its engine.
func SpecOf(
	n *netfile.Network, l *netfile.Ledger, contracts map[string]contract.Contract, verifiers *broker.Verifiers,
) chain.Spec {
	return chain.Spec{
		Network: n.Name, Ledger: l.Name, Genesis: n.Genesis(l), Contracts: contracts, Verifiers: verifiers,
		Interval: l.Interval(), EmptyBlocks: l.MakesEmptyBlocks(), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(),
	}
}
