package comet

import (
	"encoding/hex"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
)

// showValidators keeps the metrics and the host's report of the validators up to date. It runs after every
// event, and allocates nothing while all sign.
func (n *node) showValidators() {
	total, signing := uint64(len(n.standing.validators)), uint64(n.standing.signers)
	var idle []string
	if n.signing {
		signing++
	} else {
		idle = []string{n.cfg.self().Name}
	}
	connected := 0
	for _, p := range n.peers {
		if p.link != nil {
			connected++
		}
		if heard := n.standing.peers[p.name]; heard == nil || !isSigning(heard) {
			idle = append(idle, p.name)
		}
	}
	n.metrics.peers.Set(float64(connected))
	sameCounts := n.shown != nil && n.shown.Total == total && n.shown.Signing == signing
	if sameCounts && slices.Equal(n.shown.IdleNodes, idle) && slices.Equal(n.shown.DoubleSigners, n.doubleSigners) {
		return
	}
	n.shown = &ledgerv1.Validators{Total: total, Signing: signing, IdleNodes: idle, DoubleSigners: n.doubleSigners}
	n.host.SetValidators(n.shown)
	n.metrics.validators.Set(float64(total))
	n.metrics.signers.Set(float64(signing))
}

// reportConflict logs two votes of one validator in one place. With the chain's ID they prove it to anyone.
func (n *node) reportConflict(first, second decide.Vote) {
	e := n.chain.epoch
	key := identity.PublicKey(e.Key(first.Seat)).String()
	if !slices.Contains(n.doubleSigners, key) {
		n.doubleSigners = append(slices.Clone(n.doubleSigners), key)
	}
	n.metrics.doubleSigned.Inc()
	n.cfg.Logger.Error("a validator signed two conflicting votes: find the machines that hold its key, and "+
		"rotate it out",
		"validator", key, "height", first.Height, "chain", e.ChainID,
		"first", hex.EncodeToString(bft.EncodeVote(first)), "second", hex.EncodeToString(bft.EncodeVote(second)))
}
