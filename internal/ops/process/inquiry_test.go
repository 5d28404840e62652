package process

import (
	"context"
	"crypto/ed25519"
	"strings"
	"testing"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// expect takes the words of a refusal, or "" for none.
func (q inquiry) expect(t *testing.T, refusal string) {
	t.Helper()
	found, err := q.ask(t.Context())
	err = q.checkNoneSawPast(found, err, &Restored{Unasked: map[string]string{}})
	if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Errorf("got %v, want %q", err, refusal)
	}
}

func TestARestoreHeedsASiblingsBlockThatHasNoAttestation(t *testing.T) {
	q := inquiry{asker: beside(t, spare{})}
	q.data.Tip.Height = 40
	q.expect(t, "it has block 41")
	if err := q.asker.proceed([]string{"spare"}); err != nil {
		t.Fatal(err)
	}
	q.expect(t, "")
}

// misled is a spare of a false history.
type misled struct {
	spare
	attestation []byte
}

func (m misled) ReadHistory(context.Context, *catchupv1.ReadHistoryRequest) (*catchupv1.ReadHistoryResponse, error) {
	return &catchupv1.ReadHistoryResponse{Records: []*ledgerv1.Block{{Attestation: m.attestation}}}, nil
}

func TestARestoreOnANewMachineHeedsNoDisownedBlock(t *testing.T) {
	key := identity.NewKey()
	root := quorum.Root([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
	attestation, err := quorum.Attest(root, []ed25519.PrivateKey{key}, quorum.Header{Height: 50, TimeMs: 1000})
	if err != nil {
		t.Fatal(err)
	}
	q := inquiry{asker: beside(t, misled{attestation: attestation})}
	if err := q.asker.proceed([]string{"spare"}); err != nil {
		t.Fatal(err)
	}
	q.data.Tip.Height, q.data.Tip.Root = 8, root
	q.expect(t, "attestation of block 50")
	q.data.Generation = Generation{Number: 1, VouchedMs: 2000}
	q.expect(t, "")
}
