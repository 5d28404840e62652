package broker

import "tidewater.example/ferry/internal/wire/route"

// WithdrawUnderRules1 leaves in the state what a withdrawal under those rules did.
func (b *Block) WithdrawUnderRules1(service, key string) {
	m := b.memory()
	m.plainKeys, m.dirty = true, true
	b.store.Set(b.keys.named(tagPlainKey, service, key), barredKey)
}

// GreetAgain has the ledger forget that it has greeted its peers.
func (b *Block) GreetAgain() {
	for _, peer := range b.settings.Peers {
		r := b.routesWith(peer.Name)
		r.told.greeted, r.dirty = false, true
	}
}

// TakeForRules6 has the ledger believe that a peer has named only the features of those rules, as one on 0.7.0 may.
func (b *Block) TakeForRules6(peer string) {
	r := b.routesWith(peer)
	r.told.reads, r.dirty = firstFeatures|route.ReadsFullLegs, true
}

// UnackedBytes is the size of the results and words that a peer has yet to ack.
func (v *View) UnackedBytes(peer string) uint64 { return v.routesWith(peer).inbound.resultBytes }
