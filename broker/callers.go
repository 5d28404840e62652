package broker

// Callers names the peers that have calls here which are undecided or pending, less those that are gone.
func (v *View) Callers() (peers []string) {
	for _, peer := range v.settings.Peers {
		if r := v.routesWith(peer.Name); !r.gone() && r.undecided+v.longTally(r.id).deferred > 0 {
			peers = append(peers, peer.Name)
		}
	}
	return peers
}
