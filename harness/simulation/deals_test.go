package simulation_test

import (
	"testing"

	"tidewater.example/ferry/harness/simulation"
)

// D1 to D6.
func TestDealSeeds(t *testing.T) {
	playSeeds(t, simulation.RunDeals, *seeds/5, []string{
		"deals committed", "deals rolled back", "deal: known", "deal: backpressure", "deal: unsupported",
		"leg ends: executed", "leg ends: refused", "leg ends: cancelled", "leg ends: expired", "leg ends: failed",
		"liar invents words", "ledger is restored from a backup", "ledger stays away", "rotation", "thaw", "reorg",
	})
}
