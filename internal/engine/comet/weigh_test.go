package comet

import (
	"crypto/ed25519"
	"errors"
	"strings"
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

func TestANodeThatRanItsLastBlockWronglyIsNotToldToVouch(t *testing.T) {
	key := identity.NewKey()
	root := attestcomet.Root([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	own := &ledgerv1.Block{Height: 64, TimeUnixMs: 1000, Statements: [][]byte{{1}}}
	for _, c := range []struct {
		name       string
		timeMs     int64
		unattested []*unattested
		advice     string
	}{
		{"another result of a block that it has shown nobody", 1000, make([]*unattested, 1), "the same program"},
		{"another result of an attested block", 1000, nil, "ferry vouch"},
		{"an earlier block", 999, make([]*unattested, 1), "ferry vouch"},
	} {
		search, err := hindsight.Open(vfs.Default, t.TempDir(), attest.NewVerifiers(), nil)
		if err != nil {
			t.Fatal(err)
		}
		n := &node{ctx: t.Context(), began: 63, hasBegun: true, shared: shared{
			cfg: new(Config), events: make(chan func() error, 1), core: new(decide.Node),
			disk:  &disk{hindsight: search},
			chain: &chain{last: own, epoch: &bft.Epoch{Root: root}, unattested: c.unattested},
		}}
		go func() { _ = (<-n.events)() }()
		header := quorum.Header{Height: 64, TimeMs: c.timeMs, Commitment: [32]byte{2}}
		attestation := attestcomet.Attest(root, header, map[int][]byte{0: header.Sign(root, key)})
		shown := n.weigh(t.Context(), "a sibling", [][]byte{attestation})
		for _, err := range []error{shown, search.CheckRival(t.Context(), n.ownChain())} {
			if !errors.Is(err, hindsight.ErrRival) || !strings.Contains(err.Error(), c.advice) {
				t.Errorf("shown %s, it ends with %v", c.name, err)
			}
		}
	}
}
