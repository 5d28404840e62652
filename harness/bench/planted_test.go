package bench

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/overlay"
	"tidewater.example/ferry/harness/report"
)

// plant builds ferry with one piece of a file's text replaced.
func plant(t *testing.T, file, sound, broken string) (binary string) {
	path, err := filepath.Abs(filepath.Join("..", "..", file))
	if err != nil {
		t.Fatal(err)
	}
	edited, err := overlay.Write(t.TempDir(), []overlay.Edit{{File: path, Old: sound, New: broken}})
	if err != nil {
		t.Fatal(err)
	}
	binary = filepath.Join(t.TempDir(), "ferry")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", edited, "-o", binary, "../../cmd/ferry")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// R5, W4. Such a broker answers sooner than a sound one, so only the checker can tell.
func TestABrokerThatStallsEveryWorkersCallFailsTheRun(t *testing.T) {
	binary := plant(t, "broker/worker.go", "!m.voted:\n\t\treturn awaitVote(call)",
		"!m.voted:\n\t\treturn ruling{hold: ferryv1.Hold_HOLD_UNSPECIFIED, reason: contract.Stalled}")
	file := filepath.Join(t.TempDir(), "planted.toml")
	if err := os.WriteFile(file, []byte(`name = "planted"
load_s = 1
drain_s = 120
ledgers = [ { group = "port", count = 2, block_ms = 100 } ]
relays = { count = 1 }
routes = [ { name = "work", from = "port/0", to = "port/1", routes = 1, pairs = 4, share = 1.0 } ]
rate = [ [0, 100] ]
app = { worker = true }
`), 0o600); err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), binary, "bench", file, "--json")
	run.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	out, failure := run.Output()
	var r report.Report
	if err := json.Unmarshal(out, &r); err != nil {
		t.Fatal(err, failure)
	}
	if failure == nil || r.Offered == 0 || r.Stalled != r.Offered || r.Check.ByKind[check.WrongVerdict] != r.Offered {
		t.Errorf("it ended with %v, counts %+v and violations %v", failure, r.Counts, r.Check.ByKind)
	}
	if r.Clear == 0 || r.OnFloor != 0 || !bytes.Contains(out, []byte(`"latency_ms":{"p50":null`)) {
		t.Errorf("the stalled calls were not infinitely late: %+v", r.Section)
	}
}
