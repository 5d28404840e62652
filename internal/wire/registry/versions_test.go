package registry

import "testing"

func TestM1APlannedUpgradeNeedsNoContractThatAModuleHasReplaced(t *testing.T) {
	planned := Versions{Contracts: map[string]uint32{"desk": 2, "till": 2}}
	r := (&Registry{Upgrade: &Upgrade{Height: 9, Versions: planned}}).
		WithDeployment(Deployment{Contract: "desk", Active: Module{Bytes: 1}})
	if needed := r.At(9).Contracts; len(needed) != 1 || needed["till"] != 2 {
		t.Errorf("its block needs %v", needed)
	}
}
