package comet_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// snapshot copies a stopped node's data and keys, and returns the function that puts both back.
func (c *cluster) snapshot(node int) (revert func()) {
	restore, keys := c.backUp(node), filepath.Dir(c.watermark(node))
	backup := filepath.Join(c.t.TempDir(), "keys")
	c.check(os.CopyFS(backup, os.DirFS(keys)))
	return func() {
		restore()
		for _, name := range []string{"watermark", "last-signed", "last-passed"} {
			c.check(os.Rename(filepath.Join(backup, name), filepath.Join(keys, name)))
		}
	}
}

// voteInPrivate returns once node 0 has prevoted for a block that only it and node 2 have seen.
func (s *switchboard) voteInPrivate() {
	var height int64
	voted := false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" && p.From == 2 {
			height = p.Height()
		}
		if height == 0 || p.Lane != 0 || p.Kind() == "ping" || p.Height() != height {
			return false
		}
		voted = voted || p.From == 0 && p.Kind() == "prevote" && !p.ForNothing()
		return !between(p, 0, 2)
	})
	s.await("node 0 votes", func() bool { return voted })
}

// Node 2, which alone holds the vote, stays away. The switchboard fails the test on a second vote in that place.
func TestAValidatorThatForgotItsVoteGoesOnInAFreshRound(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			s := newSwitchboard(t, 4, nil)
			s.settle()
			s.stop(0)
			revert := s.snapshot(0)
			s.start(0)
			s.awaitBlocks(0, 4)
			s.voteInPrivate()
			s.stop(s.all()...)
			if revert(); disk == "empty" {
				s.wipe(0)
			}
			s.heal()
			s.start(0, 1, 3)
			s.save(0)
			s.start(2)
			s.audit(2, s.save(2))
		})
	}
}

// Node 0 has decided a block, and is away. Node 1 has lost its lock on that block, so node 2 alone has one.
func TestSkippedRoundsKeepTheLockOnADecidedBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	s.decideAlone(0, 3)
	s.stop(s.all()...)
	s.wipe(1)
	s.heal()
	s.start(1, 2, 3)
	s.save(1)
	s.start(0)
	s.audit(0, s.save(0)) // it would have stopped on another block
}

// Node 0 crashes with a lock, before it has stored the block below. The others vote for so stale a block only once they
// have the prevotes behind that lock, and their authors may have forgotten them.
func TestALockComesBackWithItsPrevotesThoughTheBlockBelowWasNotStored(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	var below int64
	s.drop(func(p *comet.Packet) bool {
		if below == 0 && p.Kind() == "draft" && p.From == 0 {
			below = p.Height()
		}
		return p.Kind() == "precommit" && !p.ForNothing() && p.Height() == below
	})
	s.await("node 0 proposes", func() bool { return below > 0 })
	s.stop(0, 3) // With node 3 away, node 0 is needed as soon as it is back.
	store, earlier := filepath.Join(s.data(0), "ledger"), filepath.Join(t.TempDir(), "ledger")
	s.check(os.CopyFS(earlier, os.DirFS(store)))

	backs := func(p *comet.Packet, kind string) bool {
		return p.Kind() == kind && p.Height() == below+1 && !p.ForNothing()
	}
	locked := false
	s.drop(func(p *comet.Packet) bool {
		locked = locked || p.From == 0 && backs(p, "precommit")
		return backs(p, "precommit")
	})
	s.start(0)
	s.await("node 0 is locked", func() bool { return locked })
	s.stop(s.all()...)
	for _, path := range s.journal(0) {
		s.check(os.Rename(path, filepath.Join(earlier, filepath.Base(path))))
	}
	s.check(os.RemoveAll(store))
	s.check(os.Rename(earlier, store))

	shown := map[string]bool{}
	s.drop(func(p *comet.Packet) bool {
		if p.From == 0 && backs(p, "prevote") {
			place, _ := p.Claim()
			shown[place] = true
		}
		return p.From != 0 && backs(p, "prevote")
	})
	s.start(0, 1)
	s.await("node 0 shows a quorum's prevotes", func() bool { return len(shown) >= 3 })
	s.heal()
	s.start(2, 3)
	s.audit(0, s.save(0))
}

func (c *cluster) journal(node int) []string {
	paths, err := filepath.Glob(filepath.Join(c.data(node), "ledger", "journal-*"))
	c.check(err)
	return paths
}

// decideAlone returns once one node has signed a block that no other has seen decided. The silent node takes no part.
func (s *switchboard) decideAlone(decider, silent int) {
	var height int64
	signed := false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" {
			height = p.Height()
		}
		if height == 0 || p.Lane != 0 || p.Kind() == "ping" || p.Height() != height {
			return p.From == silent
		}
		signed = signed || p.From == decider && p.Kind() == "signature"
		final := p.Kind() == "precommit" && !p.ForNothing() || p.Kind() == "decision" || p.Kind() == "signature"
		return p.From == silent || final && p.To != decider
	})
	s.await("the block is signed", func() bool { return signed })
}

func TestThreeRestartAndTheOneThatDecidedHasLostItsData(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	s.stop(3)
	s.decideAlone(0, 3)
	s.stop(0, 1, 2)
	s.check(os.RemoveAll(s.data(0)))
	s.heal()
	s.start(0, 1, 2)
	s.audit(0, s.save(0))
}

// Nodes 0 and 2 lose the vote, to a power cut or to old disks, so everyone reports and nobody shows it.
func TestAVoteThatEveryoneHasForgottenLeadsToNoOther(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	synced, err := os.ReadFile(s.lastSigned(0))
	s.check(err)
	s.voteInPrivate()
	s.stop(s.all()...)
	s.check(os.WriteFile(s.lastSigned(0), synced, 0o600))
	for _, node := range []int{0, 2} {
		comet.LoseLog(s.data(node))
	}
	s.heal()
	s.start(s.all()...)
	s.audit(0, s.save(0))
}

func TestAValidatorThatPassesEveryRoundStopsNoBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	var highest int32
	s.drop(func(p *comet.Packet) bool {
		switch kind := p.Kind(); {
		case p.From == 3 && kind == "report":
			p.Hurry()
		case p.From == 3:
			return kind != "ping"
		case kind == "prevote":
			highest = max(highest, p.Round())
		}
		return false
	})
	s.awaitBlocks(0, 12)
	s.audit(0, s.save(0))
	s.locked(func() {
		if highest > 64 {
			t.Errorf("it led the others to round %d", highest)
		}
	})
}
