package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/storage/files"
)

// A ledger under rules that this program no longer runs is lifted: its next block is under broker.OldestRules. An
// earlier release would give that block another result, so a node runs it only once every node has said that it has
// this release, and holds nothing that the earlier one left unfinished. Until then it can only copy, which is all that
// it needs if the ledger has left those rules without it. See journal/lifting.md.

// liftNote names a lift. An earlier release may have agreed to lift the same block, to other rules.
func liftNote(height int64) string { return fmt.Sprintln(height, broker.OldestRules) }

// liftFile has the note of the lift that this node has agreed to. It is written before the node votes there,
// so a lock or a decision that has no such note is the earlier release's.
func (c *Config) liftFile() string { return filepath.Join(c.DataDir, "consensus", "lift") }

// unlessLifted passes on what the broker says of the next block, but for a lift that this node has agreed to.
func (c *chain) unlessLifted(unrunnable error) error {
	if !errors.Is(unrunnable, broker.ErrMustLift) {
		return unrunnable
	}
	agreed, err := files.Read(c.cfg.Disk, c.cfg.liftFile())
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(agreed) != liftNote(c.height()+1) {
		return outgrown{unrunnable}
	}
	return err
}

var upgradeFirst = fmt.Sprintf("run every node on a release whose `ferry version` lists rules %d and %d, and use its "+
	"`ferry admin upgrade`", broker.OldestRules-1, broker.OldestRules)

func (n *node) awaitsLift() bool {
	return n.ballot != nil && errors.Is(n.ballot.unrunnable, broker.ErrMustLift)
}

// liftsTo is the rules that this node would lift the ledger to, or zero while it must not.
func (n *node) liftsTo() uint32 {
	unfinished := n.awaitsLift() && (n.resumedLocked || n.ballot.decision != nil || n.disk.marked() > n.chain.height())
	if n.ballot == nil || unfinished {
		return 0
	}
	return broker.OldestRules
}

// unlifted says why the node does not lift a ledger that needs it, or returns "".
func (n *node) unlifted() string {
	if !n.awaitsLift() {
		return ""
	}
	if n.liftsTo() == 0 {
		return fmt.Sprintf("%v, and block %d was begun under them; unless this node can copy that block, %s",
			n.ballot.unrunnable, n.ballot.height, upgradeFirst)
	}
	var unready []string
	for i, p := range n.peers {
		report, connected := n.core.Heard(i)
		if !p.gone && (!connected || report.LiftsTo != broker.OldestRules || report.Decided > n.chain.height()) {
			unready = append(unready, p.name)
		}
	}
	if unready == nil {
		return ""
	}
	return fmt.Sprintf("%v, and it lifts the ledger to rules %d only once every node is ready to: start %s on this "+
		"release too, or else %s", n.ballot.unrunnable, broker.OldestRules, strings.Join(unready, ", "), upgradeFirst)
}

// lift makes the next block runnable, if the ledger needs that and every node is ready.
func (n *node) lift() error {
	if !n.awaitsLift() || n.unlifted() != "" {
		return nil
	}
	height := n.ballot.height
	if err := files.Replace(n.cfg.Disk, n.cfg.liftFile(), []byte(liftNote(height))); err != nil {
		return fmt.Errorf("record the lift: %w", err)
	}
	n.cfg.Logger.Info("lifting the ledger", "rules", broker.OldestRules, "height", height)
	n.ballot.close(hash{})
	n.stopBackfill()
	return n.resume()
}

// fatal is the ballot's, with the reason why a ledger's only node does not lift it.
func (n *node) fatal() error {
	err := n.ballot.fatal()
	if errors.Is(err, broker.ErrMustLift) {
		return errors.New(n.unlifted())
	}
	return err
}
