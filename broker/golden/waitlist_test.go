package golden_test

import (
	"fmt"
	"strings"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func smallWindows(t *registry.Terms) { t.PairCalls, t.RouteCalls = 16, 32 }

// firstCallsOverflow has a timer make a route's first calls, which overflow their window, in a block with a change that
// keeps the route from being greeted.
func firstCallsOverflow(w *world, change func(a *brokertest.Ledger) registry.Change) {
	handlers := clerk()
	handlers.Timer = func(ctx contract.Context, _ contract.Timer) error {
		return sendMany(ctx, 40, contract.Request{To: txn.AddressOf("b/app")})
	}
	s := w.stage("ab", handlers)
	s.do(s.a, s.op(txn.Invoke, ""))
	var made *broker.Block
	s.a.PartOf, s.a.Begun = 1, func(b *broker.Block) { made = b }
	s.step(s.a, s.a.Sign("gateway", s.op(txn.Withdraw, "")),
		s.a.Sign("admin", txn.Op{Kind: txn.Admin, Body: change(s.a).Encode()}))
	s.is(strings.Contains(fmt.Sprint(made.Audit(s.a.State)), `"b".waitlist.`), false)
	s.rounds(5)
	s.is([]any{s.ran(s.a, "Callback"), routeOf(s.a, s.b).Frozen != ""}, []any{40, false})
}

func waitlistAtARotation(w *world) {
	firstCallsOverflow(w, func(a *brokertest.Ledger) registry.Change {
		keys, root := brokertest.Validators("next")
		a.Keys = append(a.Keys, keys...)
		return registry.Change{Rotate: &root}
	})
}

func waitlistAtASuspension(w *world) {
	firstCallsOverflow(w, func(a *brokertest.Ledger) registry.Change {
		peer := *a.View().Registry().Peer("b")
		peer.Suspended = true
		return registry.Change{SetPeer: &peer}
	})
}
