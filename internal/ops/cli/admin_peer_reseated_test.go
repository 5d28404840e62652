package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// R15: no rotation leads from the validators in the sender's file to those that its ledger trusts.
func TestAPeersTermsAreAskedOfTheValidatorsThatTheLedgerTrusts(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	stale := filepath.Join(t.TempDir(), "network.toml")
	o.Must(os.WriteFile(stale, []byte(readFile(o, o.Layout.File)), 0o600))
	o.Expect("admin peer raise port customs --accept pair_calls=300000", 0)
	o.Expect("admin peer trust customs port --validators "+reseatPort(o), 0)
	o.Stop("port.node2", "port.node3") // With them, a quorum of the old set would name the new.
	o.Succeeds("admin peer raise customs port --send pair_calls=300000 --network " + stale + " --keys " +
		adminKeyOnly(o, "customs"))
}
