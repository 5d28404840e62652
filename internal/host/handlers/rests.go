package handlers

import (
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/skip"
)

// Each suspect has cost the whole ledger a halt, so a rest widens as they come. The second with one peer rests that
// kind of work on all the service's pairs with it. Suspects with suspectPeers peers rest all of that kind of work.
const suspectPeers = 3

// Rests gives the Env.Rests of the next block. It follows Limits or Allow, which rest a whole kind of work.
func (h *Watcher) Rests() []broker.Rest {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.pairsRests()
}

// pairsRests needs the lock.
func (h *Watcher) pairsRests() (rests []broker.Rest) {
	for _, suspect := range h.suspects {
		rest := broker.Rest{Call: suspect.Call, OfPeer: true}
		rest.OfPeer = slices.ContainsFunc(h.suspects, func(other broker.Suspect) bool {
			return other.Call != suspect.Call && rest.Covers(other.Call)
		})
		rests = append(rests, rest)
	}
	return rests
}

// rests reports whether all of a kind of work does. It needs the lock.
func (h *Watcher) rests(work broker.Work) bool {
	var peers []string
	for _, suspect := range h.suspects {
		if broker.WorkOf(suspect.Call) == work && !slices.Contains(peers, suspect.Peer()) {
			peers = append(peers, suspect.Peer())
		}
	}
	if len(peers) == 0 || len(peers) >= suspectPeers {
		return len(peers) > 0
	}
	current, published := h.latest()
	return current == nil || current.At(published+1).Rules < broker.RestRules
}

// holdsUp reports whether some rest keeps this node's blocks from a call. It needs the lock.
func (h *Watcher) holdsUp(call skip.Call) bool {
	return h.rests(broker.WorkOf(call)) ||
		slices.ContainsFunc(h.pairsRests(), func(rest broker.Rest) bool { return rest.Covers(call) })
}
