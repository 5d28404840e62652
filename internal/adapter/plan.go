package adapter

import (
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/network/netfile"
)

// Plan has each ledger of a plan made by its engine, if that is one of these and can make a chain.
func Plan(plan *netfile.Plan, engines []chain.Engine) {
	for i := range plan.Ledgers {
		for _, engine := range engines {
			if engine.Name == plan.Ledgers[i].Engine && engine.Plan != nil {
				plan.Ledgers[i].Attach = func(network string, l *netfile.Ledger, newAddress func(int) string) error {
					return attach(engine, chain.Draft{Network: network, Ledger: l.Name, NewAddress: newAddress}, l)
				}
			}
		}
	}
}

func attach(engine chain.Engine, draft chain.Draft, l *netfile.Ledger) error {
	for i := range l.Nodes {
		if l.Nodes[i].Chain == nil {
			l.Nodes[i].Chain = map[string]string{}
		}
	}
	draft.Nodes = NodesOf(l)
	root, err := engine.Plan(draft)
	l.TrustRoot = &netfile.TrustRoot{Kind: root.Kind, Data: root.Data}
	if engine.MaxBatchBytes > 0 {
		l.Terms.DeliveryBytes = min(l.Terms.DeliveryBytes, uint64(engine.MaxBatchBytes))
	}
	return err
}
