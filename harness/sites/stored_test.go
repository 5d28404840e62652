package sites_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const nobody = 65534

func (w *world) giveAway(dir string) {
	w.Must(filepath.Walk(dir, func(path string, _ fs.FileInfo, _ error) error {
		return os.Chown(path, nobody, nobody)
	}))
}

func (w *world) checkGivenAway(dir, after string) {
	w.Helper()
	w.Must(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
			w.Errorf("after %q, root owns %s", after, path)
		}
		return err
	}))
}

func TestRootLeavesNoFileOfItsOwnInACopyThatItReads(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	w, backup := start(t, func(*netfile.LedgerPlan) {}), filepath.Join(t.TempDir(), "backup")
	w.Eventually("call port/echo bank/echo --key first", "executed")
	w.OK("backup", "port", backup)
	w.giveAway(backup)
	for _, line := range []string{"calls port/echo --from ", "backup port "} {
		w.Expect(line+backup, 0)
		w.checkGivenAway(backup, line)
	}
}

func TestRootLeavesNoFileOfItsOwnWhenItRestoresOnANewMachine(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Succeeds("call port/echo bank/echo --key first", "executed")
	w.Until("there is a checkpoint", func() bool {
		return w.Metric("port.node0", "ferry_offsite_checkpoint_height") > 0
	})
	w.destroy(false)
	machine := testnet.New(t)
	w.Must(os.MkdirAll(filepath.Dir(machine.Layout.ProcessKeys("port.node0")), 0o700))
	w.copy(w.Layout.File, machine.Layout.File)
	w.copy(w.Layout.ProcessKeys("port.node0"), machine.Layout.ProcessKeys("port.node0"))
	w.giveAway(machine.Layout.Dir)
	machine.Expect("restore port", 0)
	w.checkGivenAway(machine.Layout.Dir, "restore")
}

// port's backup has a verdict that the history which was vouched for lacks.
func TestASettlementHeedsNoCopyOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	w, dir := start(t, func(*netfile.LedgerPlan) {}), t.TempDir()
	file, kept, left := filepath.Join(dir, "settlement.json"), filepath.Join(dir, "kept"), filepath.Join(dir, "left")
	w.Succeeds("admin service add port/desk stuck --callers bank/echo")
	w.Expect("admin service set port/desk --stall-limit 1h", 0)
	w.Succeeds("call bank/echo port/desk --detach --key open", "saved")
	w.Eventually("status", "bank/echo -> port/desk")
	w.Succeeds("call bank/echo port/echo --key behind", "executed")
	w.Stop("relay-0", "relay-1")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.editSettlement(file, file, func(s *admin.Settlement) { s.Calls[0].Deadline = time.Time{} }) // It need not wait.
	w.Stop("bank.node0")
	w.OK("backup", "port", kept)
	w.Expect("admin service set port/desk --stall-limit 1s", 0)
	w.Eventually("calls port/desk --incoming", "stalled")
	w.OK("backup", "port", left)
	w.destroy(false)
	w.copy(kept, w.Layout.NodeData("port.node0"))
	w.OK("vouch", "port", "--old-validators-gone")

	sign, vouched := "admin settlement sign port "+file+" --roll-back-rest --from ", w.Layout.NodeData("port.node0")
	w.Expect("calls port/desk --incoming --from "+left, 0, "stalled", "may be of an abandoned history")
	w.Expect(sign+left, 1, left, "may be of an abandoned history")
	// A new machine learns of the vouch from the other copy.
	w.lose(w.named("port.node1", "port.node2", "port.node3"), false)
	w.Must(os.RemoveAll(w.Layout.ProcessKeys("port.node0")))
	w.Expect(sign+left+" --from "+vouched, 1, left, "may be of an abandoned history")
	w.Expect(sign+vouched+" --from "+kept, 0, "With the verdict of port itself: 0")
}

func TestASimulatedLedgersArchiveIsRefused(t *testing.T) {
	t.Parallel()
	o, port := testnet.New(t), testnet.Ledger("port")
	port.Archive = t.TempDir()
	_, err := netfile.Generate(o.Layout, netfile.Plan{Name: "test", Ledgers: []netfile.LedgerPlan{port}, Relays: 1})
	o.Must(err)
	o.Expect("calls port/echo --from archive", 1, "does not run on CometBFT")
}

func TestAnArchiveOfOldBlocksAloneDoesNotPassForAnEmptyOne(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Until("a span is archived", func() bool { return len(objects(archive, "port/*/*.manifest")) > 0 })
	w.destroy(false)
	w.Must(os.RemoveAll(filepath.Join(archive, "port.recovery")))
	w.Expect("calls port/echo --from archive", 1, "only its old blocks", "may have executed calls")
}
