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

var hungSend = broker.Run{Height: 7, Service: "desk", Handler: "Send", Key: "k"}

// restingAtNine returns a node that has run block 9, and suspects hungSend.
func restingAtNine(t *testing.T, admins *registry.Registry) *Watcher {
	const height = 9
	h, err := New(Config{
		Process: Stuck{Dir: t.TempDir(), Signed: func() uint64 { return height }},
		Logger:  slog.New(slog.DiscardHandler),
		Latest:  func() (*registry.Registry, uint64) { return admins, height },
	})
	if err != nil {
		t.Fatal(err)
	}
	h.suspects = []broker.Suspect{hungSend.Suspect()}
	return h
}

// R23
func TestANodeLearnsFromABlockOnlyAnOrderThatTheBlockWouldObey(t *testing.T) {
	first, second, stranger := identity.NewKey(), identity.NewKey(), identity.NewKey()
	order, void, distant, other := hungSend.Order(), hungSend.Order(), hungSend.Order(), hungSend.Order()
	void.Height, distant.Height, other.Key = 6, 2*skip.Reach, "other"
	admins := &registry.Registry{
		Admin: registry.Key(identity.Public(first)), Approvals: 2, VoidOrders: []registry.OrderID{void.ID()},
		Keys: []registry.NamedKey{
			{Name: "second", Role: registry.RoleAdmin, Key: registry.Key(identity.Public(second))},
		},
	}
	var target txn.Target
	approved := func(o skip.Order) []skip.Order { return []skip.Order{o.Sign(target, first), o.Sign(target, second)} }
	for name, test := range map[string]struct {
		carried []skip.Order
		learns  bool
	}{
		"both admins gave it":    {approved(order), true},
		"one admin gave it":      {approved(order)[:1], false},
		"a stranger signed":      {[]skip.Order{order.Sign(target, first), order.Sign(target, stranger)}, false},
		"it was taken back":      {approved(void), false},
		"it is out of reach":     {approved(distant), false},
		"it is for another call": {approved(other), false},
	} {
		t.Run(name, func(t *testing.T) {
			h := restingAtNine(t, admins)
			h.LearnOrders(skip.Encode(test.carried...), 9)
			_, rests := h.Suspect()
			if proposes := len(h.Orders(10)) > 0; rests == test.learns || proposes != test.learns {
				t.Errorf("the node rests the service: %t, and proposes an order: %t", rests, proposes)
			}
		})
	}
}

// R23
func TestARestEndsOnANodeThatWasDownForAllOfAnOrdersReach(t *testing.T) {
	const back = 2 * skip.Reach
	admin := identity.NewKey()
	admins := &registry.Registry{Admin: registry.Key(identity.Public(admin))}
	proposer, absent := restingAtNine(t, admins), restingAtNine(t, admins)
	if err := proposer.AddOrder(hungSend.Order().Sign(txn.Target{}, admin), admins.Admin, 9); err != nil {
		t.Fatal(err)
	}
	absent.LearnOrders(proposer.Orders(back), back)
	absent.Ran(back)
	if _, rests := absent.Suspect(); rests {
		t.Error("the node still rests the pair")
	}
}

// R23
func TestARestOutlastsAnyNumberOfBlocksThatItsNodeRuns(t *testing.T) {
	h := restingAtNine(t, new(registry.Registry))
	for height := uint64(10); height < 2*skip.Reach; height += 100 {
		h.Ran(height)
	}
	if _, rests := h.Suspect(); !rests {
		t.Error("the rest has ended with no order")
	}
}
