package bench

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/harness/testbed"
)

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

func TestOffSiteBlocksTakeTheirBucketsTimeAndAreCounted(t *testing.T) {
	m := newMachine(t)
	path := filepath.Join(t.TempDir(), "fenced.toml")
	if err := os.WriteFile(path, []byte(`name = "fenced"
load_s = 4
drain_s = 60
ledgers = [ { group = "port", count = 2, engine = "comet", validators = 1, archive_ms = [200, 220] } ]
relays = { count = 1 }
request_bytes = [ { share = 1, range = [5000, 5000] } ]
hot = [ { name = "gate", from = "port/0", to = "port/1", rps_each = 20 } ]`), 0o600); err != nil {
		t.Fatal(err)
	}
	r := m.report("bench", path)
	if r.LatencyMS.P50 < 3*200 || r.Disk.Uploaded < 5000 || r.Disk.Requests == 0 {
		t.Errorf("calls took %+v ms, and the disk's figures are %+v", r.LatencyMS, r.Disk)
	}
	attesting, copying := r.Where.Phases[1], r.Where.Nodes[testbed.Copying]
	if !(attesting.CallsMS.P50 >= 200 && copying.P50 >= 200) {
		t.Errorf("the report misses the bucket's time in %+v or in %+v", attesting, copying)
	}
}
