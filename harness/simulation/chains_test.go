package simulation_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/harness/simulation"
)

// R8, L1 and L6.
func TestChainSeeds(t *testing.T) {
	wanted := []string{"long window is full", "rotation", "reorg"}
	for handler := range strings.FieldsSeq("Send Propose Invoke Timer Execute Prepare Commit Abort Abandon Callback " +
		"Rollback") {
		wanted = append(wanted, handler+" sends")
	}
	playSeeds(t, simulation.RunChains, *seeds/10, wanted)
}
