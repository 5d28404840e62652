package broker

// GreetAgain has the ledger forget that it has greeted its peers.
func (b *Block) GreetAgain() {
	for _, peer := range b.settings.Peers {
		r := b.routesWith(peer.Name)
		r.told.greeted, r.dirty = false, true
	}
}
