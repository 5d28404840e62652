package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// R14: a second network under the same keys stands for whoever has kept those of the first validators.
func TestRetiredValidatorsProveOnlyWhatTheLedgerConfirms(t *testing.T) {
	t.Parallel()
	o, forger := testnet.New(t), testnet.New(t)
	forger.OwnMemory = true
	o.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
	o.Must(os.CopyFS(forger.Layout.Dir, os.DirFS(o.Layout.Dir)))
	o.Must(filepath.WalkDir(forger.Layout.Dir, func(path string, entry os.DirEntry, _ error) error {
		if entry.IsDir() {
			return nil
		}
		return os.Chmod(path, 0o600)
	}))
	prove := func(on *testnet.Operator, payload string) (file string) {
		file = filepath.Join(t.TempDir(), "proof")
		on.Start()
		on.Expect("call port/echo customs/echo "+payload+" --key paid", 0, "executed")
		on.Expect("proof port/echo paid --out "+file, 0)
		return file
	}
	forged := prove(forger, "rum")
	rotated := filepath.Join(t.TempDir(), "rotated")
	forger.Expect("admin rotate port --replace 4", 0)
	forger.Expect("call port/echo customs/echo gin --key later", 0, "executed")
	forger.Expect("proof port/echo later --out "+rotated, 0)
	forger.Stop("port.gateway0", "port.node0", "customs.gateway0", "customs.node0", "relay-0")
	genuine := prove(o, "tea")
	o.Expect("admin rotate port --replace 4", 0)

	o.Expect("verify "+forged, 1, "NOT proven", "the ledger made no such block")
	o.Expect("verify "+genuine, 0, `result "tea"`)
	keyless := " --keys " + t.TempDir()
	o.Expect("verify "+genuine+keyless, 1, "who have retired", "--trust-retired")
	o.Expect("verify "+forged+keyless+" --trust-retired", 1, "NOT proven", "the ledger made no such block")
	o.Expect("verify "+genuine+keyless+" --trust-retired", 0, `result "tea"`)
	o.Expect("verify "+rotated+keyless+" --trust-retired", 1, "NOT proven", "the ledger made no such block")
}
