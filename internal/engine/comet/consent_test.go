package comet_test

import (
	"regexp"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestM1AnActivationThatADropHasOvertakenStopsNoBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	key := s.layout.AdminKey("bank")
	module, upload := moduletest.Upload("desk", moduletest.Text(t, `(module (memory 1)
		(func (export "ferry_start") (result i32) (i32.const 0))
		(func (export "ferry_run") (param i32 i32) (result i32) (i32.const 0)))`), 0)
	for _, change := range upload {
		_, err := s.dial(key, 0).Admin(s.ctx, change)
		s.check(err)
	}
	for _, node := range s.all() {
		client := s.gateway(node)
		s.until("the module is compiled", func() bool {
			answer, _ := client.Registry(s.ctx, &ledgerv1.RegistryRequest{})
			return strings.Contains(string(answer.GetBuild()), module.Hash.String())
		})
	}
	s.save(0)

	// Every node admits the activation while the drop's block waits for its precommits.
	var height int64
	held := false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && s.draftsNewCall(p) {
			height = p.Height()
		}
		holds := p.Kind() == "precommit" && p.Height() == height && !p.ForNothing()
		held = held || holds
		return holds
	})
	submit := func(change registry.ModuleChange) {
		s.submitAs(key, 0, txn.Op{Kind: txn.Admin, Body: registry.Change{Module: &change}.Encode()})
	}
	submit(registry.ModuleChange{Contract: "desk", Drop: true})
	s.await("the drop's block is held", func() bool { return held })
	submit(registry.ModuleChange{Contract: "desk", Activate: &module})
	s.heal()
	s.awaitBlocks(0, 5)
	s.save(0)
	if strings.Contains(s.log.String(), "not compiled") {
		t.Error("a node voted against a block for what it had let go of")
	}
}

func TestR17AProposerDropsAChangeThatItsSiblingsRefuse(t *testing.T) {
	edit, upgrade := withNewContract(0, 1)
	c := newCluster(t, 4, edit)
	c.settle()
	c.submitAs(c.layout.AdminKey("bank"), 0, upgrade)
	refusal := regexp.MustCompile(`not voting for a block" node=2 .* lacks contract`)
	c.until("it is voted against", func() bool { return refusal.MatchString(c.log.String()) })
	c.awaitBlocks(2, 16)
	if count := len(refusal.FindAllString(c.log.String(), -1)); count > 2 {
		t.Errorf("two nodes proposed it %d times", count)
	}
}
