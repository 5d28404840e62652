package sites_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestRootLeavesNoFileOfItsOwnInACopyThatItReads(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	const nobody = 65534
	w, backup := start(t, func(*netfile.LedgerPlan) {}), filepath.Join(t.TempDir(), "backup")
	w.Eventually("call port/echo bank/echo --key first", "executed")
	w.OK("backup", "port", backup)
	w.Must(filepath.Walk(backup, func(path string, _ fs.FileInfo, _ error) error {
		return os.Chown(path, nobody, nobody)
	}))
	for _, line := range []string{"calls port/echo --from ", "backup port "} {
		w.Expect(line+backup, 0)
		w.Must(filepath.Walk(backup, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
				t.Errorf("after %q, root owns %s", line, path)
			}
			return err
		}))
	}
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
