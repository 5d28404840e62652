package broker

import "tidewater.example/ferry/internal/wire/codec"

// windowSizes are the most that a ledger has open towards a peer. Only rules 4 had a use for them, but rules 5 keep
// up those that a route's record already has.
type windowSizes struct{ PairCalls, PairBytes, RouteCalls, RouteBytes uint64 }

func (w windowSizes) append(out []byte) []byte {
	return codec.AppendUints(out, w.PairCalls, w.PairBytes, w.RouteCalls, w.RouteBytes)
}

func readWindowSizes(r *codec.Reader) windowSizes {
	return windowSizes{r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

// noteOpen takes what the peer has open on a pair.
func (r *peerRoutes) noteOpen(pair usage) {
	if w := &r.known; *w != (windowSizes{}) {
		w.PairCalls, w.PairBytes = max(w.PairCalls, pair.calls), max(w.PairBytes, pair.bytes)
		w.RouteCalls, w.RouteBytes = max(w.RouteCalls, r.inbound.calls), max(w.RouteBytes, r.inbound.bytes)
	}
}
