package host

import (
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// sightingConfig completes the engine's with what the ledger's state says.
func (h *Host) sightingConfig() sighting.Config {
	config := h.config.Sightings
	config.Incoming = func() (routes []route.Receiver, err error) {
		defer kv.Catch(&err)
		if p := h.chain.retain(); p != nil {
			defer p.Release()
			return h.incoming(p.state), nil
		}
		if h.config.Unstarted == nil {
			return nil, h.unavailable()
		}
		state := h.config.Unstarted()
		if state == nil {
			return nil, h.unavailable()
		}
		defer state.Release()
		return h.incoming(state), nil
	}
	return config
}

func (h *Host) incoming(state State) (routes []route.Receiver) {
	view := h.config.Broker.View(state)
	for _, peer := range view.Registry().Peers {
		receiver, _, _ := view.Receiver(peer.Name)
		routes = append(routes, receiver)
	}
	return routes
}
