package bench

import (
	"bytes"
	"path/filepath"
	"testing"
)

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
