package attest_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

func TestOnlySignaturesThatEnoughNodesHoldAreCorroborated(t *testing.T) {
	var public []ed25519.PublicKey
	keys := map[string]ed25519.PrivateKey{}
	for range 4 {
		key := identity.NewKey()
		public, keys[string(key[ed25519.SeedSize:])] = append(public, key.Public().(ed25519.PublicKey)), key
	}
	root, header := comet.Root(public), quorum.Header{Height: 7, TimeMs: 9}
	without := func(absent int) []byte {
		signatures := map[int][]byte{}
		for position, validator := range quorum.Validators(root.Data) {
			signatures[position] = header.Sign(root, keys[string(validator)])
		}
		delete(signatures, absent)
		return comet.Attest(root, header, signatures)
	}
	spoiled := without(2)
	spoiled[len(spoiled)-9]++
	for name, c := range map[string]struct {
		copies [][]byte
		found  bool
	}{
		"three sound nodes differ":   {[][]byte{without(0), without(1), without(2)}, true},
		"two are alike":              {[][]byte{spoiled, without(1), without(1)}, true},
		"a liar adds true ones":      {[][]byte{spoiled, without(0), without(1)}, true},
		"a liar and one sound node":  {[][]byte{spoiled, without(2)}, false},
		"two differ, beside rubbish": {[][]byte{without(0), slices.Repeat([]byte{0}, 300), nil, without(1)}, false},
	} {
		got := attest.Corroborate(c.copies, 2)
		if _, err := (comet.Verifier{}).Verify(root.Data, got); (err == nil) != c.found || !c.found && got != nil {
			t.Errorf("%s: %x, %v", name, got, err)
		}
	}
}
