package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

// skipped is the failure of a run that the admin's order kept from starting. It counts as a panic.
var skipped = &failure{text: codeSkipped, panicked: true}

// skipping is a block's orders to skip calls (R23). See journal/skipping.md.
type skipping struct {
	// orders are not checked until their calls come up.
	orders map[skip.Call][]skip.Order
	// admins are those that the block began with, whom its proposer knew.
	admins *registry.Registry
	// rested is the work that has had a run skipped. It gets no more runs in the block, so that one order makes
	// one block, however many such calls wait.
	rested map[Work]bool
}

func (b *Block) readOrders() {
	if len(b.env.Orders) == 0 {
		return
	}
	b.skipping = skipping{map[skip.Call][]skip.Order{}, b.settings.Registry, map[Work]bool{}}
	for _, order := range skip.Decode(b.env.Orders) {
		if order.Reaches(b.env.Height) {
			b.skipping.orders[order.Call] = append(b.skipping.orders[order.Call], order)
		}
	}
}

// skips obeys the order against a run, if there is one.
func (b *Block) skips(run Run) bool {
	call, config := run.Call(), &b.broker.config
	copies, found := b.skipping.orders[call]
	if !found {
		return false
	}
	target := txn.Target{Network: config.Network, Ledger: config.Ledger}
	order := copies[len(copies)-1]
	signers, enough := order.Approvers(target, b.skipping.admins, copies)
	if order.VoidIn(b.settings.Registry) || !enough {
		delete(b.skipping.orders, call)
		return false
	}
	b.writeLog(&registry.LogEntry{Standing: registry.Made, Skip: call.String(), Signatures: b.signatures(signers...)})
	b.skipping.rested[run.Work()] = true
	b.notice(event.Waived, "", call.String())
	return true
}

func (b *Block) voidOrder(id registry.OrderID, field string) {
	next := *b.settings.Registry
	next.VoidOrders = append(slices.DeleteFunc(slices.Clone(next.VoidOrders), func(old registry.OrderID) bool {
		return old == id || old.Height < b.env.Height && !skip.Order{Height: old.Height}.Reaches(b.env.Height)
	}), id)
	b.setRegistry(&next, field)
}
