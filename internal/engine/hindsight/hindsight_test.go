package hindsight

import (
	"crypto/ed25519"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

func rootOf(key ed25519.PrivateKey) route.TrustRoot {
	return quorum.Root([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)})
}

func attestation(t *testing.T, key ed25519.PrivateKey, height uint64, timeMs int64) []byte {
	signed, err := quorum.Attest(rootOf(key), []ed25519.PrivateKey{key}, quorum.Header{Height: height, TimeMs: timeMs})
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestOnlyALaterBlockOfTheTipsValidatorsIsProof(t *testing.T) {
	key := identity.NewKey()
	tip := Tip{Height: 8, GenesisMs: 800, Root: rootOf(key)}
	for name, c := range map[string]struct {
		shown []byte
		want  bool
	}{
		"the next block":            {attestation(t, key, 9, 900), true},
		"its own block":             {attestation(t, key, 8, 800), false},
		"other validators":          {attestation(t, identity.NewKey(), 9, 900), false},
		"an earlier ledger's block": {attestation(t, key, 500, 799), false},
		"nothing":                   {nil, false},
	} {
		if proof := tip.Check(attest.NewVerifiers(), "peer", c.shown); (proof != nil) != c.want {
			t.Errorf("%s: %+v", name, proof)
		}
	}
}
