package sites_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func (w *world) validatorKey(node int) string {
	w.Helper()
	return w.Network.Ledger("port").Validators[node].String()
}

func (w *world) named(names ...string) []netfile.Process {
	return slices.DeleteFunc(w.Network.Processes(), func(p netfile.Process) bool {
		return !slices.Contains(names, p.Name)
	})
}

// reconnect has bank's admin agree to port's new validators.
func (w *world) reconnect(validators string) {
	w.Helper()
	w.Succeeds("call port/echo bank/echo --detach --key waits", "saved")
	w.Expect("call port/echo bank/echo --key waits --wait 2s", 1)
	w.Expect("admin peer trust bank port --validators "+validators, 0)
	w.Expect("admin peer reseal port bank", 0)
	w.Eventually("call port/echo bank/echo --key waits", "executed")
}

func TestTwoValidatorsAreLostWithTheirKeys(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	out, in := w.flow("port", "bank", *burst), w.flow("bank", "port", *burst)
	out.moves(*burst)
	in.moves(*burst)
	// The survivors have a block that is decided, and that the lost validators never attested.
	w.Must(os.Rename(archive, archive+".away"))
	w.Until("too few validators can sign a block", func() bool {
		failing := 0
		for _, node := range w.Network.Ledger("port").Nodes {
			log, _ := os.ReadFile(w.Layout.Log(node.Name))
			if text := string(log); strings.Contains(text, "cannot copy a block") ||
				strings.Contains(text, "cannot write a checkpoint") {
				failing++
			}
		}
		return failing >= 2
	})
	w.kill(w.portProcesses())
	w.Must(os.Rename(archive+".away", archive))
	for _, node := range []string{"port.node2", "port.node3"} {
		w.Must(os.RemoveAll(w.Layout.NodeData(node)))
		w.Must(os.RemoveAll(w.Layout.ProcessKeys(node)))
	}

	validators, order := w.validatorKey(0)+","+w.validatorKey(1), filepath.Join(t.TempDir(), "order.json")
	w.Expect("admin reseat port "+order+" --validators "+validators, 0, "signatures: 1")
	// The other survivor is on another machine, and needs only the network file.
	latest, other := w.survivors()
	w.Must(os.Rename(w.Layout.ProcessKey(other), w.Layout.ProcessKey(other)+".away"))
	restore := func(order string) string { return "restore port " + w.Layout.NodeData(latest) + " --order " + order }
	signed, err := os.ReadFile(order)
	w.Must(err)
	unsigned, _, _ := strings.Cut(string(signed), `"signatures"`)
	w.Must(os.WriteFile(order+".unsigned", []byte(unsigned+`"signatures": {}}`), 0o600))
	w.Expect(restore(order+".unsigned"), 1, "0 of the ledger's admins have signed")
	w.Stop("bank.node0")
	w.Expect(restore(order), 1, "not every witness has said", "bank")
	w.Start("bank.node0")
	w.OK("proceed", "bank", "--without", "port")
	w.Expect(restore(order), 0, "Restored port")
	w.Must(os.Rename(w.Layout.ProcessKey(other)+".away", w.Layout.ProcessKey(other)))
	w.Start()
	w.reconnect(validators)
	out.moves(*burst)
	in.moves(*burst)

	// A node with a new disk takes the block that the new validators attested for themselves.
	w.lose(w.named("port.node1"), true)
	w.Start()
	out.moves(*burst)
	out.stop()
	in.check()
	out.check()
	w.Expect("backup port "+filepath.Join(t.TempDir(), "backup"), 0, "Checked every block")
	proof := filepath.Join(t.TempDir(), "proof")
	w.OK("proof", "port/echo", "waits", "--out", proof)
	w.Expect("verify "+proof, 0, "executed")
}

// survivors names the first two nodes, beginning with the one that has more.
func (w *world) survivors() (latest, behind string) {
	last := func(node string) int { return lastBlock(w.Operator, w.Layout.NodeData(node)) }
	if last("port.node1") > last("port.node0") {
		return "port.node1", "port.node0"
	}
	return "port.node0", "port.node1"
}

func TestEveryDiskAndValidatorKeyIsLost(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	out, in := w.flow("port", "bank", *burst), w.flow("bank", "port", *burst)
	out.moves(*burst)
	in.moves(*burst)
	w.destroy(false)
	var keys []string
	for i, node := range w.Network.Ledger("port").Nodes {
		w.Must(os.RemoveAll(w.Layout.SigningKeys(w.Network.Ledger("port"), i)))
		var made struct{ Key string }
		w.Decode(w.OK("member", "key", node.Name, "--json"), &made)
		keys = append(keys, made.Key)
	}
	validators, order := strings.Join(keys, ","), filepath.Join(t.TempDir(), "order.json")
	w.Expect("admin reseat port "+order+" --validators "+validators, 0)
	w.Expect("restore port --order "+order, 0, "Restored port")
	w.Start()
	w.reconnect(validators)
	out.moves(*burst)

	// The archive serves the new validators too.
	w.destroy(true)
	w.Expect("restore port", 0, "Restored port")
	w.Start()
	out.moves(*burst)
	out.stop()
	in.check()
	out.check()
	w.Eventually("doctor", "Found 0 problems")
}
