package comet

import (
	"encoding/binary"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// mostTraced runs' checksums fit a message.
	mostTraced = 1 << 16
	// mostOutvoted is how many blocks in a row a node copies for having run them differently from a quorum. A contract
	// that is not deterministic would sometimes agree, so the node most likely has another program, and then exits.
	mostOutvoted = 8
)

// resultOf returns nil for a block that ran no contract.
func resultOf(manifest hash, account *broker.Account) *decide.Result {
	if !account.Ran {
		return nil
	}
	result := &decide.Result{Manifest: manifest, Sum: account.Sum}
	for _, run := range account.Runs[:min(len(account.Runs), mostTraced)] {
		result.Runs = append(result.Runs, run.Sum)
	}
	return result
}

func encodeResult(r decide.Result) []byte {
	out := binary.BigEndian.AppendUint32(r.Manifest[:], r.Sum)
	for _, sum := range r.Runs {
		out = binary.BigEndian.AppendUint32(out, sum)
	}
	return out
}

// takeResult ignores one that is not valid.
func (n *node) takeResult(m message) {
	r := codec.NewReader(m.body)
	manifest, sums := r.Hash(), []uint32(nil)
	for r.Len() >= 4 && r.Err() == nil && len(sums) <= mostTraced {
		sums = append(sums, binary.BigEndian.Uint32(r.Take(4)))
	}
	if r.Done() == nil && len(sums) > 0 {
		n.core.HearResult(m.peer, decide.Result{Manifest: manifest, Sum: sums[0], Runs: sums[1:]})
	}
}

// mustCopy reports whether a quorum has run a decided block differently, so that this node is to take their result.
func (n *node) mustCopy(manifest hash, block *executed) bool {
	own := resultOf(manifest, block.account)
	if own == nil {
		return false
	}
	if !n.core.IsOutvoted(*own) {
		n.outvoted = 0
		return false
	}
	n.outvoted++
	n.cfg.Logger.Warn("a quorum's contracts did something else in this block than this node's: one is not "+
		"deterministic, or this node has another program", "height", n.ballot.height)
	return n.outvoted <= mostOutvoted
}
