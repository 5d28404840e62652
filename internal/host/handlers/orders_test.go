package handlers

import (
	"log/slog"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

// R23
func TestAnOrderLapsesOnceItsHandlerMayHaveReturned(t *testing.T) {
	stuck := broker.Run{Height: 7, Service: "books", Handler: "Callback", Index: 1}
	other := broker.Run{Height: 7, Service: "books", Handler: "Callback", Index: 2}
	run := func(h *Watcher, run broker.Run) {
		h.Started(run)
		h.Ended()
	}
	for name, test := range map[string]struct {
		// block7 is what the node does before it publishes that block.
		block7 func(h *Watcher)
		holds  bool
	}{
		"it returns in the decided block": {func(h *Watcher) {
			run(h, stuck)
			h.Ran(7)
		}, false},
		"the decided block is copied": {func(*Watcher) {}, false},
		"the decided block lacks the call": {func(h *Watcher) {
			h.Attempting(new(Attempt))
			run(h, stuck)
			h.Attempting(nil)
			run(h, other)
			h.Ran(7)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			admin, dir := identity.NewKey(), t.TempDir()
			var published uint64
			start := func(height uint64) *Watcher {
				h, err := New(Config{
					Process: Stuck{Dir: dir, Signed: func() uint64 { return height }},
					Logger:  slog.New(slog.DiscardHandler),
					Latest: func() (*registry.Registry, uint64) {
						return &registry.Registry{Admin: registry.Key(identity.Public(admin))}, published
					},
				})
				if err != nil {
					t.Fatal(err)
				}
				published = height
				return h
			}
			h := start(6)
			order, signer := stuck.Order().Sign(txn.Target{}, admin), registry.Key(identity.Public(admin))
			if err := h.AddOrder(order, signer, 6); err != nil {
				t.Fatal(err)
			}
			test.block7(h)
			published = 7
			check := func(h *Watcher) {
				t.Helper()
				proposed, refusal := len(skip.Decode(h.Orders(8))) > 0, h.AddOrder(order, signer, 7)
				if proposed != test.holds || (refusal == nil) != test.holds {
					t.Errorf("the node proposes the order: %v, and answers it with %v", proposed, refusal)
				}
			}
			check(h)
			check(start(7))
		})
	}
}
