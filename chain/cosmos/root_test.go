package cosmos

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
)

// The attestations themselves are tested in the cosmos module, against a real store's proofs.

// setsOf lists every set of four validators with powers from 0 to most, where 0 means absent.
func setsOf(most int64) (sets [][4]int64) {
	for n := int64(1); n < (most+1)*(most+1)*(most+1)*(most+1); n++ {
		var set [4]int64
		for i, rest := 0, n; i < len(set); i, rest = i+1, rest/(most+1) {
			set[i] = rest % (most + 1)
		}
		sets = append(sets, set)
	}
	return sets
}

func validatorsOf(powers [4]int64) (validators []Validator) {
	for i, power := range powers {
		if power > 0 {
			validators = append(validators, Validator{Key: [32]byte{byte(i)}, Power: power})
		}
	}
	return validators
}

func powerOf(powers [4]int64, signers int) (sum int64) {
	for i, power := range powers {
		sum += power * int64(signers>>i&1)
	}
	return sum
}

// R22: until the power has drifted, any quorum of the present validators holds over a third of the root's.
func TestEveryQuorumPassesUntilThePowerDrifts(t *testing.T) {
	const all = 0b1111
	steady := 0
	for _, trusted := range setsOf(3) {
		for _, present := range setsOf(4) {
			if (Root{Validators: validatorsOf(trusted)}).Drifted(validatorsOf(present)) {
				continue
			}
			steady++
			for signers := range all + 1 {
				if powerOf(present, signers) > powerOf(present, all)*2/3 &&
					powerOf(trusted, signers) <= powerOf(trusted, all)/3 {
					t.Fatalf("root %v has not drifted to %v, and refuses signers %04b", trusted, present, signers)
				}
			}
		}
	}
	if steady < 10_000 {
		t.Errorf("only %d changes of power need no rotation", steady)
	}
}

func TestUnfitRoots(t *testing.T) {
	one := Validator{Key: identity.Public(identity.NewKey()), Power: 1}
	for name, change := range map[string]func(*Root){
		"":               func(*Root) {},
		"no validators":  func(r *Root) { r.Validators = nil },
		"one twice":      func(r *Root) { r.Validators = []Validator{one, one} },
		"no power":       func(r *Root) { r.Validators[0].Power = 0 },
		"too much power": func(r *Root) { r.Validators[0].Power = 1 << 62 },
		"a weak key":     func(r *Root) { r.Validators[0].Key = [32]byte{1} },
		"no chain":       func(r *Root) { r.ChainID = "" },
		"no expiry":      func(r *Root) { r.ExpiresMs = 0 },
	} {
		root := Root{ExpiresMs: 1, ChainID: "chain", Validators: []Validator{one}}
		change(&root)
		if err := (Verifier{}).CheckRoot(root.TrustRoot().Data); (err == nil) != (name == "") {
			t.Errorf("a root with %q gives %v", name, err)
		}
	}
}
