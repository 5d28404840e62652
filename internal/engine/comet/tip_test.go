package comet

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestDataThatEndsInARotationYetToBeRunNamesThatBlockAndTheNextValidators(t *testing.T) {
	cfg, admin := bankConfig(identity.NewKey()), identity.NewKey()
	cfg.Disk, cfg.DataDir = vfs.Default, t.TempDir()
	cfg.Genesis.Admin, cfg.Genesis.Versions.Rules = registry.Key(identity.Public(admin)), broker.NewestRules
	next := attest.Root([]ed25519.PublicKey{identity.NewKey().Public().(ed25519.PublicKey)})
	rotation := (&txn.Batch{
		Session: txn.Session{Signer: identity.Public(admin)}, Sequence: 1,
		Ops: []txn.Op{{Kind: txn.Admin, Body: registry.Change{Rotate: &next}.Encode()}},
	}).Sign(txn.Target{Network: "test", Ledger: "bank"}, admin)

	must(0, os.Mkdir(filepath.Join(cfg.DataDir, "ledger"), 0o700))
	var end End
	for _, block := range []*content{contentOf(1, cfg.Genesis.Encode()), contentOf(2, rotation)} {
		r := must(openRecent(cfg.Disk, cfg.consensusDir()))
		blocks := must(store.Open(filepath.Join(cfg.DataDir, "ledger"), store.Options{}))
		must(0, r.attach(blocks))
		r.journaling = block.height > 1 // Each kind of file has one block.
		must(0, errors.Join(r.keep(block), r.decide(decisionOf(block.manifest)), r.close(), blocks.Close()))
		end = must(EndOf(*cfg))
	}
	want := Place{Height: 2, Commitment: event.CommitmentOf(runBlocks(t, cfg, [][]byte{rotation})[0].record)}
	if end.Place != want || !end.Tip.Root.Equal(next) {
		t.Errorf("it ends at %+v", end)
	}
}
