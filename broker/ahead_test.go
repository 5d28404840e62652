package broker_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// inParts makes a block with Work after each transaction. It requires the result of one that has no Work, so the
// transactions must be such that the order of steps is the same.
func (f *fixture) inParts(l *brokertest.Ledger, transactions ...[]byte) broker.Output {
	f.Helper()
	whole := *l
	whole.State, whole.Blocks = maps.Clone(l.State), nil
	l.PartOf = 1
	got, want := l.Step(transactions...), whole.Step(transactions...)
	f.equal(got.Output, want.Output)
	f.equal(l.State, whole.State)
	return got.Output
}

func TestWorkBeforeTheEndChangesNoResult(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for range 3 {
		// Calls that handlers make have parents, which the tree of outcomes conceals.
		for _, payload := range []string{"ok", "again", "refuse"} {
			f.inParts(f.a, f.a.Sign("gateway", f.calls(0, payload)...),
				f.a.Sign("gateway", f.calls(0, slices.Repeat([]string{payload}, 700)...)...))
			f.inParts(f.b, f.a.Pending(f.b)...)
		}
		f.equal(f.inParts(f.a, f.b.Pending(f.a)...).Stats.Applied >= 3*701, true)
	}
}

// R9, R10
func TestSegmentsFollowTheTermsAtTheEndOfTheirBlock(t *testing.T) {
	large := strings.Repeat("x", limit.LeastSegmentBytes/3)
	for name, c := range map[string]struct {
		raise            func(*registry.Terms)
		segments, sealed int
	}{
		"the same":        {func(*registry.Terms) {}, 2, 3},
		"a higher rate":   {func(t *registry.Terms) { t.IntakeMessages = 5 }, 3, 5},
		"larger segments": {func(t *registry.Terms) { t.IntakeMessages, t.SegmentBytes = 5, 4*t.SegmentBytes }, 1, 5},
	} {
		t.Run(name, func(t *testing.T) {
			terms := brokertest.Terms()
			terms.PayloadBytes, terms.SegmentBytes = uint64(len(large)), limit.LeastSegmentBytes
			terms.IntakeMessages = 3
			f := newFixture(t, terms)
			source, destination := f.b.View().Registry().Peers[0], f.a.View().Registry().Peers[0]
			c.raise(&source.Accept)
			c.raise(&destination.Send)
			f.admin(f.b, registry.Change{SetPeer: &source})
			out := f.inParts(f.a, f.a.Sign("gateway", f.calls(0, large, large, large, large, large)...),
				f.a.Sign("admin", txn.Op{Kind: txn.Admin, Body: (&registry.Change{SetPeer: &destination}).Encode()}))
			f.equal(len(out.Segments), c.segments+greeting)
			f.equal(f.b.Receive(f.a).Stats.Decided, c.sealed)
			f.a.Step()
			f.roundTrip()
			f.runs(f.b, "run1 run2 run3 run4 run5")
		})
	}
}
