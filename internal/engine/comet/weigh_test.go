package comet

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest"
	attestcomet "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
)

// Release 0.1.0 attested another time than its blocks', which only a block from before the node began may have.
func TestABlockThatAStartingNodeHasJustCopiedIsNoRivalOfItsAttestation(t *testing.T) {
	key := identity.NewKey()
	root := attestcomet.Root([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	copied := &ledgerv1.Block{Height: 64, TimeUnixMs: 1000, Statements: [][]byte{{1}}}
	header := quorum.Header{Height: 64, TimeMs: 1001, Commitment: event.CommitmentOf(copied)}
	attestation := attestcomet.Attest(root, header, map[int][]byte{0: header.Sign(root, key)})
	for _, hasBegun := range []bool{false, true} {
		search, err := hindsight.Open(vfs.Default, t.TempDir(), attest.NewVerifiers(), nil)
		if err != nil {
			t.Fatal(err)
		}
		n := &node{ctx: t.Context(), began: 63, hasBegun: hasBegun, shared: shared{
			cfg: new(Config), events: make(chan func() error, 1), core: new(decide.Node),
			disk: &disk{hindsight: search}, chain: &chain{last: copied, epoch: &bft.Epoch{Root: root}},
		}}
		go func() { _ = (<-n.events)() }()
		err = n.weigh(t.Context(), "a sibling", [][]byte{attestation})
		if errors.Is(err, hindsight.ErrRival) != hasBegun {
			t.Errorf("with hasBegun %v, it finds %v", hasBegun, err)
		}
	}
}
