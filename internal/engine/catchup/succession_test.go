package catchup

import (
	"crypto/ed25519"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Blocks 2 and 8 have rotations, and blocks 5 and 6 have reseatings. Each seats the next set.
func TestEachBlockTakesTheAttestationsOfItsOwnValidatorsAlone(t *testing.T) {
	mayAttest := [][]int{1: {0}, 2: {0}, 3: {1, 2, 3}, 4: {1, 2, 3}, 5: {1, 2, 3}, 6: {2, 3}, 7: {3}, 8: {3}, 9: {4}}
	var keys []ed25519.PrivateKey
	var roots []route.TrustRoot
	for set := range 5 {
		keys = append(keys, identity.NewKey())
		roots = append(roots, quorum.Root([]ed25519.PublicKey{keys[set].Public().(ed25519.PublicKey)}))
	}
	rotations, blocks := []uint64{2, 5, 6, 8}, make([]*ledgerv1.Block, len(mayAttest))
	for height := range uint64(len(blocks)) {
		blocks[height] = &ledgerv1.Block{Height: height}
		if at := slices.Index(rotations, height); at >= 0 {
			claim := route.Claim{
				Topic: route.RotationTopic, Network: "net", Ledger: "bank", Height: height, Value: roots[at+1].Encode(),
			}
			blocks[height].Statements = [][]byte{claim.Statement()}
		}
		if height == 5 || height == 6 {
			blocks[height].Statements = append(blocks[height].Statements, new(generation.Reseating).Statement(height))
		}
	}
	s := Succession{
		Verifiers: route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}), Genesis: roots[0],
		Registry: &registry.Registry{Root: roots[4], Rotations: rotations},
		Proved:   func(height uint64) (*ledgerv1.Block, error) { return blocks[height], nil },
	}
	unproved := Succession{Verifiers: s.Verifiers, Proved: new(Ancestry).Reseating}
	for _, block := range blocks[1:] {
		for set, root := range roots {
			var err error
			block.Attestation, err = quorum.Attest(root, keys[set:set+1],
				quorum.Header{Height: block.Height, Commitment: event.CommitmentOf(block)})
			must(t, err)
			if err := s.Verify(block); (err == nil) != slices.Contains(mayAttest[block.Height], set) {
				t.Errorf("block %d, attested by set %d, gave %v", block.Height, set, err)
			}
			if set > 0 && unproved.follow(roots[0], block.Height, []*ledgerv1.Block{block}) == nil {
				t.Errorf("block %d certifies itself, though no hash proves it", block.Height)
			}
		}
	}
}
