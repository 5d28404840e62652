package process

import (
	"crypto/ed25519"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

func TestARestoreHeedsLaterValidatorsAndNoEarlierOnes(t *testing.T) {
	// The data is that of the second of four sets, and a gateway has seen a later block by the signer.
	for name, c := range map[string]struct {
		signer int
		q      inquiry
		want   bool
	}{
		"the set before":         {0, inquiry{}, false},
		"the next set":           {2, inquiry{}, true},
		"the set after that":     {3, inquiry{}, true},
		"a settlement":           {2, inquiry{gone: true, archiveRead: true}, true},
		"a loss accepted now":    {2, inquiry{lossy: true, archiveRead: true}, false},
		"a loss accepted before": {2, inquiry{lossy: true}, true},
	} {
		q, p := c.q, beside(t, spare{})
		q.asker, q.stopped, p.Ledger.Engine = p, []string{"spare"}, comet.Name
		var keys []ed25519.PrivateKey
		for i := range 4 {
			keys = append(keys, identity.NewKey())
			p.Ledger.Rotations = append(p.Ledger.Rotations,
				netfile.Rotation{Validators: []identity.PublicKey{identity.Public(keys[i])}})
		}
		roots, header := p.Ledger.Roots()[1:], quorum.Header{Height: 50, TimeMs: 1000}
		q.data.Tip.Height, q.data.Tip.Root = 8, roots[1]
		signatures := map[int][]byte{0: header.Sign(roots[c.signer], keys[c.signer])}
		seen := &ledgerv1.Block{Height: 50, Attestation: attest.Attest(roots[c.signer], header, signatures)}
		if err := sighting.Seen(p.Layout.SeenFile("port.gateway0")).Begin(seen); err != nil {
			t.Fatal(err)
		}
		if found, err := q.ask(t.Context()); err != nil || (found.Proof != nil) != c.want {
			t.Errorf("%s: got the proof %v, and %v", name, found.Proof, err)
		}
	}
}
