package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
)

// A peer goes on sending by its former terms until it raises its own, and does not say when it has. So whether it may
// be waiting for room is judged by the windows that it is known to have (R8).

// peerWindows are the sizes that a peer's windows have at least: those of the terms before their first raise, or what
// it has since had open. They are zero if there has been no raise.
type peerWindows struct{ pairCalls, pairBytes, routeCalls, routeBytes uint64 }

func windowsOf(terms *registry.Terms) peerWindows {
	return peerWindows{terms.PairCalls, terms.PairBytes, terms.RouteCalls, terms.RouteBytes}
}

func (w *peerWindows) append(out []byte) []byte {
	if *w == (peerWindows{}) {
		return out
	}
	return codec.AppendUints(out, w.pairCalls, w.pairBytes, w.routeCalls, w.routeBytes)
}

func (w *peerWindows) read(r *codec.Reader) {
	if r.Len() > 0 {
		*w = peerWindows{r.Uint(), r.Uint(), r.Uint(), r.Uint()}
	}
}

// cover takes what the peer has open on a pair and on its route.
func (w *peerWindows) cover(pair, route usage) {
	if *w != (peerWindows{}) {
		*w = peerWindows{
			max(w.pairCalls, pair.calls), max(w.pairBytes, pair.bytes),
			max(w.routeCalls, route.calls), max(w.routeBytes, route.bytes),
		}
	}
}

func (r *peerRoutes) knownWindows() peerWindows {
	if r.known == (peerWindows{}) {
		return windowsOf(&r.peer.Accept)
	}
	return r.known
}

// noteRaise comes before a registered peer gets new terms.
func (b *Block) noteRaise(next *registry.Peer) {
	if b.settings.versions.Rules < roomRules {
		return
	}
	if r := b.routesWith(next.Name); r != nil && windowsOf(&next.Accept) != windowsOf(&r.peer.Accept) {
		r.known, r.dirty = r.knownWindows(), true
	}
}
