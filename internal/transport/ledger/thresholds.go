package ledger

import (
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// thresholds are how many nodes must give an answer for a sound validator to be among them, and how many are sure to be
// at work while the ledger makes blocks.
type thresholds struct {
	witnesses, working int
	nodes, validators  int
	// height is the block after which there were so many validators, or zero if that is the network file's word.
	height uint64
}

// thresholdsOf takes zero validators for an attached ledger.
//
// A client cannot tell a spare from a validator. So each spare asks for one more witness, for as long as the sound
// validators can still provide them all. See journal/verified-reads.md.
func thresholdsOf(nodes, validators int) thresholds {
	t, least := thresholds{nodes: nodes, validators: validators}, quorum.Believed(nodes, validators == 0)
	if validators == 0 {
		validators = nodes
	}
	faulty, spares := quorum.Faulty(validators), max(0, nodes-validators)
	working := min(validators-faulty, nodes-least+1)
	// The spares may since have been seated.
	t.witnesses = max(min(faulty+1+spares, working), least)
	t.working = max(working, t.witnesses)
	return t
}

// orShrunk is for a client that has only its network file, some of whose validators may have become spares.
func (t thresholds) orShrunk() *thresholds {
	t.witnesses = max(t.witnesses, quorum.LiarsIfShrunk(t.nodes, t.validators)+1)
	t.working = max(t.working, t.witnesses)
	return &t
}

// Witnesses is how many of the nodes are sure to include a sound one. It is 1 if the ledger tolerates no liar.
func (c *Client) Witnesses() int { return c.thresholds.Load().witnesses }

func (c *Client) working() int { return c.thresholds.Load().working }

// learn takes the validators that follow a block, unless the client knows of a later one's. Among nodes too few for any
// to lie it keeps its thresholds, so that it never changes between reading from one node and from several.
func (c *Client) learn(height uint64, root route.TrustRoot) {
	known := c.thresholds.Load()
	if root.Kind != comet.Kind || quorum.Faulty(known.nodes) == 0 {
		return
	}
	learnt := thresholdsOf(known.nodes, len(quorum.Validators(root.Data)))
	learnt.height = height
	for known.height < height && !c.thresholds.CompareAndSwap(known, &learnt) {
		known = c.thresholds.Load()
	}
}
