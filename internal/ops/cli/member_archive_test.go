package cli_test

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// No record is published when `archive` is edited.
func TestANewMachineGetsTheArchiveThatTheNodesRunWith(t *testing.T) {
	o := soleMember(t)
	plain := readFile(o, o.Layout.File)
	for _, place := range []string{t.TempDir(), t.TempDir()} {
		o.Stop("port.node0")
		edited := strings.Replace(plain, "[[ledgers]]\n",
			"[[ledgers]]\narchive = '"+place+"'\narchive_versioned = true\n", 1)
		o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
		o.Start("port.node0")
		awaitNodes(o)
		machine := testnet.New(t)
		machine.Expect("member fetch "+rollOf(o), 0)
		if l := machine.Network().Ledger("port"); l.Archive != place || !l.ArchiveVersioned {
			t.Errorf("the nodes use %s, and a new machine %q, versioned: %v", place, l.Archive, l.ArchiveVersioned)
		}
	}
}
