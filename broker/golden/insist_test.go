package golden_test

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// The Callbacks of a's calls to b return the error of a call to c, which a has suspended.
func callbacksThatInsist(w *world) {
	handlers := clerk()
	handlers.Callback = func(ctx contract.Context, o contract.Outcome) error {
		if o.To.Ledger == "c" {
			return nil
		}
		return sendMany(ctx, 1, contract.Request{To: txn.AddressOf("c/app"), Timeout: time.Hour})
	}
	s := w.stage("abc", handlers).acquainted()
	third := *s.a.View().Registry().Peer("c")
	third.Suspended = true
	s.change(s.a, registry.Change{SetPeer: &third})
	s.do(s.a, s.call("b/app", ""), s.call("b/app", ""))
	s.rounds(3)
	s.is([]int{len(s.a.Outcomes()), s.ran(s.all[2], "Execute")}, "[2 0]")
	third.Suspended = false
	s.change(s.a, registry.Change{SetPeer: &third})
	s.rounds(3)
	s.is([]int{len(s.a.Outcomes()), s.ran(s.all[2], "Execute")}, "[4 2]")
}

// A block saves no call to a peer that its proposer has not heard, and withdraws no key.
func unheardPeers(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.a.Env.Unheard.Peers = []string{"b"}
	lost := txn.Op{Kind: txn.Withdraw, Service: "app", Key: "lost"}
	s.do(s.a, s.call("b/app", ""), s.call("c/app", ""), lost)
	s.rounds(3)
	s.is([]int{s.ran(s.b, "Execute"), s.ran(s.all[2], "Execute")}, "[0 1]")
}
