package fuzz

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

// A network file that loads must give each of its ledgers a genesis.
func FuzzNetworkFile(f *testing.F) {
	layout := netfile.In(f.TempDir())
	plan := netfile.Plan{Name: "net", Relays: 1, BasePort: 9000, Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "port"}, ValidatorCount: 1},
		{Ledger: netfile.Ledger{Name: "bank"}, ValidatorCount: 1},
	}}
	if _, err := netfile.Generate(layout, plan); err != nil {
		f.Fatal(err)
	}
	valid, err := os.ReadFile(layout.File)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "network.toml")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		network, err := netfile.Load(path)
		if err != nil {
			return
		}
		for i := range network.Ledgers {
			genesis := network.Genesis(&network.Ledgers[i])
			if err := genesis.Validate(); err != nil {
				t.Fatalf("the file loads, and its ledger cannot start: %v", err)
			}
		}
	})
}
