package comet

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func hearingAfter(last *ledgerv1.Block) catalog.Hearing {
	return catalog.Hearing{Height: last.GetHeight() + 1, Previous: event.CommitmentOf(last)}
}

// list adds the block before to the catalog, and counts the proposer's testimony on older ones. It follows the broker's
// last write. events is the digest of this block's.
func (x *execution) list(events route.Hash, seed route.Seed) {
	registered := x.broker.View(x.draft).Registry()
	if registered.InForce().Rules < catalog.Rules {
		return
	}
	if registered.InForce().Rules >= registry.GuardedRules {
		catalog.FoldFrom(x.draft, x.last.GetHeight())
	}
	catalog.AddPrevious(x.draft, x.last, x.lastTopics, events, seed)
	if testimony := x.riders.testimony; len(testimony) > 0 {
		hearingAfter(x.last).Hear(x.draft, testimony, quorum.Validators(registered.Root.Data), seed)
	}
}

// testimony is what this node, as a proposer, has yet to say of the spans from before the catalog began.
func (b *ballot) testimony() []byte {
	key, opinions := b.seatedKey(), b.host.History().Opinions()
	if key == nil || len(opinions) == 0 || b.isMute() || b.chain.rules < catalog.Rules {
		return nil
	}
	state := b.disk.store.Tip()
	defer state.Release()
	ctx, cancel := context.WithTimeout(b.ctx, lateSignature)
	defer cancel()
	return hearingAfter(b.last).Testify(ctx, state, opinions, key)
}

// View lends the state after the last decided block, which may be shown before the store has it. It is safe for any
// goroutine.
func (b *blocks) View(use func(kv.Reader)) (err error) {
	defer kv.Catch(&err)
	state := b.Tip()
	defer state.Release()
	use(state)
	return nil
}
