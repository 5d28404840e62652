package comet

import (
	"slices"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/wire/codec"
)

// lastBlock proves how far a node has got to one of another generation.
type lastBlock struct {
	Attestation []byte `json:"attestation,omitempty"`
	// Decision is of the block at Decided. Its attestation may have been shown, and then lost in a crash.
	Decided  int64  `json:"decided,omitempty"`
	Decision []byte `json:"decision,omitempty"`
}

// proveLast runs on a link's goroutine.
func (n *node) proveLast() (last lastBlock) {
	stored := n.disk.store.Store
	if block, err := stored.Block(stored.Attested()); err == nil {
		last.Attestation = block.GetAttestation()
	}
	last.Decided = int64(n.disk.recent.reach(stored.Height()))
	if decision := n.disk.recent.decision(last.Decided); decision != nil {
		last.Decision = decision.Encode()
	}
	return last
}

// provedBy returns a Stranger's Proved. A recovery may have changed the validators, so the file's sets count too.
func (n *node) provedBy(said introduction) (height uint64) {
	reader := codec.NewReader(said.Last.Decision)
	decision, errDecision := bft.ReadDecision(&reader, said.Last.Decided)
	settings := said.Generation.Settings(n.cfg.foundingSettings())
	for _, root := range append(slices.Clip(n.cfg.Origin.Roots), n.chain.epoch.Root) {
		if attested, err := n.cfg.Verifiers.Attested(root, said.Last.Attestation); err == nil {
			height = max(height, attested.Height)
		}
		if errDecision == nil && bft.NewEpoch(settings, root).CheckDecision(decision) == nil {
			height = max(height, uint64(said.Last.Decided))
		}
	}
	return height
}
