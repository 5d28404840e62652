package meter

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"testing"
)

var (
	firstCrowd = flag.Uint64("first-crowd", 0, "the seed of the first crowded module")
	crowds     = flag.Uint64("crowds", 600, "how many crowded modules to run")
)

func TestM2TheCompilerComputesCrowdedModulesRightly(t *testing.T) {
	t.Parallel()
	returned := uint64(0)
	seeds := []uint64{1152, 1510, 3070, 3071} // On amd64, two need the detour of select, and two that of copysign.
	for i := range *crowds {
		seeds = append(seeds, *firstCrowd+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if compare(t, crowded, seed).trap == "" {
				returned++
			}
		})
	}
	if t.Log(returned, "returned"); returned < *crowds*3/4 {
		t.Error("too few runs reach their end")
	}
}

func TestM2DetoursCostNoFuel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		var endings [2]ending
		for i, rewrite := range []func([]byte) (Metered, error){Instrument, InstrumentUnmended} {
			metered, err := rewrite(crowded(seed, false))
			if err != nil {
				t.Fatal(err)
			}
			if endings[i], err = execute(t, engines[1](), metered.Code, &metered); err != nil {
				t.Fatal(err)
			}
		}
		if endings[0] != endings[1] {
			t.Fatalf("seed %d gave %+v with detours, and %+v without", seed, endings[0], endings[1])
		}
	}
}

// The digest is that of 0.7.0's instrumenter.
func TestR17Rules7KeepTheirBytes(t *testing.T) {
	t.Parallel()
	digest := sha256.New()
	for seed := range uint64(400) {
		metered, err := InstrumentUnmended(generate(seed, false))
		if err != nil {
			t.Fatal(err)
		}
		digest.Write(metered.Code)
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:16]); got != "d51f87ef06d57c19d69c3975bb6d3731" {
		t.Errorf("the digest is %s, so a validator of 0.7.0 could compute another result", got)
	}
}
