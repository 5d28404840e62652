package comet_test

import (
	"maps"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// counting counts the attestations that are checked alone.
type counting struct {
	comet.Verifier
	alone int
}

func (c *counting) Verify(root, attestation []byte) (route.Attested, error) {
	c.alone++
	return c.Verifier.Verify(root, attestation)
}

// credentials are of as many ledgers, at heights from 1.
func credentials(t testing.TB, count int) (all []route.Credential) {
	for i := range count {
		c := newChain(4*i, 4)
		header := quorum.Header{Height: uint64(i + 1), Commitment: commitment}
		joined, err := quorum.Attest(c.root, slices.Collect(maps.Values(c.keys)), header)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, route.Credential{Root: c.root, Attestation: append([]byte{0}, joined...)})
	}
	return all
}

func TestHeadersCheckedTogetherAreNotCheckedAgain(t *testing.T) {
	verifier, all := new(counting), credentials(t, 40)
	verifiers := route.NewVerifiers(map[string]route.Verifier{comet.Kind: verifier})
	verifiers.CheckTogether(all)
	for i, c := range all {
		got, err := verifiers.Attested(c.Root, c.Attestation)
		if want := (route.Attested{Height: uint64(i + 1), Commitment: commitment}); err != nil || got != want {
			t.Errorf("header %d attests %v, %v", i, got, err)
		}
	}
	if verifier.alone != 0 {
		t.Errorf("%d headers were checked alone", verifier.alone)
	}
}

func TestR12ABadHeaderAmongSoundOnesFailsAlone(t *testing.T) {
	sound := credentials(t, 3)
	for spoiled, victim := range sound {
		bad := []route.Credential{{Root: victim.Root}, {Root: newChain(100, 4).root, Attestation: victim.Attestation}}
		for at := range victim.Attestation {
			altered := slices.Clone(victim.Attestation)
			altered[at] ^= 1
			bad = append(bad, route.Credential{Root: victim.Root, Attestation: altered})
		}
		for variant, forged := range bad {
			all := slices.Replace(slices.Clone(sound), spoiled, spoiled+1, forged)
			verifiers := route.NewVerifiers(map[string]route.Verifier{comet.Kind: comet.Verifier{}})
			verifiers.CheckTogether(all)
			for i, c := range all {
				if _, err := verifiers.Attested(c.Root, c.Attestation); (err != nil) != (i == spoiled) {
					t.Fatalf("with variant %d of header %d, header %d gives %v", variant, spoiled, i, err)
				}
			}
		}
	}
}

func BenchmarkHeaders(b *testing.B) {
	all := credentials(b, 16)
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			for _, c := range all {
				_, _ = comet.Verifier{}.Verify(c.Root.Data, c.Attestation)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			comet.Verifier{}.VerifyAll(all)
		}
	})
}
