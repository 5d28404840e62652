package comet

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestDataThatEndsInARotationYetToBeRunKnowsTheNextValidators(t *testing.T) {
	dir, admin, next := t.TempDir(), identity.NewKey(), identity.NewKey()
	first := quorum.Root([]ed25519.PublicKey{admin.Public().(ed25519.PublicKey)})
	second := quorum.Root([]ed25519.PublicKey{next.Public().(ed25519.PublicKey)})
	check := func(errs ...error) {
		t.Helper()
		for _, err := range errs {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	blocks := must(store.Open(filepath.Join(dir, "ledger"), store.Options{}))
	draft := blocks.Begin()
	check(broker.New(broker.Config{Network: "test", Ledger: "bank", Verifier: attest.NewVerifiers()}).
		Genesis(draft, registry.Genesis{Admin: registry.Key(identity.Public(admin)), Root: first}))
	draft.Seal()
	check(blocks.Commit(&ledgerv1.Block{Height: 1}), blocks.Close())

	rotation := contentOf(2, (&txn.Batch{
		Session: txn.Session{Signer: identity.Public(admin)}, Sequence: 1,
		Ops: []txn.Op{{Kind: txn.Admin, Body: registry.Change{Rotate: &second}.Encode()}},
	}).Sign(txn.Target{Network: "test", Ledger: "bank"}, admin))
	r := must(openRecent(vfs.Default, filepath.Join(dir, "consensus")))
	check(r.keep(rotation), r.decide(decisionOf(rotation.manifest)), r.close())

	tip := must(TipOf(dir, "test", "bank", 0))
	later := must(quorum.Attest(second, []ed25519.PrivateKey{next}, quorum.Header{Height: 3}))
	if tip.Height != 2 || tip.Check(attest.NewVerifiers(), "a peer", later) == nil {
		t.Errorf("block 3 proves nothing to %+v", tip)
	}
}
