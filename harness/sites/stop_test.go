package sites_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

// lostWithGates destroys a fenced port that has executed a call, and returns its archive.
func lostWithGates(t *testing.T) (*world, string) {
	archive := t.TempDir()
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = archive, true })
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.destroy(false)
	return w, archive
}

func (w *world) wantStops(archive string, generations int) {
	w.Helper()
	stops, err := filepath.Glob(filepath.Join(archive, "port.recovery", "f*", "stop*"))
	if w.Must(err); len(stops) != generations {
		w.Fatalf("%d generations should be stopped, and the stops are %q", generations, stops)
	}
}

func TestARestoreStopsEveryGenerationButItsOwn(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	var first process.Restored
	w.Decode(w.OK("restore", "port", "--json"), &first)
	if w.wantStops(archive, 1); first.Unstopped != "" {
		t.Error(first.Unstopped)
	}
	w.OK("restore", "port", "--generation", first.Generation.String())
	w.wantStops(archive, 1)
	w.OK("vouch", "port")
	w.wantStops(archive, 2)
	w.Expect("vouch port --generation "+first.Generation.String(), 1, "is over")
	w.Start()
	w.Eventually("call bank/echo port/echo --key second --wait 5s", "executed")
}

func TestARehearsalStopsNothing(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	w.Expect("restore port --without bank", 1, "as in a rehearsal")
	w.Expect("restore port --without bank --old-validators leave", 0, "may not be stopped")
	w.wantStops(archive, 0)
}

func TestARestoreThatFindsNoGateNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	gates, _ := filepath.Glob(filepath.Join(archive, "port.recovery", "f*"))
	for _, folder := range gates {
		w.Must(os.RemoveAll(folder))
	}
	w.Expect("restore port", 1, "cannot be stopped", process.UnstoppedRisk)
	w.wantStops(archive, 0)
	w.Expect("restore port --old-validators stop", 0, process.UnstoppedRisk)
	w.wantStops(archive, 1)
}

func TestOnlyASettlementThatIsSignedStopsTheLedger(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.Expect("admin settlement sign port "+file+" --committed none", 1, "locked_deals")
	w.wantStops(archive, 0)
	w.OK("admin", "settlement", "sign", "port", file)
	w.wantStops(archive, 1)
}
