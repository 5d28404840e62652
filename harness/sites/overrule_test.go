package sites_test

import (
	"os"
	"path/filepath"
	"testing"
)

const signedAway = "their member has signed a settlement with bank"

// settleWithPort has bank close its routes with port, whose nodes are down.
func (e *estate) settleWithPort() {
	file := filepath.Join(e.TempDir(), "settlement.json")
	e.Succeeds("admin peer suspend bank port")
	e.OK("admin", "settlement", "draft", "bank", "port", file)
	e.OK("admin", "settlement", "sign", "port", file, "--no-archive")
	e.OK("admin", "settlement", "apply", "bank", file)
}

// The spares are off, so the validators that have had the word are too few to count without proofs of their seats.
func TestAnOverrulingOutlastsRotationsAndDisksBesideSpares(t *testing.T) {
	e := newEstate(t)
	for range 2 {
		spare := e.addNode()
		e.until("the spare serves", func() bool { return spare.hasLogged("caught up, and answering") })
		spare.Stop(spare.node)
	}
	rotateAll := func() {
		for _, m := range e.machines {
			m.newKey()
		}
		e.OK("admin", "rotate", "port", "--validators", e.validators())
	}
	rotateAll()
	e.killPort()
	e.settleWithPort()
	e.startAll()
	for _, m := range e.machines[:2] {
		e.until("a validator hears of the settlement", func() bool {
			m.Start(m.node)
			return m.hasLogged(signedAway)
		})
		m.Eventually("proceed port --without bank", "Told "+m.node)
	}
	e.Succeeds("admin service add port/after echo")
	rotateAll()

	emptied := e.machines[3]
	emptied.Stop(emptied.node)
	proofs, _ := filepath.Glob(filepath.Join(emptied.Layout.NodeState(emptied.node), "proven-*"))
	for _, path := range append(proofs, emptied.Layout.NodeData(emptied.node)) {
		e.Must(os.RemoveAll(path))
	}
	emptied.Start(emptied.node)
	e.Succeeds("admin service add port/later echo")
	// The ledger needs that node from here on.
	e.machines[2].Stop(e.machines[2].node)
	e.Succeeds("admin service add port/last echo")
	if state := emptied.Group.Process(emptied.node).State(); state != nil {
		t.Errorf("the node with the new disk has ended: %v", state)
	}
}
