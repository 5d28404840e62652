package comet

import (
	"encoding/hex"
	"slices"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
)

// showValidators keeps the metrics and the host's report of the validators up to date.
func (n *node) showValidators() {
	signing := func(p *heard) bool { return p != nil && p.connected && p.Signing }
	seen := &ledgerv1.Validators{
		Total: uint64(len(n.standing.validators)), Signing: uint64(n.standing.count(signing)),
		DoubleSigners: n.doubleSigners,
	}
	if n.signing {
		seen.Signing++
	} else {
		seen.IdleNodes = []string{n.cfg.self().Name}
	}
	connected := 0
	for _, p := range n.peers {
		if p.link != nil {
			connected++
		}
		if !signing(n.standing.peers[p.name]) {
			seen.IdleNodes = append(seen.IdleNodes, p.name)
		}
	}
	n.metrics.peers.Set(float64(connected))
	if !proto.Equal(seen, n.shown) {
		n.shown = seen
		n.host.SetValidators(seen)
		n.metrics.validators.Set(float64(seen.Total))
		n.metrics.signers.Set(float64(seen.Signing))
	}
}

// reportConflict logs two votes of one validator in one place. With the chain's ID they prove it to anyone.
func (n *node) reportConflict(first, second *types.Vote) {
	e := n.chain.epoch
	key := identity.PublicKey(e.set.Validators[first.ValidatorIndex].PubKey.Bytes()).String()
	if !slices.Contains(n.doubleSigners, key) {
		n.doubleSigners = append(slices.Clone(n.doubleSigners), key)
	}
	n.metrics.doubleSigned.Inc()
	n.cfg.Logger.Error("a validator signed two conflicting votes: find the machines that hold its key, and "+
		"rotate it out",
		"validator", key, "height", first.Height, "chain", e.chainID,
		"first", hex.EncodeToString(marshal(first.ToProto())), "second", hex.EncodeToString(marshal(second.ToProto())))
}
