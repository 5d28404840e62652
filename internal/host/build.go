package host

import "tidewater.example/ferry/internal/wire/registry"

// build lists the versions under which this node can serve its ledger.
func (h *Host) build(current *registry.Registry) registry.Build {
	own := h.config.Broker.Build()
	if h.config.ChainNode == nil {
		own.Modules = h.config.Broker.ModuleReports(current)
		return own
	}
	return own.Beside(h.config.ChainNode.Build(), current.InForce())
}
