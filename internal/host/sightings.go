package host

import (
	"context"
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
	if place := h.config.History.Archive; config.Shelves && place != nil {
		config.Shelf = new(place.Recovery())
	}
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
	config.Settlement = func(peer string) (change []byte) {
		// Incoming reports a lack of state.
		_ = h.readStored(func(view *broker.View) { change = settlementWith(view, peer) })
		return change
	}
	config.Registry = func() (own *registry.Registry, err error) {
		err = h.readStored(func(view *broker.View) { own = view.Registry() })
		return own, err
	}
	config.Serves = func() bool { return !h.streams.paused.Load() }
	config.IsUnheard = h.unheard.has
	config.Released = h.intake.arrived
	config.PermitRelay = func(ctx context.Context) error { return h.Authorize(ctx, Relay) }
	config.IsOwn = func(key identity.PublicKey) (is bool) {
		_ = h.readStored(func(view *broker.View) { is = isOwn(view.Registry(), registry.Key(key)) })
		listed := h.config.Sightings.IsOwn
		return is || listed != nil && listed(key)
	}
	return config
}

// settlementWith returns nil unless a peer is gone, and else the last change that has settled with it.
func settlementWith(view *broker.View, peer string) []byte {
	if !view.Gone(peer) {
		return nil
	}
	for _, number := view.AdminLog(0, 0); number > 0; number-- {
		encoded, _ := view.AdminLog(number, 1)
		entry, _ := registry.DecodeLogEntry(encoded[0]) // The view has just encoded it.
		change, _, _ := registry.DecodeChange(entry.Change)
		if entry.Standing == registry.Made && change.Settle != nil && change.Settle.Peer == peer {
			return entry.Change
		}
	}
	return []byte{}
}

func isOwn(r *registry.Registry, key registry.Key) bool {
	isGateway := func(gateway registry.Node) bool { return gateway.Key == key }
	return r.Holder(key) != registry.NamedKey{} || slices.ContainsFunc(r.Gateways, isGateway)
}

// SetBehind says whether the node knows of blocks that its state lacks, for peers that ask what it has taken.
func (h *Host) SetBehind(is bool) { h.sightings.SetBehind(is) }

// SetStarting says whether the node may yet come to doubt a peer, whose proof of a lost block it must not replace.
func (h *Host) SetStarting(is bool) { h.sightings.SetStarting(is) }

// readStored reads the last final state, whether or not the node serves it. It fails if there is none.
func (h *Host) readStored(read func(*broker.View)) (err error) {
	defer h.catchUnreadable(&err)
	if p := h.chain.retain(); p != nil {
		defer p.Release()
		read(h.config.Broker.View(p.state))
		return nil
	}
	return h.readUnstarted(h.config.Unstarted, read)
}

// readUnstarted reads the state that an engine lends, if it lends one.
func (h *Host) readUnstarted(lend func() State, read func(*broker.View)) (err error) {
	defer h.catchUnreadable(&err)
	if lend != nil {
		if state := lend(); state != nil {
			defer state.Release()
			read(h.config.Broker.View(state))
			return nil
		}
	}
	return h.unavailable()
}
