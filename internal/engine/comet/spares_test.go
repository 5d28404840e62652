package comet_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// withSpares returns a ledger whose nodes after the fourth have been rotated out.
func withSpares(t *testing.T, spares int) *switchboard {
	s := newSwitchboard(t, 4+spares, nil)
	s.settle()
	s.change(registry.Change{Rotate: new(s.network.TrustRoot(s.ledger, s.ledger.Validators[:4]))})
	for _, node := range s.all() {
		s.save(node)
	}
	return s
}

func (c *cluster) change(change registry.Change) {
	admin := c.dial(c.layout.AdminKey("bank"), 0)
	c.until("the change is final", func() bool {
		_, err := admin.Admin(c.ctx, change)
		return err == nil
	})
}

func TestThreeValidatorsOfFourGoOnWithoutTheirSpares(t *testing.T) {
	s := withSpares(t, 3)
	s.stop(3, 4, 5, 6)
	s.awaitBlocks(0, 20)
	s.stop(2)
	s.start(3)
	s.audit(3, s.save(3))
}

func TestThreeValidatorsOfFourGoOnWithoutTheirSparesAfterOneMissedARotation(t *testing.T) {
	s := withSpares(t, 3)
	s.stop(3, 4, 5, 6)
	set := slices.Clone(s.ledger.Validators[:4])
	for node := range 3 {
		var err error
		set[node], err = s.layout.Successor(s.ledger, set[node])
		s.check(err)
	}
	s.change(registry.Change{Rotate: new(s.network.TrustRoot(s.ledger, set))})
	s.awaitBlocks(0, 20)
	s.stop(2)
	s.start(3)
	s.audit(3, s.save(3))
}

// boastTogether has validator 3 and the spare say that the ledger is far ahead, and the spare that it is a validator.
func (s *switchboard) boastTogether() {
	lies := map[[2]int]bool{}
	s.drop(func(p *comet.Packet) bool {
		if p.From >= 3 && p.To < 3 && p.Kind() == "report" {
			p.Boast()
			if lies[[2]int{p.From, p.To}] = true; p.From == 4 {
				p.ClaimKey(s.ledger.Validators[(p.To+1)%3])
			}
		}
		return false
	})
	s.await("each has been lied to by both", func() bool { return len(lies) == 6 })
}

func TestALyingSpareAndALyingValidatorStopNobody(t *testing.T) {
	s := withSpares(t, 1)
	s.boastTogether()
	s.awaitBlocks(0, 5)
	for node := range 3 {
		s.save(node)
	}
}

// Node 3 asks, with each of its reports, a hundred times for an old block.
func TestAskingForAnOldBlockCostsNoRead(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	s.awaitBlocks(0, 20)
	asked, answered := 0, 0
	s.follow(func(p *comet.Packet) [][]byte {
		if p.From == 3 && p.To == 0 && p.Kind() == "report" {
			asked++
			return append(slices.Repeat([][]byte{comet.AskFor(2)}, 100), p.Raw)
		}
		if p.From == 0 && p.Kind() == "attestation" && p.Height() == 2 {
			answered++
		}
		return [][]byte{p.Raw}
	})
	s.await("it has asked again and again", func() bool { return asked >= 5 })
	s.save(0)
	s.locked(func() {
		if answered > 0 {
			t.Errorf("node 0 read block 2 for %d requests", answered)
		}
	})
}

func TestANodeCopiesTheBlocksOfAContractVersionThatItsProgramHasDropped(t *testing.T) {
	second := contract.Contract{Version: 2, Previous: new(contract.Contract)}
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) {
		cfg.EmptyBlocks, cfg.Genesis.Services[0].Contract = false, "note"
		cfg.Contracts = map[string]contract.Contract{"note": second}
	})
	c.settle()
	c.stop(3)
	putBack := c.backUp(3)
	c.start(3)
	height := c.save(3) + 4
	c.submitAs(c.layout.AdminKey("bank"), 0, txn.Op{Kind: txn.Admin, Body: registry.Change{Upgrade: &registry.Upgrade{
		Height: height, Versions: registry.Versions{Contracts: map[string]uint32{"note": 2}},
	}}.Encode()})
	for c.save(0) <= height {
		continue
	}
	second.Previous = nil
	for _, lose := range []func(){putBack, func() { c.check(os.RemoveAll(c.data(3))) }} {
		c.stop(3)
		lose()
		c.start(3)
		c.audit(3, c.save(3))
	}

	second.Version = 3
	c.stop(3)
	err := c.tryStart(3)
	if err == nil {
		c.until("the node that lacks the version in force stops", c.ended[3].Load)
		err = c.tryStop(3)
	}
	if err == nil || !strings.Contains(err.Error(), "contract note 2") {
		t.Errorf("it ended with: %v", err)
	}
}

// The spare that runs has the state and no history, so the node must go by the number of validators that it has learnt.
func TestAnEmptyValidatorCopiesTheHistoryFromThreeOfTenNodes(t *testing.T) {
	s := withSpares(t, 6)
	s.stop(5, 6, 7, 8, 9)
	s.awaitBlocks(0, 20)
	for node := range 5 {
		s.stop(node)
		if node == 4 {
			s.forgetAll(node)
		} else {
			s.forgetWrites(node)
		}
		s.start(node)
		s.save(node)
	}
	s.stop(3)
	s.check(os.RemoveAll(s.data(3)))
	s.start(3)
	s.audit(3, s.save(3))
}

// Node 3 dies after a precommit that reaches nobody. The ledger needs the spare that gets its key.
func TestASpareThatIsGivenAKeySignsNothingWhereThatKeyMayHave(t *testing.T) {
	s := withSpares(t, 1)
	public := s.ledger.Validators[3]
	seat, signedBy := fmt.Sprintf("%x", bft.AddressOf(public[:])), map[int][]string{}
	var held int64
	s.drop(func(p *comet.Packet) bool {
		if held == 0 && p.Kind() == "draft" {
			held = p.Height() + 8
		}
		place, _ := p.Claim()
		if p.Kind() != "precommit" || p.Height() != held {
			return false
		}
		if strings.HasSuffix(place, seat) {
			signedBy[p.From] = append(signedBy[p.From], place)
		}
		return true
	})
	s.await("node 3 has precommitted", func() bool { return len(signedBy[3]) > 0 })
	s.stop(3)
	key := s.key(filepath.Join(s.layout.SigningKeys(s.ledger, 3), public.String()+".key"))
	s.check(identity.WriteKey(filepath.Join(s.layout.SigningKeys(s.ledger, 4), "moved.key"), key))
	s.await("the spare has precommitted", func() bool { return len(signedBy[4]) > 0 })
	if s.heal(); signedBy[4][0] == signedBy[3][0] {
		t.Fatalf("both signed the %s", signedBy[3][0])
	}
	s.audit(4, s.save(4))
}
