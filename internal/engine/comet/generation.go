package comet

import (
	"errors"
	"fmt"
	"path/filepath"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
)

// ErrNewGeneration ends the run of a node that has taken its siblings' generation. It is to be started again.
var ErrNewGeneration = errors.New("it has taken the generation of the other nodes")

const leaveHistory = "if that generation is the true one, stop this node, move its data directory and its watermark " +
	"aside, keep them, and start it again; if this node's history is, use `ferry vouch`"

func (c *Config) stateDir() string { return filepath.Dir(c.Watermark) }

func (c *Config) consensusDir() string { return filepath.Join(c.DataDir, "consensus") }

// Place is the generation of one of a node's two directories, and the last block that it shows.
type Place struct {
	Generation generation.Generation
	Height     uint64
	Commitment hash
}

// Fits reports whether the directory may go on in a generation. One that ends before the base may still prove to be of
// another history, when its node copies the blocks between.
func (p Place) Fits(g generation.Generation) bool {
	return p.Generation == g || p.Height < g.Height || p.IsBaseOf(g)
}

// IsBaseOf reports whether the directory ends at the block that a generation names.
func (p Place) IsBaseOf(g generation.Generation) bool {
	return !g.IsZero() && p.Height == g.Height && p.Commitment == g.Commitment
}

// Enter moves a stopped node, whose data and watermark fit a generation, into it. The node forgets the votes that it
// has cast and heard, which mean nothing there. marked is its watermark's height.
func Enter(cfg Config, g generation.Generation, marked uint64) error {
	// Each directory's name comes last, so the next start finishes what a crash has cut short.
	enter := func(dir string, forget func() error) error {
		if present, err := generation.Read(cfg.Disk, dir); err == nil && present == g {
			return nil
		}
		if err := forget(); err != nil {
			return fmt.Errorf("leave the last generation: %w", err)
		}
		return generation.Write(cfg.Disk, dir, g)
	}
	if err := enter(cfg.stateDir(), func() error {
		return errors.Join(bft.ForgetLastSigned(cfg.Disk, cfg.stateDir()),
			hindsight.Heed(cfg.Disk, cfg.stateDir(), watermark.Word{TimeMs: g.VouchedMs, Marked: marked}),
			hindsight.RecordLosses(cfg.Disk, cfg.stateDir(), g))
	}); err != nil {
		return err
	}
	// A lock in the journal names its generation.
	return enter(cfg.DataDir, (&oldFiles{disk: cfg.Disk, dir: cfg.consensusDir()}).removeLog)
}

// openGeneration puts the node in the later of its two directories' generations.
func (d *disk) openGeneration(cfg *Config) error {
	ofState, errState := generation.Read(cfg.Disk, cfg.stateDir())
	ofData, errData := generation.Read(cfg.Disk, cfg.DataDir)
	cfg.generation = generation.Latest(ofState, ofData)
	if err := errors.Join(errState, errData); err != nil || ofState == ofData {
		return err
	}
	// A block at the base is checked when the chain has it.
	if reach := d.store.Signed(); ofData != cfg.generation && reach > cfg.generation.Height {
		return fmt.Errorf("its block %d is of another history than generation %s: %s", reach, cfg.generation,
			leaveHistory)
	}
	return Enter(*cfg, cfg.generation, d.watermark.Mark().Height)
}

// checkGeneration comes before a block is signed or shown.
func (c *Config) checkGeneration(block *ledgerv1.Block) error {
	if err := c.generation.Check(c.Network, c.Ledger, block); err != nil {
		return fmt.Errorf("its %w: %s", err, leaveHistory)
	}
	return nil
}
