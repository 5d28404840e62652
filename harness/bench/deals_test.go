package bench

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestDealsAreCheckedThroughACut(t *testing.T) {
	m, file := newMachine(t), filepath.Join(t.TempDir(), "deals.toml")
	if err := os.WriteFile(file, []byte(`
name = "deals"
load_s = 5
drain_s = 180
ledgers = [ { group = "port", count = 4, block_ms = 100 } ]
relays = { count = 2 }
deals = { rps = 60, legs = [2, 3], timeout_s = [1, 120], refuse = 0.1, deferred = 0.1, pending = 50 }
faults = [ { name = "cut", kind = "partition", a = "ledger:port/1", b = "relays:all", at_s = 1, for_s = 3 } ]
`), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := m.ferry("bench", file).CombinedOutput()
	want := regexp.MustCompile(`\d\d committed, \d+ rolled back map\[.*refused.*\], 0 unresolved, 0 violations`)
	if err != nil || !want.Match(output) {
		t.Errorf("%v\n%s", err, output)
	}
}
