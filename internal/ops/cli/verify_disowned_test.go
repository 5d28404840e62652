package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func bySignaturesAlone(o *testnet.Operator) (flag string) {
	var validators []string
	for _, key := range o.Network().Ledger("port").Validators {
		validators = append(validators, key.String())
	}
	return " --signatures-only --validators " + strings.Join(validators, ",")
}

// Both ledgers go back, so that neither freezes the other.
func TestAProofOfAHistoryThatTheLedgerHasLeftIsRefused(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine)
			defer o.LogOnFailure()
			nodes := append(nodesOf(o, "port"), nodesOf(o, "customs")...)
			all := append([]string{"relay-0", "port.gateway0", "customs.gateway0"}, nodes...)
			prove := func(key, payload string) (verify string) {
				file := filepath.Join(t.TempDir(), "proof")
				o.Eventually("call port/echo customs/echo "+payload+" --key "+key, "executed")
				o.Expect("proof port/echo "+key+" --out "+file, 0)
				return "verify " + file + " --keys " + t.TempDir()
			}
			kept := prove("early", "salt")
			o.Stop(all...)
			putBack := snapshot(o, nodes...)
			o.Start()
			left := prove("paid", "rum")
			o.Eventually(left, `result "rum"`)
			var signed struct {
				Height uint64 `json:"settled_height"`
			}
			o.Stop(all...)
			o.Decode(o.OK(strings.Fields(left+" --json"+bySignaturesAlone(o))...), &signed)

			putBack()
			for _, ledger := range []string{"port", "customs"} {
				reboot(o, ledger)
				o.OK("vouch", ledger, "--old-validators-gone")
			}
			o.Start()
			o.Eventually("call port/echo customs/echo salt --key early", "executed")
			o.Expect(left, 1, "NOT proven")
			o.Eventually(prove("paid", "tea"), `result "tea"`)
			o.Eventually(kept, `result "salt"`)

			for _, flag := range []string{bySignaturesAlone(o), " --trust-retired"} {
				o.Eventually(left+flag, "NOT proven", "the ledger made no such block")
				o.Expect(kept+flag, 0, `result "salt"`)
			}
			saveUpTo(o, "later", signed.Height)
			o.Eventually(left, "NOT proven", "the ledger made no such block")
		})
	}
}
