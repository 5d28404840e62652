package comet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// checkedChunkBytes is how much of a backup's state is read at a time.
const checkedChunkBytes = 4 << 20

// Copied is a backup that has been checked.
type Copied struct {
	Height     uint64    `json:"height"`
	Time       time.Time `json:"time"`
	StateBytes int       `json:"state_bytes"`
	// Lost has the first and the last of each run of blocks that the ledger itself has lost.
	Lost [][2]uint64 `json:"lost,omitempty"`
	// Registry is that of its last block.
	Registry *registry.Registry `json:"-"`
	// stated is the last generation that its blocks state.
	stated generation.Generation
}

// A Fill adds old blocks from elsewhere to a store. It goes on past one that it lacks if isLost says so.
type Fill func(blocks *store.Store, isLost func(height uint64) bool)

// Backup brings the DataDir level with the ledger's running nodes, as the one with the Key would, which is asked too.
// It then reads all of it again. fill comes before the nodes are asked for old blocks.
func Backup(ctx context.Context, cfg Config, fill Fill) (copied *Copied, err error) {
	if cfg.generation, err = generation.Read(cfg.Disk, cfg.stateDir()); err != nil {
		return nil, err
	}
	if err := withCopier(&cfg, func(blocks *store.Store, copier *catchup.Node) error {
		if err := claimForRehearsal(&cfg, blocks); err != nil {
			return err
		}
		if err := checkBase(&cfg, blocks); err != nil {
			return err
		}
		if _, err := archivedNext(ctx, &cfg, blocks, copier); err != nil {
			return err
		}
		if err := copier.Level(ctx, 1); err != nil {
			return err
		}
		if err := copier.CheckTip(ctx); err != nil {
			return err
		}
		fill(blocks, func(height uint64) bool { return copier.IsLost(ctx, height) })
		if err := copier.Backfill(ctx); err != nil {
			return err
		}
		return copier.CheckSeams(ctx)
	}); err != nil {
		return nil, err
	}
	err = withCopier(&cfg, func(blocks *store.Store, copier *catchup.Node) (err error) {
		if copied, err = checkCopy(ctx, blocks, copier); err != nil {
			return fmt.Errorf("check the copy: %w", err)
		}
		// A machine that has only a node's kit knows no generation.
		cfg.generation = generation.Latest(cfg.generation, copied.stated)
		return errors.Join(checkBase(&cfg, blocks), blocks.View(func(state kv.Reader) {
			copied.Registry = newExecutor(&cfg).broker.View(state).Registry()
		}))
	})
	if err == nil && !cfg.generation.IsZero() {
		err = generation.Write(cfg.Disk, cfg.DataDir, cfg.generation)
	}
	return copied, err
}

// claimForRehearsal keeps a rehearsal's blocks out of a backup of the real ledger. It marks a new one before it has
// any, so that a copy which is cut short can be repeated.
func claimForRehearsal(cfg *Config, blocks *store.Store) error {
	if !cfg.generation.Rehearsal {
		return nil
	}
	earlier, err := generation.Read(cfg.Disk, cfg.DataDir)
	if err != nil || earlier.Rehearsal {
		return err
	} else if blocks.Height() > 0 {
		return errors.New("it is a backup of the real ledger, and this machine is a rehearsal's")
	}
	return generation.Write(cfg.Disk, cfg.DataDir, cfg.generation)
}

// archivedNext returns the archive's block that follows the last of an earlier copy, or nil. It fails if the archive
// has only others of that height.
func archivedNext(ctx context.Context, cfg *Config, blocks *store.Store, copier *catchup.Node,
) (_ *ledgerv1.Block, foreign error) {
	last, _ := blocks.Block(blocks.Attested()) // It may be empty, and the check finds damage.
	if last == nil {
		return nil, nil
	}
	for next, err := range cfg.History.Archived(ctx, last.GetHeight()) {
		switch height := next.GetHeight(); {
		case height > last.GetHeight()+1:
			return nil, foreign
		case err != nil || height <= last.GetHeight() || copier.Verify(next) != nil:
		case catchup.Follows(last, next) == nil:
			return next, nil
		default:
			foreign = fmt.Errorf("its block %d is of another history than the archive's", last.GetHeight())
		}
	}
	return nil, foreign
}

// checkBase refuses a copy that has another block than the generation's base, or than its first.
func checkBase(cfg *Config, blocks *store.Store) error {
	for _, height := range []uint64{cfg.generation.Height, cfg.generation.Height + 1} {
		block, _ := blocks.Block(height) // The check finds one that is damaged.
		if err := cfg.generation.Check(cfg.Network, cfg.Ledger, block); err != nil {
			return fmt.Errorf("its %w", err)
		}
	}
	return nil
}

func withCopier(cfg *Config, use func(*store.Store, *catchup.Node) error) (err error) {
	blocks, err := store.Open(filepath.Join(cfg.DataDir, "ledger"), store.Options{FS: cfg.Disk})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	var peers []catchup.Peer
	for _, node := range cfg.Nodes {
		peers = append(peers, catchup.Peer{Name: node.Name, Address: node.Address, Key: node.Key})
	}
	ledger := newExecutor(cfg).broker
	var copier *catchup.Node
	// A ledger's only node shows a backup no catalog while it runs 0.7.0.
	vouched := func(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
		next, err := archivedNext(ctx, cfg, blocks, copier)
		if next.GetHeight() != height {
			return nil, cmp.Or(err, fmt.Errorf("the archive does not show block %d", height))
		}
		return next, nil
	}
	copier, err = catchup.New(catchup.Config{
		Network: cfg.Network, Ledger: cfg.Ledger, Store: blocks, Key: cfg.Key, Peers: live.Of(peers),
		Trust:  light.New(light.Config{Origin: cfg.Origin, Verifiers: cfg.Verifiers, Logger: cfg.Logger}),
		Proofs: func() [][]byte { return nil }, Verifiers: cfg.Verifiers,
		GenesisRoot: cfg.Genesis.Root, Generation: cfg.generation, Logger: cfg.Logger, Vouched: vouched,
		RegistryOf: func(state kv.Reader) *registry.Registry { return ledger.View(state).Registry() },
	})
	if err != nil {
		return err
	}
	defer copier.Close()
	return use(blocks, copier)
}

// checkBlock checks a block's attestation and its link to the one before, as far as the ledger has not lost what that
// takes: the attestation, the rotation to its signers, or the block before.
func checkBlock(copier *catchup.Node, previous, block *ledgerv1.Block) error {
	if len(block.GetAttestation()) > 0 {
		if err := copier.Verify(block); err != nil && !errors.Is(err, store.ErrCorrupt) {
			return err
		}
	}
	if previous.GetHeight()+1 != block.GetHeight() {
		return nil
	}
	return catchup.Follows(previous, block)
}

// checkCopy verifies each block that the ledger has not lost, and the checksums of the whole state.
func checkCopy(ctx context.Context, blocks *store.Store, copier *catchup.Node) (*Copied, error) {
	copied := new(Copied)
	var last *ledgerv1.Block
	var stated generation.Generation
	for height := uint64(1); height <= blocks.Attested(); height++ {
		block, err := blocks.Block(height)
		if errors.Is(err, store.ErrCorrupt) && copier.IsLost(ctx, height) {
			if last.GetHeight()+1 == height {
				copied.Lost = append(copied.Lost, [2]uint64{height})
			}
			copied.Lost[len(copied.Lost)-1][1] = height
			continue
		} else if err == nil {
			err = cmp.Or(ctx.Err(), checkBlock(copier, last, block))
		}
		if err != nil {
			return nil, err
		}
		last, stated = block, cmp.Or(generation.StatedIn(block), stated)
	}
	state, err := blocks.Export(blocks.Height())
	if err != nil {
		return nil, err
	}
	defer state.Release()
	copied.Height, copied.Time, copied.stated = last.GetHeight(), time.UnixMilli(last.GetTimeUnixMs()).UTC(), stated
	for from, more := []byte(nil), true; more; more = from != nil {
		var chunk []byte
		if chunk, from, err = state.Chunk(from, checkedChunkBytes); cmp.Or(err, ctx.Err()) != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
		copied.StateBytes += len(chunk)
	}
	return copied, nil
}
