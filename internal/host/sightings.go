package host

import (
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// sightingConfig completes the engine's with what the ledger's state says.
func (h *Host) sightingConfig() sighting.Config {
	config := h.config.Sightings
	config.Incoming = func(peers ...string) (routes []route.Receiver, err error) {
		err = h.readStored(func(view *broker.View) {
			for _, peer := range peers {
				receiver, _, _ := view.Receiver(peer)
				routes = append(routes, receiver)
			}
		})
		return routes, err
	}
	config.Moved = func(since route.Hash) (peers []string, mark route.Hash, err error) {
		err = h.readStored(func(view *broker.View) {
			var all bool
			if peers, all, mark = view.Moved(since); all {
				peers = nil
				for _, peer := range view.Registry().Peers {
					peers = append(peers, peer.Name)
				}
			}
		})
		return peers, mark, err
	}
	config.IsGone = func(peer string) (is bool) {
		_ = h.readStored(func(view *broker.View) { is = view.Gone(peer) }) // Incoming reports a lack of state.
		return is
	}
	config.IsOwn = func(key identity.PublicKey) (is bool) {
		_ = h.readStored(func(view *broker.View) { is = isOwn(view.Registry(), registry.Key(key)) })
		listed := h.config.Sightings.IsOwn
		return is || listed != nil && listed(key)
	}
	config.IsAdmin = func(key identity.PublicKey) (is bool) {
		// Without a state nobody is the admin, since the network file has only the first one's key.
		_ = h.readStored(func(view *broker.View) { is = view.Registry().ActsAlone(registry.Key(key)) })
		return is
	}
	return config
}

func isOwn(r *registry.Registry, key registry.Key) bool {
	isGateway := func(gateway registry.Node) bool { return gateway.Key == key }
	return r.Holder(key) != registry.NamedKey{} || slices.ContainsFunc(r.Gateways, isGateway)
}

// SetBehind says whether the node knows of blocks that its state lacks, for peers that ask what it has taken.
func (h *Host) SetBehind(is bool) { h.sightings.SetBehind(is) }

// readStored reads the last final state, whether or not the node serves it. It fails if there is none.
func (h *Host) readStored(read func(*broker.View)) (err error) {
	defer h.catchUnreadable(&err)
	if p := h.chain.retain(); p != nil {
		defer p.Release()
		read(h.config.Broker.View(p.state))
		return nil
	}
	if h.config.Unstarted != nil {
		if state := h.config.Unstarted(); state != nil {
			defer state.Release()
			read(h.config.Broker.View(state))
			return nil
		}
	}
	return h.unavailable()
}
