package broker

import "tidewater.example/ferry/internal/wire/route"

// Order matters only among the words of one deal. So a route has an outbox of words for each source of deals, and they
// take turns. A source that has one ledger say much to another then delays only its own deals.

const (
	// Questions about one source's deals may fill one part in so many of a route's window as they wait to be sealed.
	askedParts = 16
	// None is asked while the peer has yet to ack one part in so many of it, so they never hold up calls (R8).
	unackedParts = 2
)

// wordsPair owns such an outbox. It has no callee, so no call is on it.
func wordsPair(source string) route.Pair { return route.Pair{From: source, Lane: 1} }

func (b *Block) outboxOfWords(r *peerRoutes, source string) *pair {
	// Rules 5 had one for all, and no word may overtake those that they left in it.
	if shared := b.pair(r, false, route.Pair{}); shared.outbox.len() > 0 {
		return shared
	}
	if source != b.broker.config.Ledger && b.settings.peers[source] == nil {
		source = "" // An asker can make up any number of names.
	}
	return b.pair(r, false, wordsPair(source))
}

// wordsPairs lists all that a route may have.
func (s *state) wordsPairs() []route.Pair {
	pairs := []route.Pair{{}, wordsPair(""), wordsPair(s.broker.config.Ledger)}
	for _, peer := range s.settings.Peers {
		pairs = append(pairs, wordsPair(peer.Name))
	}
	return pairs
}

func (b *Block) mayAsk(r *peerRoutes, question *route.DealWord) bool {
	waiting := b.outboxOfWords(r, question.Manifest.Source.Ledger).outbox.len() * uint64(len(question.Encode()))
	window := r.peer.Accept.RouteBytes
	return waiting <= window/askedParts && r.inbound.resultBytes <= window/unackedParts
}
