// Package hindsight finds out whether a ledger has gone on past a node's data.
//
// Disks that were all lost or put back agree with each other, and so do their watermarks. Only an attestation of a
// later block shows it, and it is the same proof whoever brings it: another node, the archive or a peer ledger.
//
// Invariants:
//   - Only the validators who follow the node's last block can make a proof, so no source is trusted.
//   - A proof outlasts a restart. It lapses when those validators hand over, since retired keys may sign any height.
//   - Silence is no answer. Data that may have gone back waits until a peer says that it has seen nothing later.
//   - Any other source that is silent delays a start by patience, and is asked until it answers.
//
// See journal/later-blocks.md.
package hindsight

import (
	"fmt"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/route"
)

// Tip is where a node's data ends.
type Tip struct {
	Height uint64
	// TimeMs is the attested time of that block, or zero if that is unknown.
	TimeMs int64
	// GenesisMs rules out the blocks of an earlier ledger that had the same keys. The tip's own time would also
	// rule out true blocks, once a second history has begun.
	GenesisMs int64
	// Root attests the next block. If the last block has yet to be run, one of the Successors may instead.
	Root       route.TrustRoot
	Successors []route.TrustRoot
	// Heads has the last segment for each peer that the ledger has heard from or sent to.
	Heads map[string]uint64
	watermark.Start
}

// lacksTraced reports whether the data is known to have gone back. Once it has the block that the machine remembers,
// only the watermark has. One block short is as good, since no engine goes on without that block, and a node that
// is still searching cannot help to decide it again.
func (t Tip) lacksTraced() bool {
	return t.Continuity == watermark.WentBack && (t.Traced == 0 || t.Height+1 < t.Traced)
}

// HeadsIn returns a Tip's Heads.
func HeadsIn(state *broker.View) map[string]uint64 {
	heads := map[string]uint64{}
	for _, peer := range state.Registry().Peers {
		incoming, _, _ := state.Receiver(peer.Name)
		// Nothing crosses a route before its destination's key has come the other way, except under rules 1.
		head, acked, _ := state.Outgoing(peer.Name)
		if incoming.Key.Number > 0 || incoming.Cursor.Segment > 0 || acked.Segment > 0 {
			heads[peer.Name] = head.Segment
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

	// block names it, whichever validators signed.
	block  string
	timeMs int64
}

// Explain says what the proof means for data that ends at a height.
func (p *Proof) Explain(height uint64) string {
	data := fmt.Sprint("ends at block ", height)
	if height == 0 {
		data = "is empty"
	}
	return fmt.Sprintf("%s holds an attestation of block %d, and this data %s", p.Source, p.Height, data)
}

// Check returns nil unless the attestation is of a block after the tip.
func (t Tip) Check(verifiers *route.Verifiers, source string, untrusted []byte) *Proof {
	for _, root := range append([]route.TrustRoot{t.Root}, t.Successors...) {
		attested, err := verifiers.Attested(root, untrusted)
		if err == nil && attested.Height > t.Height && attested.TimeMs >= t.GenesisMs {
			block := fmt.Sprintf("%d-%d-%x", attested.Height, attested.TimeMs, attested.Commitment[:])
			return &Proof{attested.Height, untrusted, root, source, block, attested.TimeMs}
		}
	}
	return nil
}

// Check is the tip's, less the blocks that an operator has disowned.
func (s *Search) Check(tip Tip, source string, untrusted []byte) *Proof {
	if proof := s.vouched(tip).Check(s.verifiers, source, untrusted); proof != nil && !s.isDisowned(proof) {
		return proof
	}
	return nil
}

func (s *Search) vouched(tip Tip) Tip {
	tip.GenesisMs = max(tip.GenesisMs, s.word.TimeMs)
	return tip
}

// rivalOf returns the time of another block at the tip's height, if that is all that a source has there. The source
// then follows another history, and its later blocks are not those that the data lacks.
func (s *Search) rivalOf(tip Tip, untrusted [][]byte) (timeMs int64, found bool) {
	for _, attestation := range untrusted {
		attested, err := s.verifiers.Attested(tip.Root, attestation)
		if err != nil || attested.Height != tip.Height || tip.TimeMs == 0 {
			continue
		}
		if attested.TimeMs == tip.TimeMs {
			return 0, false
		}
		timeMs, found = attested.TimeMs, true
	}
	return timeMs, found
}
