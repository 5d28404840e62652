package bench

import "testing"

// Promises 1 to 3, R11 and R14 on CometBFT, with calls both ways between it and a simulated ledger.
func TestReplicated(t *testing.T) {
	r := newMachine(t).report("bench", shipped("replicated-small"))
	for _, fault := range []string{"wipe", "sleep", "rewind", "rotate"} {
		if _, ok := r.CatchUpS[fault]; !ok {
			t.Errorf("fault %s did not happen", fault)
		}
	}
}

// Promise 5.
func TestLedgerWithoutQuorumStallsAlone(t *testing.T) {
	r := newMachine(t).report("bench", shipped("quorum-loss"))
	// Calls expire only on the routes that stalled, and two of the six routes keep moving.
	if halted := r.Windows[0]; halted.Expired == 0 || halted.OutcomesPerS == 0 {
		t.Errorf("during the halt %d calls were left to expire, and %v outcomes were heard a second", halted.Expired,
			halted.OutcomesPerS)
	}
}

// Promises 1 to 3, checked against a history that the ledgers read back from their archives.
func TestArchivedHistorySurvivesLostDisks(t *testing.T) {
	r := newMachine(t).report("bench", shipped("archive-storm"))
	if r.Disk.Archived < 1000 || r.RejoinS["wipe"] == 0 {
		t.Errorf("the disk's figures are %+v, and the validators voted again after %v", r.Disk, r.RejoinS)
	}
}
