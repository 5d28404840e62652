package netfile_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// The added validator's node is only in the member's record.
func TestAFileTakesARotationToMoreValidatorsThanItListsNodes(t *testing.T) {
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout, netfile.Plan{
		Name: "test", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	l := network.Ledger("port")
	five := append(slices.Clone(l.Validators), identity.Public(identity.NewKey()))
	l.Rotations = []netfile.Rotation{{Edition: network.NextEdition(), Validators: five}}
	if err = network.Write(layout.File); err == nil {
		_, err = netfile.Load(layout.File)
	}
	if err != nil {
		t.Error(err)
	}
}
