package archive

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
)

func TestP7ANodeThatHasLeftReadsNothingLater(t *testing.T) {
	stays, leaves, joins := identity.NewKey(), identity.NewKey(), identity.NewKey()
	dir := t.TempDir()
	openAs := func(secret string, self, other ed25519.PrivateKey) *Archive {
		nodes := []identity.PublicKey{identity.Public(self), identity.Public(other)}
		return open(t, Config{Dir: dir, Secret: secret, Key: self, Nodes: nodes})
	}
	blocks := write(t, openAs(secret, stays, joins))
	newcomer, departed := openAs("", joins, stays), openAs(secret, leaves, stays)
	for reader, want := range map[*Archive]error{newcomer: nil, departed: ErrDamaged} {
		got, err := (*ledgerv1.Block)(nil), ErrMissing
		for found, errCopy := range reader.Copies(t.Context(), 1, false) {
			if err = errCopy; err == nil {
				for got, err = range found.Blocks(t.Context(), 66) {
					break
				}
			}
		}
		if !errors.Is(err, want) || proto.Equal(got, blocks[1]) != (want == nil) {
			t.Errorf("a node that should get %v read %v: %v", want, got, err)
		}
	}
	listed, err := departed.Span(1, spanKey).List(t.Context(), false)
	if must(t, err); listed.IsEmpty() {
		t.Fatal("the span has no part")
	}
	for _, p := range listed.parts {
		_, err := departed.openPart(t.Context(), p, spanKey[:], nil)
		must(t, err)
		if _, err := departed.openPart(t.Context(), p, departed.shared, nil); !errors.Is(err, ErrDamaged) {
			t.Errorf("with the shared secret, %s gives %v", p.name, err)
		}
	}
}
