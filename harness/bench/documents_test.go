package bench

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCallsCarryDocumentsWhichAreReadBack(t *testing.T) {
	m := newMachine(t)
	path := filepath.Join(t.TempDir(), "filings.toml")
	if err := os.WriteFile(path, []byte(`name = "filings"
load_s = 3
drain_s = 60
ledgers = [ { group = "port", count = 2, gateways = 2 } ]
relays = { count = 2 }
document_bytes = [ { share = 1, range = [1, 3000000] } ]
hot = [
  { name = "contract", from = "port/0", to = "port/1", rps_each = 5 },
  { name = "worker", from = "port/1", to = "port/0", rps_each = 5, app = { worker = true } },
]
faults = [ { name = "gateway", kind = "restart", target = "gateways:1", at_s = 1, down_s = 1 } ]`), 0o600); err != nil {
		t.Fatal(err)
	}
	if r := m.report("bench", path); r.Load.Documents < 10 {
		t.Errorf("too few documents were read back: %+v", r.Load)
	}
}
