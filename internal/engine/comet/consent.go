package comet

import (
	"errors"
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/txn"
)

// A node may refuse a few of the admins' changes, by what it has or has heard. One that stayed in the mempools would
// then spoil block after block. So a proposer drops whatever it would not vote for, and whatever it has proposed in
// vain. An admin's command goes on submitting its change for as long as it waits.

// refusal says why this node must not vote for a block with these batches.
func (b *ballot) refusal(batches []*txn.Tx) error {
	if len(batches) == 0 {
		return nil
	}
	ledger, state := b.chain.executor.broker, b.disk.store.Tip()
	defer state.Release()
	if err := ledger.MayAcceptAfter(ledger.View(state).Registry(), batches...); err != nil {
		return err
	}
	return b.checkRotations(batches...)
}

// takeChanges lets a transaction's changes, if it has any, into a draft, or says why it is to be dropped.
func (b *ballot) takeChanges(d *drafting, tx *txn.Tx) error {
	if len(tx.AdminChanges()) == 0 {
		return nil
	}
	if slices.Contains(b.ventured, tx) {
		return errors.New("the last block in which this node proposed it was not decided")
	}
	batches, contested := append(d.batches, tx), d.contested
	if broker.NeedsConsent(tx) || rotationsIn(tx) != nil {
		contested = append(contested, tx)
	}
	if contested != nil {
		if err := b.refusal(batches); err != nil {
			return err
		}
	}
	d.batches, d.contested = batches, contested
	return nil
}
