package comet

import (
	"crypto/sha256"
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

// encodeDecided returns a block's decision and its transactions, each after its length. It returns nil if the node has
// not run that block itself.
func (n *node) encodeDecided(height int64) (decided, transactions [][]byte) {
	decision := n.disk.recent.decision(height)
	if decision == nil {
		return nil, nil
	}
	run := n.disk.recent.content(height, decision.id)
	if run == nil {
		return nil, nil
	}
	return withLengths(decision.encode()), withLengths(run.bodies...)
}

func withLengths(texts ...[]byte) (pieces [][]byte) {
	for _, piece := range texts {
		pieces = append(pieces, codec.AppendUints(nil, uint64(len(piece))), piece)
	}
	return pieces
}

// isDecided is an offsite.Block's. It returns nil if the node has not run that block itself.
func (n *node) isDecided(height int64) func(untrusted []byte) bool {
	own := n.disk.recent.decision(height)
	if own == nil {
		return nil
	}
	return func(untrusted []byte) bool {
		in := codec.NewReader(untrusted)
		other, err := decodeCandidate(bft.ReadDecision, height, in.Bytes())
		return err == nil && other.ID == own.ID
	}
}

// rerun is an offsite.Rerun, for what encodeDecided has given.
func (c *Config) rerun(
	blocks *store.Store, last *ledgerv1.Block, g generation.Generation, root route.TrustRoot, untrusted []byte,
) (_ route.Hash, err error) {
	defer kv.Catch(&err)
	cfg, in, height := *c, codec.NewReader(untrusted), last.GetHeight()+1
	cfg.generation = g
	decision, err := decodeCandidate(bft.ReadDecision, int64(height), in.Bytes())
	if err == nil {
		err = bft.NewEpoch(cfg.settings(), root).CheckDecision(decision.Block)
	}
	if err != nil {
		return route.Hash{}, err
	}
	decided := &content{manifest: decision.manifest}
	for _, id := range decision.txs {
		body := in.Bytes()
		if decided.bodies = append(decided.bodies, body); sha256.Sum256(body) != id {
			return route.Hash{}, errors.New("its transactions are not those that were decided")
		}
	}
	executor, draft := newExecutor(&cfg), blocks.Begin()
	defer draft.Abandon()
	if last != nil {
		if err := executor.broker.MayRun(draft, height); err != nil {
			return route.Hash{}, err
		}
	}
	block, err := executor.execute(draft, last, decided)
	if err != nil {
		return route.Hash{}, err
	}
	return event.CommitmentOf(block.record), nil
}
