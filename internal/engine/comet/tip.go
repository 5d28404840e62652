package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// TipOf returns where a stopped node's data directory ends, which is at height 0 if it has no blocks. It fails if
// the data is of another ledger.
func TipOf(dataDir, network, ledger string, genesisMs int64) (_ hindsight.Tip, err error) {
	path := filepath.Join(dataDir, "ledger")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return hindsight.Tip{}, nil
	}
	blocks, err := store.Open(path, store.Options{})
	if err != nil {
		return hindsight.Tip{}, err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	defer kv.Catch(&err)
	if blocks.Height() == 0 {
		return hindsight.Tip{}, nil
	}
	last, err := lastBlock(blocks)
	if err != nil {
		return hindsight.Tip{}, err
	}
	if last.GetTimeUnixMs() < genesisMs {
		return hindsight.Tip{}, fmt.Errorf("it ends before the genesis of ledger %s", ledger)
	}
	for _, statement := range last.GetStatements() {
		claim, err := route.DecodeClaim(route.StateTopic, statement)
		if err == nil && (claim.Network != network || claim.Ledger != ledger) {
			return hindsight.Tip{}, fmt.Errorf("it holds ledger %s of network %s", claim.Ledger, claim.Network)
		}
	}
	state := blocks.Final()
	defer state.Release()
	view := broker.New(broker.Config{Network: network, Ledger: ledger}).View(state)
	recent, err := openRecent(vfs.Default, filepath.Join(dataDir, "consensus"))
	if err != nil {
		return hindsight.Tip{}, err
	}
	defer func() { err = errors.Join(err, recent.close()) }()
	tip := hindsight.Tip{
		Height: recent.reach(last.GetHeight()), GenesisMs: genesisMs, Root: view.Registry().Root,
		Heads: hindsight.HeadsIn(view),
	}
	if tip.Height == last.GetHeight() {
		tip.TimeMs = attestedTime(last)
		return tip, nil
	}
	// The last block is decided, and only a node can run it. It may seal on any route, and make any rotation in it.
	for peer := range tip.Heads {
		tip.Heads[peer] = math.MaxUint64
	}
	decision := recent.decision(int64(tip.Height))
	// The time of a ledger that is ahead depends on each block in between.
	if lastMs := last.GetTimeUnixMs(); view.ClockMs(lastMs) == lastMs {
		tip.TimeMs = blockTime(view, decision.stamp, last, 0).UnixMilli()
	}
	for _, raw := range recent.content(decision.height, decision.id).bodies {
		if tx, invalid := txn.Parse(txn.Target{Network: network, Ledger: ledger}, raw); invalid == nil {
			tip.Successors = append(tip.Successors, rotationsIn(tx)...)
		}
	}
	return tip, nil
}

// LacksVotes reports whether a stopped node's data, which must have a block, is without the precommits that the next
// block needs. A node that has copied its last block gets them only afterwards, from a peer.
func LacksVotes(dataDir string) (bool, error) {
	blocks, err := store.Open(filepath.Join(dataDir, "ledger"), store.Options{})
	if err != nil {
		return false, err
	}
	last, err := lastBlock(blocks)
	if err := errors.Join(err, blocks.Close()); err != nil || endsEpoch(last) {
		return false, err
	}
	recent, err := openRecent(vfs.Default, filepath.Join(dataDir, "consensus"))
	if err != nil {
		return false, err
	}
	return recent.decision(int64(recent.reach(last.GetHeight()))) == nil, recent.close()
}

// AttestedInLog returns, once, the attested blocks that a stopped node's next start would take back from its log.
func AttestedInLog(blocks *store.Store) map[uint64]*ledgerv1.Block {
	isAttestation := func(stored []byte) bool { return len(stored) > 0 && !isNote(stored) }
	logged, attested := blocks.Unattested(), map[uint64]*ledgerv1.Block{}
	for i, record := range logged {
		if !isAttestation(record.GetAttestation()) && i+1 < len(logged) && isNote(logged[i+1].GetAttestation()) {
			_, record.Attestation = splitNote(logged[i+1].GetAttestation())
		}
		if isAttestation(record.GetAttestation()) {
			attested[record.GetHeight()] = record
		}
	}
	return attested
}

func lastBlock(blocks *store.Store) (*ledgerv1.Block, error) {
	if blocks.Attested() < blocks.Height() {
		return blocks.Logged(blocks.Height())
	}
	return blocks.Block(blocks.Height())
}

// attestedTime is zero for no block, and for one of rules version 1, whose header has a time of its own.
func attestedTime(block *ledgerv1.Block) int64 {
	if isFirstFormat(block) {
		return 0
	}
	return block.GetTimeUnixMs()
}

// rotationsIn returns the roots to which a transaction asks to hand over.
func rotationsIn(tx *txn.Tx) (roots []route.TrustRoot) {
	for _, body := range tx.AdminChanges() {
		if change, _, _ := registry.DecodeChange(body); change.Rotate != nil {
			roots = append(roots, *change.Rotate)
		}
	}
	return roots
}
