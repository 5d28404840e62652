package broker

import (
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// A block's calls wait for its End, and not for the Work before it. So Work also does whatever End would have to do
// for the steps so far. That changes no result. See journal/broker-speed.md.

// prepareEnd follows each Work.
func (b *Block) prepareEnd() {
	for _, r := range b.routes {
		if r.draft == nil || !b.takesAll(r, b.env.Interval) {
			continue
		}
		for i := range r.draft.segments {
			r.draft.segments[i].hash()
		}
	}
	b.hashEvents()
}

// sectionTree is the tree of the records in the first so many bytes of a section of events.
type sectionTree struct {
	merkle.Builder
	hashed int
}

func (t *sectionTree) add(records []byte, salt merkle.Salt) {
	_, err := t.AddRecords(records, salt)
	mustDecode("event", err)
}

// hashEvents brings the trees of outcomes and verdicts up to date.
func (b *Block) hashEvents() {
	seed, outcomes := &b.env.Proposal.Seed, b.events.Outcomes[b.outcomes.hashed:]
	if b.settledChild {
		var err error
		outcomes, err = event.ConcealParents(outcomes, seed, b.outcomes.Len())
		mustDecode("outcome", err)
	}
	b.outcomes.add(outcomes, seed.AppendOutcomeSalt)
	b.verdicts.add(b.events.Verdicts[b.verdicts.hashed:], seed.AppendVerdictSalt)
	b.outcomes.hashed, b.verdicts.hashed, b.settledChild = len(b.events.Outcomes), len(b.events.Verdicts), false
}

// claimTree states the root of a tree that has any leaves, and empties it.
func (b *Block) claimTree(topic route.Topic, tree *sectionTree, out *Output) {
	if tree.Len() > 0 {
		root := tree.Finish()
		out.Statements = append(out.Statements, b.claim(topic, root[:]))
	}
	tree.hashed = 0
}
