package comet_test

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// older is a ledger whose genesis names rules that are no longer run.
type older struct {
	*switchboard
	// waiting has why each node last said that it does not answer.
	waiting [4]atomic.Value
}

// stoppedOlder returns one whose nodes are stopped, and have never met.
func stoppedOlder(t *testing.T) *older {
	o, apart := new(older), true
	o.switchboard = newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		cfg.Genesis.Versions.Rules = broker.OldestRules - 1
		if apart {
			cfg.BlockSteps += node
		}
		o.waiting[node].Store("")
		cfg.Waiting = func(reason string) { o.waiting[node].Store(reason) }
	})
	o.stop(o.all()...)
	apart = false
	return o
}

func (o *older) awaitReason(part string, nodes ...int) {
	o.t.Helper()
	for _, node := range nodes {
		o.until("a node says: "+part, func() bool { return strings.Contains(o.waiting[node].Load().(string), part) })
	}
}

func TestR17NoNodeLiftsItsLedgerBesideOneOfAnEarlierRelease(t *testing.T) {
	o := stoppedOlder(t)
	o.follow(func(p *comet.Packet) [][]byte {
		if p.From == 3 {
			return [][]byte{bytes.ReplaceAll(p.Raw, []byte("lifts_to"), []byte("unknown"))}
		}
		if p.Kind() == "draft" || p.Kind() == "precommit" {
			t.Errorf("node %d sent a %s", p.From, p.Kind())
		}
		return [][]byte{p.Raw}
	})
	o.start(o.all()...)
	o.until("node 3 goes ahead", func() bool {
		return strings.Contains(o.log.String(), `lifting the ledger" node=3`)
	})
	o.awaitReason("start bank.node3 on this release", 0, 1, 2)
	o.heal()
	o.audit(0, o.save(0))
}

func TestR17NoNodeLiftsItsLedgerOverALockedBlock(t *testing.T) {
	o := stoppedOlder(t)
	locked := map[int]bool{}
	o.drop(func(p *comet.Packet) bool {
		forBlock := p.Kind() == "precommit" && !p.ForNothing()
		if forBlock {
			locked[p.From] = true
		}
		return forBlock
	})
	o.start(o.all()...)
	o.await("a node is locked", func() bool { return len(locked) > 0 })
	o.stop(o.all()...)
	// Without its record of the lift, a node takes the lock for the earlier release's.
	move := func(from, to string) {
		for _, node := range o.all() {
			dir := filepath.Join(o.data(node), "consensus")
			_ = os.Rename(filepath.Join(dir, from), filepath.Join(dir, to)) // a slow node has none yet
		}
	}
	move("lift", "aside")
	o.start(o.all()...)
	var refusing []int
	o.locked(func() { refusing = slices.Collect(maps.Keys(locked)) })
	o.awaitReason("block 1 was begun under them", refusing...)

	o.stop(o.all()...)
	move("aside", "lift")
	o.heal()
	o.start(o.all()...)
	o.audit(0, o.save(0))
}

func TestR17ALedgerThatStoppedWithALockedBlockIsLifted(t *testing.T) {
	o := stoppedOlder(t)
	locked := false
	o.drop(func(p *comet.Packet) bool {
		forBlock := p.Kind() == "precommit" && !p.ForNothing()
		locked = locked || forBlock
		return forBlock
	})
	o.start(o.all()...)
	o.await("a node is locked", func() bool { return locked })
	o.stop(o.all()...)
	for _, node := range o.all() {
		// An earlier release leaves its lock with no note of a lift.
		o.check(os.RemoveAll(filepath.Join(o.data(node), "consensus", "lift")))
	}
	o.heal()
	o.start(o.all()...)
	var wrong error
	o.until("the ledger answers, or a node refuses to lift it", func() bool {
		for _, node := range o.all() {
			if reason := o.waiting[node].Load().(string); strings.Contains(reason, "block 1 was begun under them") {
				wrong = errors.New(reason)
			}
		}
		return wrong != nil || o.answers(0)
	})
	openbug.Shows(t, "A ledger under rules 4 or older cannot upgrade offline if it stopped within a block", wrong)
}

func TestR17AnEmptyNodeJoinsALedgerThatHasLeftTheRulesOfItsGenesis(t *testing.T) {
	o := stoppedOlder(t)
	o.start(o.all()...)
	o.save(3)
	o.stop(3)
	o.wipe(3)
	o.start(3)
	o.audit(3, o.save(3))
}

func TestR17NoNodeLiftsItsLedgerOverABlockThatWasDecidedAndNotStored(t *testing.T) {
	o := stoppedOlder(t)
	signed := map[int]bool{}
	o.drop(func(p *comet.Packet) bool {
		if p.Kind() == "signature" {
			signed[p.From] = true
		}
		return p.Kind() == "signature"
	})
	o.start(o.all()...)
	o.await("every node has signed block 1", func() bool { return len(signed) == 4 })
	o.stop(o.all()...)
	for _, node := range o.all() {
		o.check(os.RemoveAll(filepath.Join(o.data(node), "ledger")))
		// This is the note of a release that lifted block 1 to older rules.
		o.check(os.WriteFile(filepath.Join(o.data(node), "consensus", "lift"), []byte("1\n"), 0o600))
	}
	o.start(o.all()...)
	// A node logs only a reason that has lasted, here through its attempts to copy the block.
	o.until("every node has logged why", func() bool {
		return strings.Count(o.log.String(), "block 1 was begun under them") >= 4
	})
}
