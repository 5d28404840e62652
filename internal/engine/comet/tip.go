package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// End is where a stopped node's data directory ends, which is at height 0 if it has no blocks.
type End struct {
	Place
	Tip    hindsight.Tip
	TimeMs int64
	// Registry is that of the last block. Its admins are the ones who can order a reseating.
	Registry *registry.Registry
	// Reseated says that the last block carries out such an order.
	Reseated bool
}

// atRest is the data of a node that is not running.
type atRest struct {
	cfg    *Config
	blocks *store.Store
	recent *recent
}

// withData does nothing if the data directory has no store.
func withData(cfg *Config, use func(atRest) error) (err error) {
	path := filepath.Join(cfg.DataDir, "ledger")
	if _, err := cfg.Disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s := atRest{cfg: cfg}
	if s.blocks, err = store.Open(path, store.Options{FS: cfg.Disk}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.blocks.Close()) }()
	s.blocks.Share() // The other nodes may need its log, to reach the base of a generation.
	if s.recent, err = openRecent(cfg.Disk, cfg.consensusDir()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.recent.close()) }()
	if err := s.recent.attach(s.blocks); err != nil {
		return err
	}
	defer kv.Catch(&err)
	return use(s)
}

// ReachOf returns the last block that a stopped node has stored or decided.
func ReachOf(cfg Config) (height uint64, err error) {
	err = withData(&cfg, func(s atRest) error {
		_, err := s.last()
		if err == nil {
			height = s.recent.reach(s.blocks.Height())
		}
		return err
	})
	return height, err
}

// contradicts reports whether a stopped node has another block where a directory ends.
func contradicts(cfg Config, other Place) (differs bool, err error) {
	err = withData(&cfg, func(s atRest) error {
		own, _ := storedBlock(s.blocks, other.Height) // It may be damaged, or in the archive.
		differs = own != nil && event.CommitmentOf(own) != other.Commitment
		return nil
	})
	return differs, err
}

// IsRivalOf reports whether a stopped node has another decision at a block's height. One of the same time is the same
// decision, of which validators with other contracts have another result.
func IsRivalOf(cfg Config, block route.Attested) (is bool, err error) {
	err = withData(&cfg, func(s atRest) error {
		own, _ := storedBlock(s.blocks, block.Height) // It may be damaged, or in the archive.
		is = own != nil && event.CommitmentOf(own) != block.Commitment && own.GetTimeUnixMs() != block.TimeMs
		return nil
	})
	return is, err
}

// ErrNewerRules refuses data whose records may decode, and yet mean what this program does not know.
var ErrNewerRules = errors.New("which this program lacks: install a build whose `ferry version` lists them")

// EndOf fails if the data is of another ledger, or under newer rules. A last block that is decided and not stored has
// no name until it is run, so this runs and stores it, as the node's next start would.
func EndOf(cfg Config) (end End, err error) {
	if end.Generation, err = generation.Read(cfg.Disk, cfg.DataDir); err != nil {
		return end, err
	}
	err = withData(&cfg, func(s atRest) error {
		last, err := s.last()
		if err == nil && s.recent.reach(last.GetHeight()) > last.GetHeight() {
			last, err = s.runNext(last)
		}
		if err != nil || last == nil {
			return err
		}
		state := s.blocks.Final()
		defer state.Release()
		view := newExecutor(s.cfg).broker.View(state)
		if rules := view.Registry().InForce().Rules; rules > broker.NewestRules {
			return fmt.Errorf("this data of %s is under rules %d, %w", cfg.Ledger, rules, ErrNewerRules)
		}
		end.Height, end.Commitment, end.TimeMs = last.GetHeight(), event.CommitmentOf(last), last.GetTimeUnixMs()
		end.Registry = view.Registry()
		_, end.Reseated = generation.ReseatedBy(last)
		end.Tip = hindsight.Tip{
			Height: end.Height, GenesisMs: cfg.GenesisTime.UnixMilli(), Root: view.Registry().Root,
			Heads: hindsight.HeadsIn(view),
		}
		return nil
	})
	return end, err
}

// last returns the last stored block, or nil.
func (s atRest) last() (last *ledgerv1.Block, err error) {
	if s.blocks.Height() > 0 {
		last, err = storedBlock(s.blocks, s.blocks.Height())
	}
	if err == nil && last != nil && last.GetTimeUnixMs() < s.cfg.GenesisTime.UnixMilli() {
		return nil, fmt.Errorf("it ends before the genesis of ledger %s", s.cfg.Ledger)
	}
	for _, statement := range last.GetStatements() {
		claim, notState := route.DecodeClaim(route.StateTopic, statement)
		if notState == nil && (claim.Network != s.cfg.Network || claim.Ledger != s.cfg.Ledger) {
			return nil, fmt.Errorf("it holds ledger %s of network %s", claim.Ledger, claim.Network)
		}
	}
	return last, err
}

// runNext stores the decided block that follows the last.
func (s atRest) runNext(last *ledgerv1.Block) (_ *ledgerv1.Block, err error) {
	if s.cfg.generation, err = generation.Read(s.cfg.Disk, s.cfg.DataDir); err != nil {
		return nil, err
	}
	executor, root, height := newExecutor(s.cfg), s.cfg.Genesis.Root, last.GetHeight()+1
	if last != nil {
		state := s.blocks.Final()
		defer state.Release()
		if err := executor.broker.MayRun(state, height); err != nil {
			return nil, fmt.Errorf("its block %d has yet to be run, which takes the nodes' program: %w", height, err)
		}
		root = executor.broker.View(state).Registry().Root
	}
	decision := s.recent.decision(int64(height))
	block, err := executor.execute(s.blocks.Begin(), last, s.recent.content(decision.height, decision.id))
	if err != nil {
		return nil, err
	}
	block.record.CutUnixUs, block.record.Attestation = decision.stamp.UnixMicro(), catchup.Note(root, last)
	block.draft.Seal()
	return block.record, s.blocks.Commit(block.record)
}

// AttestedInLog returns, once, the attested blocks that a stopped node's next start would take back from its log.
func AttestedInLog(blocks *store.Store) map[uint64]*ledgerv1.Block {
	isAttestation := func(stored []byte) bool { return len(stored) > 0 && !catchup.IsNote(stored) }
	logged, attested := blocks.Unattested(), map[uint64]*ledgerv1.Block{}
	for i, record := range logged {
		if !isAttestation(record.GetAttestation()) && i+1 < len(logged) &&
			catchup.IsNote(logged[i+1].GetAttestation()) {
			_, record.Attestation = catchup.SplitNote(logged[i+1].GetAttestation())
		}
		if isAttestation(record.GetAttestation()) {
			attested[record.GetHeight()] = record
		}
	}
	return attested
}

func storedBlock(blocks *store.Store, height uint64) (*ledgerv1.Block, error) {
	if blocks.Attested() < height {
		return blocks.Logged(height)
	}
	return blocks.Block(height)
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
