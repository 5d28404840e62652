package sites_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/storage/catalog"
)

func TestAReseatBeginsAgainOnLongerDataOnlyWithAVouchAndANewOrder(t *testing.T) {
	e := newEstate(t)
	first, second := e.machines[0], e.machines[1]
	// No witness is left that knows of the blocks between the two copies.
	for _, p := range e.Group.Processes() {
		if p.Name != "port.gateway0" {
			e.Stop(p.Name)
		}
	}
	short, long := filepath.Join(t.TempDir(), "short"), filepath.Join(t.TempDir(), "long")
	backUpLater := func(dir string) int {
		e.OK("admin", "peer", "suspend", "port", "bank")
		e.OK("admin", "peer", "resume", "port", "bank")
		first.OK("backup", "port", dir)
		return lastBlock(first.Operator, dir)
	}
	end := max(backUpLater(short), catalog.SpanBlocks) // Past that, an empty archive always has to be named.
	e.until("the second copy is longer", func() bool { return backUpLater(long) > end })
	e.loseSite()
	e.Must(errors.Join(os.RemoveAll(e.archive), os.Mkdir(e.archive, 0o700)))
	e.Start("bank.node0")

	e.machines = e.machines[:2]
	order := " --without port.archive --order " + e.order()
	e.until("bank answers the first restore", func() bool {
		e.Try("proceed", "bank", "--without", "port") // Its start may be cold.
		_, _, code := first.Try(strings.Fields("restore port --old-validators-gone " + short + order)...)
		return code == 0
	})

	data := second.Layout.NodeData(second.node)
	e.Must(os.CopyFS(data, os.DirFS(long)))
	second.Expect("restore port "+data+order, 1, "from before a reseat", "ferry vouch")
	second.OK("vouch", "port", "--old-validators-gone")
	second.Expect("restore port "+data+order, 1, "this order was carried out", "ferry member key")
	second.newKey()
	order = " --without port.archive --order " + e.order()
	var done struct{ Generation string }
	e.Decode(second.OK(strings.Fields("restore port --old-validators-gone --json "+data+order)...), &done)
	first.OK("restore", "port", "--old-validators-gone", data, "--generation", done.Generation,
		"--without", "port.archive")
	e.startAll()
	e.until("the ledger saves a call", func() bool {
		for _, m := range e.machines {
			m.Try("proceed", "port", "--without", "port.archive") // It may have gone on already.
		}
		_, _, code := e.Try("call", "port/echo", "bank/echo", "--detach", "--key", "payment", "--wait", "2s")
		return code == 0
	})
	e.reconnect()
	e.Eventually("call port/echo bank/echo --key payment", "executed", "index 2")
}

func TestAnOverruledOrderHoldsUpNoSettlement(t *testing.T) {
	e := newEstate(t)
	e.overruleAnOrder()
	e.loseSite()
	m := e.machines[0]
	e.Must(os.Rename(m.Layout.ProcessKeys(m.node), e.Layout.ProcessKeys(m.node)))
	file := filepath.Join(t.TempDir(), "settlement.json")
	e.Succeeds("call bank/echo port/echo --detach --key open", "saved")
	e.OK("admin", "peer", "suspend", "bank", "port")
	e.OK("admin", "settlement", "draft", "bank", "port", file)
	e.OK("admin", "settlement", "sign", "port", file)
}

// The restore ends after it has given the nodes the order's block, and before they have entered the generation. The
// validators that the block seats have no gates yet.
func TestAReseatThatWasCutShortIsRunAgainWithoutTheOperatorsWord(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Stop("relay-0", "relay-1", "port.node2", "port.node3", "port.node0", "port.node1")
	keys := []string{w.validatorKey(0), w.validatorKey(1)}
	for _, node := range portNodes[2:] {
		w.Must(os.RemoveAll(filepath.Join(w.Layout.ProcessKeys(node), "validators")))
		keys = append(keys, strings.TrimSpace(w.OK("member", "key", node)))
	}
	order := filepath.Join(t.TempDir(), "order.json")
	w.OK("admin", "reseat", "port", order, "--validators", strings.Join(keys, ","))
	latest := slices.MaxFunc(portNodes, func(a, b string) int {
		return lastBlock(w.Operator, w.Layout.NodeData(a)) - lastBlock(w.Operator, w.Layout.NodeData(b))
	})
	restore := "restore port " + w.Layout.NodeData(latest) + " --order " + order
	w.Expect(restore, 0, "Restored port")
	for _, node := range portNodes {
		w.Must(os.Remove(filepath.Join(w.Layout.NodeData(node), generation.File)))
		w.Must(os.Remove(filepath.Join(w.Layout.NodeState(node), generation.File)))
	}

	w.Expect(restore, 0, "Restored port")
	w.Stop("port.gateway0")
	w.Start()
	w.reconnect(strings.Join(keys, ","))
}
