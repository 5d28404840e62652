package sites_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

func (m *machine) hasLogged(words string) bool {
	log, _ := os.ReadFile(m.Layout.Log(m.node))
	return strings.Contains(string(log), words)
}

func TestANodeThatJoinedWhileTheSurvivorWasAwayHearsOfTheSettlement(t *testing.T) {
	e := newEstate(t)
	formerFile, err := os.ReadFile(e.Layout.File)
	records, formerRecords := filepath.Join(e.Layout.Dir, "network.records"), filepath.Join(t.TempDir(), "records")
	e.Must(errors.Join(err, os.CopyFS(formerRecords, os.DirFS(records))))
	e.Stop("bank.node0", "port.relay-0")
	listed, added := e.machines[0], e.addNode()
	e.until("the new node serves", func() bool { return added.hasLogged("caught up, and answering") })
	added.Stop(added.node)
	e.killPort()
	// Bank would otherwise learn of the node from the files that it shares with port's admin.
	e.Must(errors.Join(os.WriteFile(e.Layout.File, formerFile, 0o600), os.RemoveAll(records),
		os.Rename(formerRecords, records)))
	e.Start("bank.node0")
	e.OK("proceed", "bank", "--without", "port")
	file := filepath.Join(t.TempDir(), "settlement.json")
	e.Succeeds("admin peer suspend bank port")
	e.OK("admin", "settlement", "draft", "bank", "port", file)
	e.OK("admin", "settlement", "sign", "port", file, "--no-archive")
	e.OK("admin", "settlement", "apply", "bank", file)

	isTold := func(m *machine) (bool, error) {
		key, err := identity.LoadKey(m.Layout.ProcessKey(m.node))
		e.Must(err)
		shown, err := sighting.Dismissals(t.Context(), ledger.NodesOf(e.Network().Ledger("bank"))[0], key, "port")
		return slices.ContainsFunc(shown, func(encoded []byte) bool {
			change, _, err := registry.DecodeChange(encoded)
			return err == nil && change.Settle != nil
		}), err
	}
	e.until("bank tells a node that it lists", func() bool {
		told, _ := isTold(listed)
		return told
	})
	var wrong error
	if told, err := isTold(added); !told {
		wrong = errors.Join(errors.New("bank does not tell the new node"), err)
	}
	openbug.Shows(t, "A survivor shows its settlement to no node that its record lacks", wrong)
}
