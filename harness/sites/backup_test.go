package sites_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/netfile"
)

// readsAlike checks that a copy of port lists what the ledger listed, and proves an outcome and a verdict.
func (w *world) readsAlike(from string, listings map[string]string, verdict []string) {
	w.Helper()
	for line, live := range listings {
		if stored := w.OK(append(strings.Fields(line), "--from", from)...); stored != live || live == "" {
			w.Fatalf("%s from %s gave\n%s\nand the ledger gave\n%s", line, from, stored, live)
		}
	}
	file := filepath.Join(w.TempDir(), "proof")
	var validators []string
	for _, key := range w.Network.Ledger("port").Validators {
		validators = append(validators, key.String())
	}
	for _, args := range [][]string{{"port/books", "0-0-0"}, {"port/echo", "last"}, verdict} {
		w.OK(append([]string{"proof", "--from", from, "--out", file}, args...)...)
		w.Expect("verify "+file+" --signatures-only --validators "+strings.Join(validators, ","), 0, "executed")
	}
	w.Expect("proof port/echo unknown --from "+from, 1, "no call is saved")
	w.Expect("calls port/ecko --from "+from, 1, "no service ecko")
	w.Expect("calls port/echo --until 2999-01-01 --from "+from, 1, "not complete")
}

// backUpAll returns once a backup has an idle ledger's last block.
func (w *world) backUpAll(dir string) {
	w.Helper()
	w.Until("the backup is level", func() bool {
		var copied struct{ Height uint64 }
		w.Decode(w.OK("backup", "port", dir, "--json"), &copied)
		return copied.Height == w.height()
	})
}

func TestABackupAndTheArchiveAreReadAndRestoredWithNoLedger(t *testing.T) {
	t.Parallel()
	archive, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	bucket, err := buckettest.Start(archive, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	w := start(t, func(port *netfile.LedgerPlan) {
		port.Archive, port.ArchiveVersioned, port.OffSite = bucket.URL, true, true
	})
	w.Eventually("call bank/echo port/echo --key first", "executed")
	f := w.flow("port", "bank", 5)
	w.Until("a span is archived", func() bool {
		return w.height() > 70 && w.Metric("port.node0", "ferry_history_unarchived_blocks") < 64
	})
	// The copy is made under load, and with a validator down.
	w.Stop("port.node3")
	w.Expect("backup port "+backup, 0, "Checked every block")
	w.Expect("backup port "+w.Layout.Keys, 1, "has other files")
	w.Expect("backup port "+w.Layout.NodeData("port.node3"), 1, "own data directory")
	f.check()
	w.Eventually("call port/echo bank/echo --key last", "executed")

	listings := map[string]string{}
	middle := strings.Fields(strings.Split(w.OK("calls", "port/books"), "\n")[100])[0]
	for _, line := range []string{
		"calls port/books", "calls port/echo --json", "calls port/echo --incoming --peer bank/echo",
		"calls port/books --verdict rolled-back --since " + middle, "calls port/books --until " + middle,
	} {
		listings[line] = w.OK(strings.Fields(line)...)
	}
	decided := strings.Fields(listings["calls port/echo --incoming --peer bank/echo"])
	verdict := []string{"port/echo", "--caller", "bank/echo", "--index", "1", "--height", decided[len(decided)-1]}
	w.Until("the backup and the archive have the last block", func() bool {
		w.OK("backup", "port", backup)
		_, _, inBackup := w.Try("proof", "port/echo", "last", "--from", backup)
		_, _, inArchive := w.Try("proof", "port/echo", "last", "--from", "archive")
		return inBackup == 0 && inArchive == 0
	})
	w.backUpAll(backup)
	w.destroy(false)
	w.readsAlike("archive", listings, verdict)
	if _, said, _ := w.Try("calls", "port/echo", "--from", "archive"); strings.Contains(said, "missing") {
		t.Errorf("an archive with off-site blocks is in doubt: %s", said)
	}
	bucket.Down.Store(true)
	w.readsAlike(backup, listings, verdict)
	w.Expect("backup port --wait 1s "+filepath.Join(t.TempDir(), "other"), 1, "not complete")

	bucket.Down.Store(false)
	w.Expect("restore port "+backup, 0, "Restored port")
	w.Start()
	w.Eventually("call port/echo bank/echo --key restored", "executed", "index 2")

	// A backup follows its ledger into the next generation.
	w.Expect("backup port "+backup, 0, "Checked every block")
}

func TestARepeatedBackupKeepsItsHistoryIfTheArchiveHasAnother(t *testing.T) {
	backup := filepath.Join(t.TempDir(), "backup")
	w, lostHeight := loseAPayment(t, func(w *world) { w.backUpAll(backup) })
	w.Stop("bank.node0")
	w.Start("mint.node0")
	w.startPort()
	w.Until("the archive has the span of the lost blocks", func() bool {
		w.Try("call", "port/echo", "mint/echo", "--detach", "--wait", "1s")
		return w.height() > lostHeight+70 && w.Metric("port.node0", "ferry_history_unarchived_blocks") < 64
	})
	w.Expect("backup port "+backup, 1, "another history than the archive's")
	w.Expect("calls port/echo --from "+backup, 0, "payment")
}
