// Package hindsight finds out whether a ledger has gone on past a node's data.
//
// Disks that were all lost or put back agree with each other, and so do their watermarks. Only an attestation of a
// later block shows it, and it is the same proof whoever brings it: another node, the archive or a peer ledger.
//
// Invariants:
//   - Only the validators who follow the node's last block can make a proof, so no source is trusted.
//   - A proof outlasts a restart. It lapses when those validators hand over, since retired keys may sign any height.
//   - Silence is no answer. Data that may have gone back waits until every witness has denied a later block. A fenced
//     ledger's archive has every attested block, so its denial is enough, with that of one peer if the start is cold.
//     The other peers are still asked, and heeded, and the node is told which of them to doubt meanwhile.
//   - A doubted peer is heard only once a quorum of its nodes answer, are sure of their own data, and name a cursor
//     that this node's state has made, and no block that it lacks. Only the operator's word stands in for that. No
//     start, restore or settlement does.
//   - A proof that comes once the node has made a block of that height is compared with that block.
//   - Any other source that is silent delays a start by patience, and is asked until it answers.
//
// See journal/witnesses.md, journal/cold-starts.md and journal/later-blocks.md.
package hindsight

import (
	"context"
	"fmt"
	"math"
	"strings"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Tip is where a node's data ends.
type Tip struct {
	Height uint64
	// GenesisMs rules out the blocks of an earlier ledger that had the same keys. The tip's own time would also
	// rule out true blocks, once a second history has begun.
	GenesisMs int64
	// Root attests the next block.
	Root route.TrustRoot
	// Heads has the last segment that the ledger has made for each peer.
	Heads map[string]uint64
	// Registry is that of a starting node's state, or nil.
	Registry *registry.Registry
	// CheckFence, if set, returns nil if the archive keeps this data from signing over any later block.
	CheckFence func(ctx context.Context, height uint64) error
	// Found is the last block that the node had before it copied any.
	Found uint64
	// Running says that the node has gone on already, and asks only to end a doubt.
	Running bool
	// CheckWitness, if set, fails if what a member shows must keep it unheard. Any goroutine may call it.
	CheckWitness func(ctx context.Context, source string, untrusted [][]byte) error
	// CheckTaken, if set, is the function of that name for the node's present state. Any goroutine may call it.
	CheckTaken func(ctx context.Context, peer string, taken route.Cursor) error
	// Earlier is a sighting.Question's. Run sets it for a search that may end a doubt.
	Earlier []uint64
	// IsAwaited, if set, reports whether a call waits for a peer's answer. Any goroutine may call it.
	IsAwaited func(peer string) bool
	watermark.Start
}

// goneHead is that of a peer which is gone for good. No start waits for it.
const goneHead = math.MaxUint64

// HeadsIn returns a Tip's Heads.
func HeadsIn(state *broker.View) map[string]uint64 {
	heads := map[string]uint64{}
	for _, peer := range state.Registry().Peers {
		head, _, _ := state.Outgoing(peer.Name)
		if heads[peer.Name] = head.Segment; state.Gone(peer.Name) {
			heads[peer.Name] = goneHead
		}
	}
	return heads
}

// Proof is an attestation of a block that a node lacked.
type Proof struct {
	Height      uint64
	Attestation []byte
	Root        route.TrustRoot
	// Source names whoever showed it.
	Source string
	// others have shown later blocks too.
	others []string

	// block names it, whichever validators signed.
	block      string
	timeMs     int64
	commitment route.Hash
}

// mostOthers keeps an explanation short where hundreds of nodes are witnesses.
const mostOthers = 4

// Explain says what the proof means for data that ends at a height.
func (p *Proof) Explain(height uint64) string {
	data := fmt.Sprint("ends at block ", height)
	if height == 0 {
		data = "is empty"
	}
	if len(p.others) > 0 {
		data += "; later blocks are also shown by " + strings.Join(p.others[:min(len(p.others), mostOthers)], ", ")
	}
	return fmt.Sprintf("%s holds an attestation of block %d, and this data %s", p.Source, p.Height, data)
}

// Check returns nil unless the attestation is of a block after the tip.
func (t Tip) Check(verifiers *route.Verifiers, source string, untrusted []byte) *Proof {
	attested, err := verifiers.Attested(t.Root, untrusted)
	if err != nil || attested.Height <= t.Height || attested.TimeMs < t.GenesisMs {
		return nil
	}
	block := fmt.Sprintf("%d-%d-%x", attested.Height, attested.TimeMs, attested.Commitment[:])
	return &Proof{attested.Height, untrusted, t.Root, source, nil, block, attested.TimeMs, attested.Commitment}
}
