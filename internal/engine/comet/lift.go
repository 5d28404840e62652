package comet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/storage/files"
)

// A ledger under rules that this program no longer runs is lifted: its next block is under broker.OldestRules. An
// earlier release would give that block another result, so a node runs it only once every node has said that it has
// this release, and a quorum that it has not run that block. Until then it can only copy, which is all that it needs
// if the ledger has left those rules without it.
//
// A lock is no obstacle, since votes name a block's transactions and not its result. No two results are attested,
// since each node's watermark lets it sign only one. See journal/lifting.md.

const liftsProbeWait = 30 * time.Second

// liftNote names a lift. An earlier release may have agreed to lift the same block, to other rules.
func liftNote(height int64) string { return fmt.Sprintln(height, broker.OldestRules) }

// liftFile has the note of the lift that this node has agreed to. It is written before the node runs that block,
// so a result that has no such note is the earlier release's.
func (c *Config) liftFile() string { return filepath.Join(c.DataDir, "consensus", "lift") }

// agreedLift returns the height in the node's note, or zero.
func (c *Config) agreedLift() (int64, error) {
	note, err := files.Read(c.Disk, c.liftFile())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var height int64
	if _, other := fmt.Sscan(string(note), &height); other != nil || string(note) != liftNote(height) {
		return 0, err
	}
	return height, err
}

// unlessLifted passes on what the broker says of the next block, but for a lift that this node has agreed to.
func (c *chain) unlessLifted(unrunnable error) error {
	switch {
	case !errors.Is(unrunnable, broker.ErrMustLift):
		return unrunnable
	case c.lifted != c.height()+1:
		return outgrown{unrunnable}
	}
	return nil
}

var upgradeFirst = fmt.Sprintf("run every node on a release whose `ferry version` lists rules %d and %d, and use its "+
	"`ferry admin upgrade`", broker.OldestRules-1, broker.OldestRules)

func (n *node) awaitsLift() bool {
	return n.ballot != nil && errors.Is(n.ballot.unrunnable, broker.ErrMustLift)
}

// hasRunNext reports whether the node may have signed a result of the block that follows its last.
func (n *node) hasRunNext() bool { return n.disk.marked() > n.chain.height() }

// liftsTo is the rules that this node lets the ledger be lifted to, or zero while it must not. A signature that is in
// no watermark would not keep it from signing the lift too.
func (n *node) liftsTo() uint32 {
	unmarked := n.hasRunNext() && n.disk.marked() > int64(n.disk.watermark.Mark().Height)
	if n.ballot == nil || n.awaitsLift() && unmarked {
		return 0
	}
	return broker.OldestRules
}

// unlifted says why the node does not lift a ledger that needs it, or returns "".
func (n *node) unlifted() string {
	if !n.awaitsLift() {
		return ""
	}
	b := n.ballot
	var unready []string
	for i, p := range n.peers {
		report, connected := n.core.Heard(i)
		isAhead := report.Height >= b.height || report.Decided > b.height
		if !p.gone && (!connected || report.LiftsTo != broker.OldestRules || isAhead) {
			unready = append(unready, p.name)
		}
	}
	switch {
	case n.hasRunNext() || n.core.NextIsCopied() || unready == nil && !n.core.NextIsUnrun():
		return fmt.Sprintf("%v, and block %d was begun under them; unless this node can copy that block, run every "+
			"node on its earlier release again, and stop each with a signal", b.unrunnable, b.height)
	case unready != nil:
		return fmt.Sprintf("%v, and it lifts the ledger to rules %d only once every node is ready to: start %s on "+
			"this release too, or else %s", b.unrunnable, broker.OldestRules, strings.Join(unready, ", "), upgradeFirst)
	}
	return ""
}

// lift makes the next block runnable, if the ledger needs that and every node is ready.
func (n *node) lift() error {
	if !n.awaitsLift() || n.unlifted() != "" {
		return nil
	}
	if err := n.checkLiftsFence(); err != nil {
		return err
	}
	height := n.ballot.height
	if err := files.Replace(n.cfg.Disk, n.cfg.liftFile(), []byte(liftNote(height))); err != nil {
		return fmt.Errorf("record the lift: %w", err)
	}
	n.chain.lifted = height
	n.cfg.Logger.Info("lifting the ledger", "rules", broker.OldestRules, "height", height)
	n.ballot.close(hash{})
	n.stopBackfill()
	return n.resume()
}

// checkLiftsFence keeps a ledger out of rules under which it could sign nothing, since versions only rise.
func (n *node) checkLiftsFence() error {
	if !n.cfg.Fence(broker.OldestRules).IsFenced() {
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, liftsProbeWait)
	defer cancel()
	if err := n.cfg.History.Archive.Fences(ctx); err != nil {
		return fmt.Errorf("%s stays under its older rules, since rules %d fence it, and its archive has not passed "+
			"the probe: %w; start again once it would pass, or run the earlier release and move the archive",
			n.cfg.Ledger, broker.OldestRules, err)
	}
	return nil
}

// fatal is the ballot's, with the reason why a ledger's only node does not lift it.
func (n *node) fatal() error {
	err := n.ballot.fatal()
	if errors.Is(err, broker.ErrMustLift) {
		return errors.New(n.unlifted())
	}
	return err
}
