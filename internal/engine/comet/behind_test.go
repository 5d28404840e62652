package comet_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
)

// awaitReason returns once a node refuses with these words. It must give no answer meanwhile.
func (c *cluster) awaitReason(node int, words string) {
	c.t.Helper()
	client := c.gateway(node)
	c.until(fmt.Sprintf("node %d says %q", node, words), func() bool {
		info, err := client.Info(c.ctx, &ledgerv1.InfoRequest{})
		if err == nil {
			c.t.Fatalf("node %d answered from block %d", node, info.GetHeight())
		}
		return strings.Contains(err.Error(), words) && strings.Contains(c.log.String(), words)
	})
}

func showing(attestation []byte) []hindsight.Source {
	return []hindsight.Source{{Name: "the archive", Ask: func(context.Context, hindsight.Tip) ([][]byte, error) {
		return [][]byte{attestation}, nil
	}}}
}

// goBack leaves nodes 0, 1 and 3 stopped at an old block, with watermarks to match. Node 2 has saved a call since.
func (s *switchboard) goBack() (saved *ledgerv1.Block) {
	s.settle()
	s.stop(s.all()...)
	reverts := []func(){s.snapshot(0), s.snapshot(1)}
	s.start(0, 1, 2)
	s.awaitBlocks(2, 20)
	height := s.save(2)
	saved = s.blocks(2, height, height)[0]
	s.stop(0, 1)
	for _, revert := range reverts {
		revert()
	}
	return saved
}

// Promise 1: the three make a quorum, and one of them can hear the fourth.
func TestTwoOldDisksDoNotOutvoteTheNodeThatHasLaterBlocks(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	saved := s.goBack()
	s.drop(func(p *comet.Packet) bool { return between(p, 2, 1) || between(p, 2, 3) })
	s.start(0, 1, 3)
	for _, node := range []int{0, 1, 3} {
		if height := s.firstAnswer(node); height+1 < saved.GetHeight() {
			t.Fatalf("node %d answered from block %d, and block %d saved a call", node, height, saved.GetHeight())
		}
	}
	s.heal()
	s.audit(0, s.save(0))
}

// Nodes 1 and 3 have run a block whose attestation only nodes far ahead still have, and only in their histories.
func TestTwoNodesWithAnUnattestedBlockDoNotWaitForEachOther(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	s.stop(0)
	reverts := []func(){s.snapshot(0)}
	var last int64
	signed := map[int]bool{}
	s.drop(func(p *comet.Packet) bool {
		if kind := p.Kind(); kind != "signature" && kind != "attestation" {
			return false
		}
		if last = cmp.Or(last, p.Height()+2); p.Height() == last {
			signed[p.From] = true
		}
		return p.Height() >= last
	})
	s.await("each has run the last block", func() bool { return signed[1] && signed[2] && signed[3] })
	s.stop(1, 3)
	reverts = append(reverts, s.snapshot(1))
	s.heal()
	s.start(0, 1)
	s.awaitBlocks(2, 20)
	saved := s.save(2)
	s.stop(0, 1)
	for _, revert := range reverts {
		revert()
	}
	// Node 0 hears only node 2 until it has copied its way past that block, so it never signs it.
	copied := false
	s.drop(func(p *comet.Packet) bool {
		copied = copied || p.From == 0 && p.Kind() == "report" && uint64(p.Height()) >= saved
		return between(p, 2, 1) || between(p, 2, 3) || !copied && (between(p, 0, 1) || between(p, 0, 3))
	})
	s.start(0, 1, 3)
	for _, node := range []int{0, 1, 3} {
		if height := s.firstAnswer(node); height+1 < saved {
			t.Fatalf("node %d answered from block %d, and block %d saved a call", node, height, saved)
		}
	}
}

// Only node 0 can reach the source. Node 3 starts last, since with node 1 it could vouch for node 0 before that asks.
func TestALaterBlockFromOutsideStopsEveryNodeUntilItHasThatBlock(t *testing.T) {
	var sources []hindsight.Source
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		if node == 0 {
			cfg.Sources = proceedingWith(sources)
		}
	})
	saved := s.goBack()
	s.stop(2)
	sources = showing(saved.GetAttestation())
	signed, err := os.ReadFile(s.lastSigned(1))
	s.check(err)
	s.start(0, 1)
	s.awaitReason(0, fmt.Sprint("the archive holds an attestation of block ", saved.GetHeight()))
	s.start(3)
	for _, node := range []int{1, 3} {
		s.awaitReason(node, fmt.Sprint(" holds an attestation of block ", saved.GetHeight()))
	}
	if now, _ := os.ReadFile(s.lastSigned(1)); string(now) != string(signed) {
		t.Error("node 1 signed")
	}
	s.start(2)
	s.audit(1, s.save(1))
}

func TestNodesWhoseDataIsGoneSaySo(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.awaitBlocks(0, 4)
	c.stop(c.all()...)
	for _, node := range c.all() {
		c.check(os.RemoveAll(c.data(node)))
		// A node that was slow to start has kept proof of a block, which would be given as the reason instead.
		c.check(os.RemoveAll(filepath.Join(filepath.Dir(c.watermark(node)), hindsight.File)))
	}
	c.start(c.all()...)
	c.awaitReason(0, "its watermark shows that it signed block")
}

func TestANodeThatLacksAQuorumNamesTheNodesToStart(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(0)
	c.stop(c.all()...)
	c.start(0, 1)
	c.awaitReason(0, "start or reconnect bank.node2, bank.node3")
}

// The liar has all the keys of genesis, and shows a far block to a node that has lost its data.
func TestRetiredKeysStopNoNode(t *testing.T) {
	var sources []hindsight.Source
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.Sources = proceedingWith(sources) })
	var retired []ed25519.PrivateKey
	for _, node := range c.all() {
		paths, err := filepath.Glob(filepath.Join(c.layout.SigningKeys(c.ledger, node), "*.key"))
		c.check(err)
		retired = append(retired, c.key(paths[0]))
	}
	forged, err := quorum.Attest(c.network.Genesis(c.ledger).Root, retired,
		quorum.Header{Height: 1 << 40, TimeMs: time.Now().Add(time.Hour).UnixMilli()})
	c.check(err)
	c.rotateAll()
	c.stop(0, 1)
	c.wipe(0)
	sources = showing(append([]byte{0}, forged...))
	c.start(0, 1)
	c.save(0)
	c.stop(2)
	c.audit(1, c.save(1))
}

func (c *cluster) rotateAll() {
	c.settle()
	var set []identity.PublicKey
	for _, key := range c.ledger.Validators {
		next, err := c.layout.Successor(c.ledger, key)
		c.check(err)
		set = append(set, next)
	}
	admin := c.dial(c.layout.AdminKey("bank"), c.all()...)
	c.until("the rotation is final", func() bool {
		_, err := admin.Admin(c.ctx, registry.Change{Rotate: new(c.network.TrustRoot(c.ledger, set))})
		return err == nil
	})
}

// The source is out of reach until the nodes answer from their old block. No call comes, so they make few more.
func TestALaterBlockStopsNodesThatAreAnsweringAlready(t *testing.T) {
	var sources []hindsight.Source
	idle := false
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) {
		cfg.Sources, cfg.EmptyBlocks = proceedingWith(sources), !idle
	})
	saved := s.goBack()
	s.stop(2)
	s.twins = true // nothing tells them not to sign those heights again
	var reachable atomic.Bool
	sources, idle = []hindsight.Source{{Name: "a peer", Ask: func(context.Context, hindsight.Tip) ([][]byte, error) {
		if !reachable.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		return [][]byte{saved.GetAttestation()}, nil
	}}}, true
	s.start(0, 1, 3)
	s.firstAnswer(0)
	reachable.Store(true)
	s.until("node 0 stops answering", func() bool { return !s.answers(0) })
	s.awaitReason(0, fmt.Sprint("holds an attestation of block ", saved.GetHeight()))
}

func TestNodesThatWereShownALaterBlockStillWaitAfterARestart(t *testing.T) {
	var sources []hindsight.Source
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { cfg.Sources = proceedingWith(sources) })
	saved := s.goBack()
	s.stop(2)
	for _, sources = range [][]hindsight.Source{showing(saved.GetAttestation()), nil} {
		s.start(0, 1, 3)
		for _, node := range []int{0, 1, 3} {
			s.awaitReason(node, fmt.Sprint(" holds an attestation of block ", saved.GetHeight()))
		}
		s.stop(0, 1, 3)
	}
}

// proceedingWith adds the word that a ledger needs if none of its sources is a member.
func proceedingWith(sources []hindsight.Source) hindsight.Sources {
	return hindsight.Fixed(append(slices.Clip(sources), hindsight.Proceeding())...)
}
