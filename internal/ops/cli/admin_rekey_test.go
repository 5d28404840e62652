package cli_test

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestRekeyShutsOutTheOldAdminKey(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine, "--validators", "1")
			path, leaked := o.Layout.AdminKey("port"), netfile.In(o.TempDir())
			old, err := os.ReadFile(path)
			o.Must(err)
			o.Must(os.MkdirAll(leaked.LedgerKeys("port"), 0o700))
			o.Must(os.WriteFile(leaked.AdminKey("port"), old, 0o600))
			o.Eventually("admin show port --keys "+leaked.Keys, "SERVICE")

			o.Expect("admin rekey port", 0, "final at height", "back up the new key")
			o.Expect("admin service add port/desk echo --keys "+leaked.Keys, 1, "not registered")
			o.Expect("admin rekey port --keys "+leaked.Keys, 1, "not registered")
			o.Expect("admin service add port/desk echo", 0, "final at height")

			// A run that was cut short once its change was final leaves these two files.
			o.Must(os.Rename(path, path+".next"))
			o.Must(os.WriteFile(path, old, 0o600))
			o.Expect("admin show port", 1, "not registered")
			o.Expect("admin rekey port", 0, "already so")

			// The network file still has the first key, which a restart must not bring back.
			o.Stop("port.node0")
			o.Start()
			o.Eventually("admin show port", "desk echo")
			if shown := o.OK("admin", "show", "port"); strings.Contains(shown,
				o.Network().Ledger("port").Admin.String()) {
				t.Errorf("the first key is still the admin's:\n%s", shown)
			}
		})
	}
}
