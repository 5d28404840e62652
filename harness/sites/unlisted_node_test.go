package sites_test

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/member"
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
	e.settleWithPort()

	isTold := func(key ed25519.PrivateKey, record *member.Record) bool {
		bank := ledger.NodesOf(e.Network().Ledger("bank"))[0]
		shown, _ := sighting.Dismissals(t.Context(), bank, key, "port", record.Encode())
		return slices.ContainsFunc(shown, func(encoded []byte) bool {
			change, _, err := registry.DecodeChange(encoded)
			return err == nil && change.Settle != nil
		})
	}
	keyOf := func(m *machine) ed25519.PrivateKey {
		key, err := identity.LoadKey(m.Layout.ProcessKey(m.node))
		e.Must(err)
		return key
	}
	former, latest := e.Network().Record("port"), added.Network().Record("port")
	e.until("bank tells a node that it lists", func() bool { return isTold(keyOf(listed), former) })
	if !isTold(keyOf(added), latest) {
		t.Error("bank does not tell the new node")
	}
	// Promise 7: a settlement has calls and results.
	forged := *latest
	forged.Number++
	if isTold(keyOf(added), former) || isTold(keyOf(added), &forged) || isTold(identity.NewKey(), latest) {
		t.Error("bank tells a key that no signed record lists")
	}
	added.Start(added.node)
	e.until("the new node hears of the settlement", func() bool { return added.hasLogged(signedAway) })
}
