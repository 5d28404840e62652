package host

import (
	"log/slog"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

// R23
func TestAnOrderLapsesOnceItsHandlerMayHaveReturned(t *testing.T) {
	stuck := broker.Run{Height: 7, Service: "books", Handler: "Callback", Index: 1}
	other := broker.Run{Height: 7, Service: "books", Handler: "Callback", Index: 2}
	run := func(h *Host, run broker.Run) {
		h.handlers.Started(run)
		h.handlers.Ended()
	}
	for name, test := range map[string]struct {
		// block7 is what the node does before it publishes that block.
		block7 func(h *Host)
		holds  bool
	}{
		"it returns in the decided block": {func(h *Host) {
			run(h, stuck)
			h.Took(&ledgerv1.Block{Height: 7}, 0)
		}, false},
		"the decided block is copied": {func(*Host) {}, false},
		"the decided block lacks the call": {func(h *Host) {
			h.Attempting(new(Attempt))
			run(h, stuck)
			h.Attempting(nil)
			run(h, other)
			h.Took(&ledgerv1.Block{Height: 7}, 0)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			admin, dir := identity.NewKey(), t.TempDir()
			publish := func(h *Host, height uint64) {
				h.chain.latest.Store(&Publication{
					block: &ledgerv1.Block{Height: height},
					roles: &roles{registry: &registry.Registry{Admin: registry.Key(identity.Public(admin))}},
				})
			}
			start := func(height uint64) *Host {
				h := &Host{config: Config{
					Broker: broker.New(broker.Config{}), Logger: slog.New(slog.DiscardHandler),
					Stuck: Stuck{Dir: dir, Signed: func() uint64 { return height }},
				}}
				if err := h.watchHandlers(); err != nil {
					t.Fatal(err)
				}
				publish(h, height)
				return h
			}
			h := start(6)
			order, signer := stuck.Order().Sign(h.limits.Target, admin), registry.Key(identity.Public(admin))
			if err := h.handlers.orders.add(order, signer, 6); err != nil {
				t.Fatal(err)
			}
			test.block7(h)
			publish(h, 7)
			check := func(h *Host) {
				t.Helper()
				proposed, refusal := len(skip.Decode(h.Orders(8))) > 0, h.handlers.orders.add(order, signer, 7)
				if proposed != test.holds || (refusal == nil) != test.holds {
					t.Errorf("the node proposes the order: %v, and answers it with %v", proposed, refusal)
				}
			}
			check(h)
			check(start(7))
		})
	}
}
