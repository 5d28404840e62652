package bench

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/harness/fault"
	"tidewater.example/ferry/harness/liar"
)

// Every promise, as apps and workers hear it, while a validator of each ledger lies.
func TestLiarsCauseNoWrongAnswerAndNoRefusal(t *testing.T) {
	keep := filepath.Join(t.TempDir(), "kept")
	r := newMachine(t).report("bench", shipped("liars-small"), "--keep", keep)
	if r.Refused+r.Stalled+r.Expired != 0 || r.Clear != r.Offered {
		t.Errorf("calls were lost to the liars, or excused by them: %+v %+v", r.Counts, r.Refusals)
	}
	var all fault.Event
	for _, f := range r.Faults {
		all.AddLies(f.Lies)
	}
	for _, way := range []liar.Way{"forged answers", "second proposals", "second votes", "false spans"} {
		if all.Lies[way] == 0 {
			t.Errorf("there were no %s among %v", way, all.Lies)
		}
	}
	// A second vote that was badly signed would be no test of the validators.
	logs, _ := filepath.Glob(filepath.Join(keep, "logs", "*.node*"))
	if !slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path)
		return bytes.Contains(log, []byte("signed two conflicting votes"))
	}) {
		t.Error("no validator saw two votes of a liar")
	}
}

// A run in which nobody lied shows nothing about liars.
func TestALieFaultThatTellsNoLieFailsTheRun(t *testing.T) {
	m := newMachine(t)
	file := m.tiny(`drain_s = 60
faults = [ { name = "late", kind = "lie", target = "validators:serving", at_s = 60 } ]`)
	out, err := m.ferry("bench", file, "--keep", filepath.Join(t.TempDir(), "kept")).CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("no lie was told")) {
		t.Errorf("it ended with %v: %s", err, out)
	}
}
