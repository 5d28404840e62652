package comet_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/route"
)

func TestR19AKeyWhoseSecretIsWithheldGetsNoBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	forger, withheld := comet.NewForger(s.config(3)), envelope.NewKey(envelope.NewSecret()).Public
	turns := map[int64]bool{}
	s.drop(func(p *comet.Packet) bool {
		if p.From == 3 && p.Kind() == "proposal" && forger.NameKey(p, withheld) {
			turns[p.Height()] = true
		}
		return false
	})
	s.await("it has had two turns", func() bool { return len(turns) >= 2 })
	stated := 0
	for _, block := range s.blocks(0, 1, s.save(0)) {
		for _, statement := range block.GetStatements() {
			if !route.KeyTopic.Matches(statement) {
				continue
			}
			if stated++; bytes.Contains(statement, withheld[:]) {
				t.Errorf("block %d adopted the key", block.GetHeight())
			}
		}
	}
	if stated == 0 {
		t.Error("the ledger has no key at all")
	}
}

func TestR19NodesThatGetNoSecretFromEachOtherStillMakeBlocks(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.Keyring.Key = identity.NewKey() })
	c.audit(0, c.save(0))
}
