package relay

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestR16AnIdleRouteIsLetGoUntilItsNextSegment(t *testing.T) {
	r := linksOf(t, "a", "b")
	r.ctx, r.tracks, r.metrics = t.Context(), map[way]*track{}, newMetrics(r)
	r.view.Store(&view{roster: rank.NewRoster(nil), names: []string{"a", "b"}})
	r.config.Key = identity.NewKey()
	for name := range r.links {
		l, err := newLink(r, name, []ledger.Node{{Name: name, Key: identity.Public(r.config.Key)}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(l.client.Close)
		l.stream.Store(idleStream(t))
		r.links[name] = l
	}
	a, b := r.use("a"), r.links["b"]
	a.setRank(1)
	head := func(segment uint64) {
		a.dispatch(&ledgerv1.CarryResponse{Heads: []*ledgerv1.Head{{Peer: "b", Segment: segment}}})
	}
	cursor := func(segment uint64) {
		b.dispatch(&ledgerv1.CarryResponse{Cursors: []*ledgerv1.Cursor{{Peer: "a", Pending: segment}}})
	}
	want := func(when string, tracks, links int) {
		t.Helper()
		if len(r.allTracks()) != tracks || len(r.allLinks()) != links {
			t.Fatalf("%s, there are %d tracks and %d links", when, len(r.allTracks()), len(r.allLinks()))
		}
	}

	head(0)
	want("before any segment", 0, 2)
	head(1)
	r.tidy(r.now() + trackLinger)
	want("while the route is behind", 1, 2)

	cursor(1)
	r.allTracks()[0].closeIfIdle(r.now() + trackLinger)
	head(1)
	want("once it has been level for long", 0, 2)
	if got := a.stream.Load().outgoing["b"]; got != ledgerv1.Interest_INTEREST_PROGRESS {
		t.Fatalf("its heads are watched with %v", got)
	}
	head(2)
	want("at its next segment", 1, 2)

	cursor(2)
	r.tidy(r.now() + trackLinger)
	want("in the end", 0, 1)
}
