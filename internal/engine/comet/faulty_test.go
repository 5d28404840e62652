package comet_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Node 4 is a spare that is given node 3's key, and cannot hear what that node signs.
func TestTwoNodesWithOneKeyAreCaughtAndStopNothing(t *testing.T) {
	metrics := prometheus.NewRegistry()
	s := newSwitchboard(t, 5, func(node int, cfg *comet.Config) {
		if node == 0 {
			cfg.Metrics = metrics
		}
	})
	s.settle()
	_, err := s.dial(s.layout.AdminKey("bank"), 0).Admin(s.ctx,
		registry.Change{Rotate: new(s.network.TrustRoot(s.ledger, s.ledger.Validators[:4]))})
	s.check(err)
	s.twins = true
	s.drop(func(p *comet.Packet) bool { return between(p, 3, 4) })
	keys, err := filepath.Glob(filepath.Join(s.layout.SigningKeys(s.ledger, 3), "*.key"))
	s.check(err)
	s.check(identity.WriteKey(filepath.Join(s.layout.SigningKeys(s.ledger, 4), "copy.key"), s.key(keys[0])))
	s.until("the conflict is counted", func() bool {
		families, err := metrics.Gather()
		s.check(err)
		for _, family := range families {
			if family.GetName() == "ferry_comet_double_signatures_total" {
				return family.GetMetric()[0].GetCounter().GetValue() > 0
			}
		}
		return false
	})
	s.until("the key is named", func() bool {
		return strings.Contains(s.log.String(), "validator="+s.ledger.Validators[3].String())
	})
	s.awaitBlocks(0, 8)
	for _, node := range s.all() {
		s.audit(node, s.save(node))
	}
}

func TestAProposerThatShowsEachNodeAnotherBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	forger, varied := comet.NewForger(s.config(3)), 0
	s.follow(func(p *comet.Packet) [][]byte {
		if p.From == 3 && p.Kind() == "proposal" && forger.Vary(p, time.Duration(p.To)*time.Millisecond) {
			varied++
		}
		return [][]byte{p.Raw}
	})
	s.await("it has had two turns", func() bool { return varied > 3 })
	for _, node := range s.all() {
		s.audit(node, s.save(node))
	}
}

// R3: all three others are shown the same block, so only its stamp can make them refuse it.
func TestAProposerWithAFalseStampGetsNoBlock(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(by.String(), func(t *testing.T) {
			began := time.Now()
			s := newSwitchboard(t, 4, nil)
			s.settle()
			forger, varied := comet.NewForger(s.config(3)), 0
			s.drop(func(p *comet.Packet) bool {
				if p.From == 3 && p.Kind() == "proposal" && forger.Vary(p, by) {
					varied++
				}
				return false
			})
			s.await("it has had two turns", func() bool { return varied > 3 })
			for _, block := range s.blocks(0, 1, s.save(0)) {
				if cut := time.UnixMicro(block.GetCutUnixUs()); cut.Before(began) || cut.After(time.Now()) {
					t.Errorf("block %d was cut at %v", block.GetHeight(), cut)
				}
			}
		})
	}
}

func TestAProposerThatWithholdsTransactions(t *testing.T) {
	t.Parallel()
	for name, given := range map[string][]int{"from all": nil, "from all but one": {0}} {
		t.Run(name, func(t *testing.T) {
			s := newSwitchboard(t, 4, nil)
			s.settle()
			var proposed int64
			s.drop(func(p *comet.Packet) bool {
				if p.From == 3 && s.draftsNewCall(p) {
					proposed = p.Height()
				}
				// Node 0 is given it only on request, so it is in no other mempool.
				return p.From == 3 && p.Lane == 1 && p.Kind() != "ping" &&
					(p.Kind() != "body" || !slices.Contains(given, p.To))
			})
			call := s.nextCall()
			s.submitAs(s.gatewayKey(), 3, call)
			s.await("it proposes the call", func() bool { return proposed > 0 })
			s.resend(1, call)
			s.audit(2, s.save(2))
		})
	}
}

// Each of node 3's messages comes after copies that are cut short, changed, or of another kind.
func TestMalformedMessagesFromAPeerStopNoNode(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	random := rand.New(rand.NewPCG(1, 2))
	s.follow(func(p *comet.Packet) (arriving [][]byte) {
		for i := 0; i < 24 && p.From == 3 && len(p.Raw) > 0; i++ {
			spoilt := slices.Clone(p.Raw)
			switch at := random.IntN(len(spoilt)); i % 4 {
			case 0:
				spoilt = spoilt[:at]
			case 1:
				spoilt[0] = byte(random.IntN(10))
			case 2:
				spoilt[at] = byte(random.Uint32())
			default:
				spoilt = slices.Insert(spoilt, at, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f)
			}
			arriving = append(arriving, spoilt)
		}
		return append(arriving, p.Raw)
	})
	for range 3 {
		for _, node := range s.all() {
			s.resend(node, s.nextCall())
		}
	}
	s.audit(0, s.save(0))
}

// Node 3 votes for nothing, and says that it is far ahead. The other three start again, one with no data.
func TestOnePeerThatClaimsToBeFarAheadStopsNoStart(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	s.awaitBlocks(0, 20)
	s.drop(func(p *comet.Packet) bool {
		if p.From == 3 && p.Kind() == "report" {
			p.Boast()
			return false
		}
		return p.From == 3 && p.Kind() != "ping"
	})
	s.save(0)
	s.stop(0, 1, 2)
	s.start(0, 1, 2)
	s.save(0)
	s.stop(2)
	s.awaitStuckVote(0)
	s.check(os.RemoveAll(s.data(2)))
	s.start(2)
	s.audit(2, s.save(2))
}

// withNewContract gives some nodes a contract that the others lack, and returns the change that puts it in force later.
func withNewContract(nodes ...int) (func(int, *comet.Config), txn.Op) {
	edit := func(node int, cfg *comet.Config) {
		if slices.Contains(nodes, node) {
			cfg.Contracts = map[string]contract.Contract{"fresh": {}}
		}
	}
	upgrade := &registry.Upgrade{Height: 1 << 20, Versions: registry.Versions{Contracts: map[string]uint32{"fresh": 1}}}
	return edit, txn.Op{Kind: txn.Admin, Body: registry.Change{Upgrade: upgrade}.Encode()}
}

// R17: an upgrade needs a quorum that has it, and its failure stops no call.
func TestNodesVoteAgainstAnUpgradeThatTheyLack(t *testing.T) {
	edit, upgrade := withNewContract(0, 1)
	c := newCluster(t, 4, edit)
	c.settle()
	c.submitAs(c.layout.AdminKey("bank"), 0, upgrade)
	c.until("it is voted against", func() bool { return strings.Contains(c.log.String(), "not voting for a block") })
	c.awaitBlocks(2, 5)
	c.save(2)
	if c.upgradeIsPlanned(2) {
		t.Error("two of four nodes planned an upgrade")
	}
}

// R17: nodes 0, 1 and 3 have prevoted for it, and node 3 dies. The first two are locked, so only that block can be
// decided.
func TestANodeThatLacksAnUpgradeFollowsAQuorumThatBackedIt(t *testing.T) {
	edit, upgrade := withNewContract(0, 1, 3)
	s := newSwitchboard(t, 4, edit)
	s.settle()
	var height int64
	locked := map[int]bool{}
	s.drop(func(p *comet.Packet) bool {
		if s.draftsNewCall(p) {
			height = p.Height()
		}
		if p.Kind() != "precommit" || p.Height() != height || p.ForNothing() {
			return false
		}
		locked[p.From] = true
		return true
	})
	s.submitAs(s.layout.AdminKey("bank"), 0, upgrade)
	s.await("they are locked", func() bool { return locked[0] && locked[1] })
	s.stop(3)
	s.drop(func(p *comet.Packet) bool { return p.From == 3 })
	s.save(2)
	if !s.upgradeIsPlanned(2) {
		t.Error("the locked block was not decided")
	}
}

// The odd node is mended as its error says. It has signed that block wrongly, and must get past it without signing it
// again.
func TestANodeThatExecutedDifferentlyComesBack(t *testing.T) {
	var mended atomic.Bool
	s := newSwitchboard(t, 4, func(node int, cfg *comet.Config) {
		odd := node == 3 && !mended.Load()
		cfg.EmptyBlocks, cfg.Genesis.Services[0].Contract = false, "note"
		cfg.Contracts = map[string]contract.Contract{"note": {Send: func(ctx contract.Context, _ contract.Call) error {
			if odd {
				ctx.Set("odd", []byte{1})
			}
			return nil
		}}}
	})
	s.firstAnswer(3)
	s.saveUntilOutvoted(3)
	if err := s.tryStop(3); err == nil {
		t.Fatal("the odd node ended without an error")
	}
	mended.Store(true)
	s.check(os.RemoveAll(s.data(3)))
	s.start(3)
	s.until("it answers or stops", func() bool { return s.ended[3].Load() || s.answers(3) })
	if s.ended[3].Load() {
		t.Fatal(s.tryStop(3))
	}
	s.stop(0)
	s.audit(3, s.save(3))
}

func (c *cluster) upgradeIsPlanned(node int) bool {
	response, err := c.gateway(node).Registry(c.ctx, &ledgerv1.RegistryRequest{})
	c.check(err)
	settings, err := registry.Decode(response.GetRegistry())
	c.check(err)
	return settings.Upgrade != nil
}
