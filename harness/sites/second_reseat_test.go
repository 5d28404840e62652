package sites_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestNoRestoreGoesBackBeforeAReseatUntilAVouch(t *testing.T) {
	e := newEstate(t)
	formerFile, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	// The second machine has every block of the first validators, so nothing that they signed shows its data old.
	e.loseSite()
	m := e.machines[1]
	m.OK("restore", "port")
	e.machines = e.machines[:1]
	first := e.order()
	e.carryOut(first)
	e.startAll()
	e.Eventually("call port/echo bank/echo --detach --key payment", "index 2")
	var saved struct {
		Height uint64 `json:"saved_height"`
	}
	e.Decode(e.OK("call", "port/echo", "bank/echo", "--detach", "--json", "--key", "payment"), &saved)
	e.until("bank has seen the call's block", func() bool {
		lists := objects(e.Layout.NodeData("bank.node0"), "handovers/port/*")
		return slices.ContainsFunc(lists, func(path string) bool {
			list := sighting.ReadList(path).GetHandovers()
			return filepath.Ext(path) == "" && len(list) > 0 && list[len(list)-1].GetHeight() >= saved.Height
		})
	})
	e.killPort()
	for _, folder := range objects(e.archive, reseatedFolders) {
		e.Must(os.RemoveAll(folder))
	}
	e.Must(os.RemoveAll(filepath.Join(e.archive, "port")))

	const refusal = "other validators have taken over"
	e.machines = []*machine{m}
	e.handOutFile()
	m.Expect("restore port "+m.Layout.NodeData(m.node)+" --order "+first, 1, refusal)

	// Its network file is from before the reseat, so only the order that bank shows names those validators.
	e.Must(os.WriteFile(m.Layout.File, formerFile, 0o600))
	m.Expect("restore port --accept-loss", 1, refusal)

	restore := "restore port " + m.Layout.NodeData(m.node) + " --order " + e.order()
	m.Expect(restore, 1, refusal)
	m.Expect(restore+" --without bank", 1, refusal)
	m.OK("vouch", "port", "--old-validators-gone")
	m.Expect(restore, 0)
	e.goOnAlone()
}

func TestASecondOrderHeedsAFirstThatHasShownNoBlock(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	all := e.machines
	var first struct{ Generation string }
	e.Decode(all[0].OK("restore", "port", "--json"), &first)
	for _, m := range all[1:3] {
		m.OK("restore", "port", "--generation", first.Generation)
	}
	restore := func(m *machine) string { return "restore port " + m.Layout.NodeData(m.node) + " --order " }

	// A machine that carries out the same order is not held up by the first one's word.
	e.machines = all[:2]
	order := e.order()
	for _, m := range e.machines {
		m.Expect(restore(m)+order, 0)
	}

	m := all[2]
	e.machines = []*machine{m}
	order = e.order()
	m.Expect(restore(m)+order, 1, "from before a reseat", "bank")
	m.OK("vouch", "port", "--old-validators-gone")
	m.Expect(restore(m)+order, 0)
	e.goOnAlone()
}

// reseatUnarchived leaves an archive that has nothing of an order which bank shows. It returns another machine.
func (e *estate) reseatUnarchived() *machine {
	e.loseSite()
	other := e.machines[1]
	e.machines = e.machines[:1]
	e.carryOut(e.order())
	return other
}

func TestAnArchiveFromBeforeAnOrderTakesAcceptLoss(t *testing.T) {
	e := newEstate(t)
	m := e.reseatUnarchived()
	m.Expect("restore port", 1, "from before a reseat", "--accept-loss")
	e.machines = []*machine{m}
	restore := "restore port --order " + e.order()
	m.Expect(restore, 1, "from before a reseat", "--accept-loss")
	m.Expect(restore+" --accept-loss", 0, "-lossy")
	e.goOnAlone()
}

func TestALossThatWasAcceptedExcusesNoLaterOrder(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	var lossy struct{ Generation string }
	e.Decode(e.machines[2].OK("restore", "port", "--accept-loss", "--json"), &lossy)
	// That generation has a folder and no block, so the archive ends where it began.
	folder := filepath.Join(e.archive, "port.recovery", "g"+lossy.Generation)
	e.Must(errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "begun"), nil, 0o600)))
	restore := "restore port archive@" + lossy.Generation
	m := e.reseatUnarchived()
	m.Expect(restore, 1, "from before a reseat", "--accept-loss")
	m.Expect(restore+" --accept-loss", 0, "-lossy")
}

func TestASettlementRollsNothingBackOnAnArchiveFromBeforeAnOrder(t *testing.T) {
	e := newEstate(t)
	formerFile, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	m := e.reseatUnarchived()
	e.Must(os.WriteFile(e.Layout.File, formerFile, 0o600))
	e.Must(os.Rename(m.Layout.ProcessKeys(m.node), e.Layout.ProcessKeys(m.node)))
	file := filepath.Join(t.TempDir(), "settlement.json")
	e.Succeeds("call bank/echo port/echo --detach --key open", "saved")
	e.OK("admin", "peer", "suspend", "bank", "port")
	e.OK("admin", "settlement", "draft", "bank", "port", file)
	e.Expect("admin settlement sign port "+file, 1, "from before a reseat")
	e.Expect("admin settlement sign port "+file+" --roll-back-rest", 0)
}

// overruleAnOrder carries one out on the first machine, and has the other three run on without it.
func (e *estate) overruleAnOrder() {
	formerFile, err := os.ReadFile(e.Layout.File)
	e.Must(err)
	all := e.machines
	e.killPortToRestore(all[0])
	e.machines = all[:1]
	e.carryOut(e.order())
	e.Must(os.WriteFile(e.Layout.File, formerFile, 0o600))
	e.takeBackStops()
	e.machines = all[1:]
	e.startAll()
	e.expectDismissal()
	for _, m := range e.machines {
		m.Try("proceed", "port", "--without", "bank") // The last may have gone on by the others' word.
	}
	e.Eventually("call port/echo bank/echo --detach --key payment", "index 2")
}

func TestAnOverruledOrderHoldsUpNoRestore(t *testing.T) {
	e := newEstate(t)
	e.overruleAnOrder()
	for _, m := range e.machines {
		m.Stop(m.node)
	}
	m, kept := e.machines[0], filepath.Join(t.TempDir(), "kept")
	e.Must(os.Rename(m.Layout.NodeData(m.node), kept))
	m.Expect("restore port --old-validators-gone "+kept+" --without port.archive", 0, "Restored port")
}

// Only the data is left of what the restore has noted, as on a machine that is restored from a copy of it.
func TestANodeThatMissedAnOrderGetsItFromItsAuthor(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--ledgers", "port,bank")
	t.Cleanup(o.LogOnFailure)
	o.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	copied, order := filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "order.json")
	o.Stop("bank.node3", "port.gateway0", "port.node0", "port.node1", "port.node2", "port.node3")
	latest := slices.MaxFunc(o.Network().Ledger("port").Nodes, func(a, b netfile.Node) int {
		return lastBlock(o, o.Layout.NodeData(a.Name)) - lastBlock(o, o.Layout.NodeData(b.Name))
	})
	o.Must(os.CopyFS(copied, os.DirFS(o.Layout.NodeData(latest.Name))))
	var made struct{ Key string }
	o.Decode(o.OK("member", "key", "port.node0", "--json"), &made)
	o.OK("admin", "reseat", "port", order, "--validators", made.Key)
	o.Expect("restore port --old-validators-gone "+copied+" --order "+order, 0,
		"Could not leave the order with bank.node3")

	o.Must(os.RemoveAll(filepath.Join(o.Layout.NodeState("port.node0"), "untold.json")))
	o.Start("port.node0", "bank.node3")
	e := estate{Operator: o}
	e.until("that node has the order itself", func() bool {
		return slices.ContainsFunc(objects(o.Layout.NodeData("bank.node3"), "handovers/port/*.dismissal*"),
			func(path string) bool {
				list := sighting.ReadList(path).GetHandovers()
				return len(list) > 0 && bytes.Contains(list[0].GetAttestation(), []byte(`"order"`))
			})
	})
	e.until("the author has nobody left to tell", func() bool {
		return len(objects(o.Layout.NodeData("port.node0"), "untold.json")) == 0
	})
}
