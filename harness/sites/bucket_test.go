package sites_test

import (
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
)

var (
	destructions = flag.Int("destructions", 2, "how often every disk is destroyed")
	burst        = flag.Int("burst", 10, "how many calls each of eight lanes sends at once, in each direction")
	callsBefore  = flag.Int64("calls-before", 0, "how many calls come before the first destruction")
	lifetime     = flag.Duration("lifetime", 4*time.Minute, "when a test has hung")
)

func TestOffSiteBlocksOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	bucket, _ := startMinIO(t)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	out, in := w.flow("port", "bank", *burst), w.flow("bank", "port", *burst)
	w.Until("the ledger has a past", func() bool { return out.count.Load()+in.count.Load() >= *callsBefore })
	seed, prober := rand.Uint64(), w.Client("port")
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for round := range *destructions {
		// The moment may come before the new generation has a checkpoint.
		if round == 0 || random.IntN(4) > 0 {
			out.moves(*burst)
			in.moves(*burst)
			time.Sleep(time.Duration(random.Int64N(int64(*destructions) * int64(time.Second) / 2)))
		}
		w.destroy(round%2 == 1)
		began := time.Now()
		said := strings.Fields(w.OK("restore", "port"))
		restored := time.Since(began)
		w.Start()
		w.Until("port serves again", func() bool {
			_, err := prober.Call(w.Ctx, client.Call{From: "echo", To: "bank/echo"})
			return err == nil
		})
		t.Logf("after %d calls: restored to block %s in %v, and a new call ended after %v",
			out.count.Load()+in.count.Load(), said[4], restored, time.Since(began))
	}
	out.stop()
	in.check()
	out.check()
	w.Eventually("doctor", "Found 0 problems")
}

// inDirectory starts port with an archive whose files a test can reach.
func inDirectory(t *testing.T, offSite bool) (w *world, archive string) {
	archive = t.TempDir()
	return start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = archive, offSite }), archive
}

// fill returns once the archive has a checkpoint that follows a whole span, and a call after that.
func (w *world) fill(archive string) {
	w.Helper()
	f := w.flow("port", "bank", 1)
	w.Until("a span is archived", func() bool {
		return w.height() > 70 && w.Metric("port.node0", "ferry_history_unarchived_blocks") < 64
	})
	// Without its first checkpoint, the archive needs another.
	w.Must(errors.Join(w.each(archive, "port.recovery/*/c*", os.Remove), w.each(archive, "port.recovery/*/b*/h*0003.*",
		os.Remove)))
	for _, node := range portNodes {
		w.Revive(node)
	}
	w.Until("there is a later checkpoint", func() bool {
		return w.Metric("port.node3", "ferry_offsite_checkpoint_height") > 70
	})
	f.stop()
	w.Eventually("call port/echo bank/echo --key last", "executed")
}

// objects lists those of an archive that match. A file whose name ends in .new is an upload that has not finished.
func objects(archive, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(archive, pattern))
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".new") })
}

func (w *world) each(dir, pattern string, do func(path string) error) (err error) {
	paths := objects(dir, pattern)
	if len(paths) == 0 {
		w.Fatalf("nothing in the archive is named %s", pattern)
	}
	for _, path := range paths {
		err = errors.Join(err, do(path))
	}
	return err
}

// whilePaused keeps port's nodes from renaming or deleting files meanwhile.
func (w *world) whilePaused(do func()) {
	w.Helper()
	nodes := w.Network.Ledger("port").Nodes
	for _, node := range nodes {
		w.Pause(w.Process(node.Name))
	}
	do()
	for _, node := range nodes {
		w.Must(w.Process(node.Name).Signal(syscall.SIGCONT))
	}
}

func flipAByte(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[len(content)/4] ^= 1
	return os.WriteFile(path, content, 0o600)
}

// refuses checks that a restore names a cause, and leaves no file in the nodes' data directories.
func (w *world) refuses(causes ...string) {
	w.Helper()
	w.Expect("restore port", 1, causes...)
	w.Must(filepath.WalkDir(w.Layout.Data, func(path string, entry fs.DirEntry, err error) error {
		if strings.Contains(path, "port.node") && !entry.IsDir() {
			w.Errorf("a refusal has left %s", path)
		}
		return err
	}))
}

func TestABadArchiveIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	other, foreign := inDirectory(t, true)
	other.Eventually("call port/echo bank/echo", "executed")
	other.Must(other.Group.Stop())
	w, archive := inDirectory(t, true)
	w.fill(archive)
	stale, sound := filepath.Join(t.TempDir(), "stale"), filepath.Join(t.TempDir(), "sound")
	w.whilePaused(func() { w.copy(archive, stale) })
	w.Eventually("call port/echo bank/echo --key later", "executed")
	w.destroy(false)
	// Any record that came with a checkpoint would make up for a damaged span.
	records := objects(archive, "port.recovery/*/b*/h*0003.*")
	for _, path := range records {
		w.Must(os.Remove(path))
	}
	w.copy(archive, sound)
	use := func(dir string) {
		w.Must(os.RemoveAll(archive))
		w.copy(dir, archive)
	}

	use(t.TempDir())
	w.refuses("no checkpoint and no copy of a block of ledger port")
	use(foreign)
	w.refuses("written with another key", "is this ledger's")
	use(stale)
	w.refuses("bank.node0 holds an attestation of block")
	for pattern, cause := range map[string]string{
		"port.recovery/*/s*/p*": "/p000000.", "port.recovery/*/c*": "/c0000", "port/00000000/*.blocks": ".blocks",
		"port.recovery/*/b*/h*": "/h0000",
	} {
		use(sound)
		w.Must(w.each(archive, pattern, flipAByte))
		w.refuses(cause, "damaged")
	}

	// One validator's copies are all wrong, and the others' make up for them.
	use(sound)
	copies := objects(archive, "port.recovery/*/b*/h*")
	w.Must(w.each(archive, "port.recovery/*/b*/h*"+filepath.Ext(copies[0]), flipAByte))
	w.Expect("restore port", 0, "Restored port")
	w.Start()
	w.Succeeds("calls port/echo", "last", "later")
	w.Eventually("call port/echo bank/echo --key restored", "executed", "index 3")

	// These nodes have no log of the early blocks, so a backup copies their state, and the history apart from it.
	backup := filepath.Join(t.TempDir(), "backup")
	w.Expect("backup port "+backup, 0, "Checked every block")
	w.Expect("calls port/books --from "+backup, 0, "0-0-0")
	w.Must(w.each(backup, "ledger/history", flipAByte))
	w.Expect("backup port "+backup, 1, "check the copy", "corrupt")
}

func TestWithoutOffSiteBlocksARestoreNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, false)
	w.fill(archive)
	var call struct {
		Settled uint64 `json:"settled_height"`
	}
	w.Decode(w.OK("call", "port/echo", "bank/echo", "--key", "last", "--json"), &call)
	w.Until("node0 has the last outcome", func() bool { return call.Settled > 0 && w.height() >= call.Settled })
	// An acknowledgement may yet make another block, which bank must not see unless the archive has it.
	w.Stop("relay-0", "relay-1")
	w.Until("the archive has the last block", func() bool {
		var last uint64
		for _, node := range w.Network.Ledger("port").Nodes {
			last = max(last, uint64(w.Metric(node.Name, "ferry_ledger_height")))
		}
		copies := objects(archive, "port.recovery/*/b*/h*")
		return strings.Contains(copies[len(copies)-1], "0"+strconv.FormatUint(last, 10)+".")
	})
	w.destroy(false)
	w.Expect("calls port/echo --from archive", 0, "last", "later ones may be missing")
	w.Expect("proof port/echo unknown --from archive", 1, "no call is saved", "later ones may be missing")
	w.refuses("later ones may be missing", "--accept-loss")
	w.Expect("restore port --old-validators-gone --accept-loss", 0, "Restored port", "You have accepted")
	w.Start()
	w.Eventually("call port/echo bank/echo --key restored", "executed", "index 2")
	w.Eventually("doctor", "Found 0 problems")
}

func TestNoCallIsSavedWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Must(os.Rename(archive, archive+".away"))
	w.Expect("call port/echo bank/echo --detach --key held --wait 2s", 1)
	w.Revive("port.node1")
	w.Eventually("doctor", "to copy block")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("call port/echo bank/echo --key held", "executed", "index 2")
	w.Eventually("doctor", "Found 0 problems")
}

// A node that starts with an unattested block answers nothing, so it has only its refusal in which to say why.
func TestNodesThatStartWhileABlockWaitsForTheArchiveSaySo(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Must(os.Rename(archive, archive+".away"))
	key := "held"
	w.Until("every node waits for the archive", func() bool {
		w.Try("call", "port/echo", "bank/echo", "--detach", "--key", key, "--wait", "1s")
		said, _, _ := w.Try("doctor")
		waiting := strings.Count(said, "to copy block")
		if waiting > 0 && waiting < len(portNodes) { // The archive may have gone between two copies of one block.
			w.Must(os.Rename(archive+".away", archive))
			w.Eventually("call port/echo bank/echo --key "+key, "executed")
			w.Must(os.Rename(archive, archive+".away"))
			key += "-again"
		}
		return waiting == len(portNodes)
	})
	w.Stop(portNodes...)
	w.Start(portNodes...)
	w.Eventually("doctor", "does not answer: it has waited since", "to copy block", "the archive's object")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("call port/echo bank/echo --key "+key, "executed")
}

func TestABackupIsRefusedIfOnlyTheArchiveHasSeenALaterCall(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Stop("relay-0", "relay-1", "bank.node0")
	// Bank has seen no block after this one, which the backup then passes.
	seen, backup := w.height()+1, filepath.Join(t.TempDir(), "backup")
	w.Until("the backup has all that bank has seen", func() bool {
		var copied struct{ Height uint64 }
		w.Decode(w.OK("backup", "port", backup, "--json"), &copied)
		return copied.Height >= seen
	})
	w.Expect("call port/echo bank/echo --detach --key unseen", 0, "saved")
	w.destroy(false)
	w.Start("bank.node0")
	w.Expect("restore port "+backup, 1, "port.archive", "it has a copy of block")
	w.Expect("restore port", 0)
	w.Start()
	w.Eventually("trace unseen", "executed")
}

// A faulty node deletes the folder, in a bucket that keeps versions.
func TestARestoreReadsWhatWasDeleted(t *testing.T) {
	t.Parallel()
	bucket, s3 := startMinIO(t)
	if err := s3.EnableVersioning(t.Context(), "ferry"); err != nil {
		t.Fatal(err)
	}
	w := start(t, func(port *netfile.LedgerPlan) {
		port.Archive, port.ArchiveVersioned, port.OffSite = bucket, true, true
	})
	f := w.flow("port", "bank", 1)
	w.Until("there is a checkpoint", func() bool {
		return w.Metric("port.node1", "ferry_offsite_checkpoint_height") > 0
	})
	w.destroy(false)
	deleted, all := 0, minio.ListObjectsOptions{Prefix: "archive/port.recovery", Recursive: true}
	for object := range s3.ListObjectsIter(w.Ctx, "ferry", all) {
		w.Must(errors.Join(object.Err, s3.RemoveObject(w.Ctx, "ferry", object.Key, minio.RemoveObjectOptions{})))
		deleted++
	}
	if deleted == 0 {
		t.Fatal("the folder was empty")
	}
	w.Expect("restore port --old-validators-gone", 0, "Restored port")
	w.Start()
	f.moves(1)
	f.check()
}

// loseArchiveUnderLoad moves it away once a restore would need many blocks after its checkpoint.
func loseArchiveUnderLoad(t *testing.T) (*world, string, *flow) {
	w, archive := inDirectory(t, true)
	f := w.flow("port", "bank", 1)
	w.Until("a checkpoint is behind", func() bool {
		checkpoint := uint64(w.Metric("port.node0", "ferry_offsite_checkpoint_height"))
		return checkpoint > 0 && w.height() > checkpoint+20
	})
	w.Must(os.Rename(archive, archive+".away"))
	return w, archive, f
}

// The validators wait to copy a block when they are restarted, so no copy has the attestation of the one before.
func TestGoingOnWithoutTheArchiveLeavesItWhole(t *testing.T) {
	t.Parallel()
	w, archive, f := loseArchiveUnderLoad(t)
	w.Eventually("doctor", "to copy block")
	offSite, err := os.ReadFile(w.Layout.File)
	w.Must(err)
	w.Must(os.WriteFile(w.Layout.File, bytes.ReplaceAll(offSite, []byte("off_site = true\n"), nil), 0o600))
	for _, node := range w.Network.Ledger("port").Nodes {
		w.Revive(node.Name)
	}
	w.Eventually("call port/echo bank/echo --key meanwhile", "executed")
	f.stop()
	// No further block is made, which would bring a checkpoint that spans the gap.
	w.Stop("relay-0", "relay-1")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("calls port/echo --from archive", "meanwhile")
}

// The read stores the block that was only decided, while the attestation of the one before is lost.
func TestReadingNodesAfterAPowerCutLeavesTheArchiveWhole(t *testing.T) {
	t.Parallel()
	w, archive, f := loseArchiveUnderLoad(t)
	w.Until("a block is decided", func() bool {
		log, _ := os.ReadFile(w.Layout.Log("port.node0"))
		return bytes.Contains(log, []byte("cannot copy a block")) || bytes.Contains(log, []byte("cannot write a"))
	})
	w.kill(w.portProcesses())
	w.Must(os.Rename(archive+".away", archive))
	for _, node := range w.Network.Ledger("port").Nodes {
		w.loseLastAttestation(node.Name)
		w.Try("calls", "port/echo", "--from", w.Layout.NodeData(node.Name))
	}
	w.Start()
	w.Eventually("call port/echo bank/echo --key afterwards", "executed")
	f.stop()
	w.Eventually("calls port/echo --from archive", "afterwards")
}

// The third validator has the last block's attestation, and so never signs that block again.
func TestAReseatGoesOnFromABlockWhoseAttestationOnlyTheRestoredNodesLack(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Stop("relay-0", "relay-1")
	// No block is made without two of them, and the first sees any that was under way.
	w.Stop("port.node1", "port.node3")
	w.Until("the other two are level", func() bool {
		return uint64(w.Metric("port.node2", "ferry_ledger_height")) == w.height()
	})
	w.Stop("port.node2", "port.node0")
	w.loseLastAttestation("port.node0")
	validators := w.validatorKey(0) + "," + w.validatorKey(1) + "," + w.validatorKey(2)
	order, third := filepath.Join(t.TempDir(), "order.json"), w.Layout.ProcessKey("port.node2")
	w.OK("admin", "reseat", "port", order, "--validators", validators)
	w.Must(os.Rename(third, third+".away"))
	w.Must(os.RemoveAll(w.Layout.NodeData("port.node1")))
	w.Expect("restore port "+w.Layout.NodeData("port.node0")+" --order "+order, 0, "Restored port")
	w.Must(os.Rename(third+".away", third))
	w.Start()
	w.Succeeds("call port/echo bank/echo --detach --key afterwards", "saved")
}

// loseLastAttestation does to a stopped node what a power cut may.
func (w *world) loseLastAttestation(node string) {
	history := filepath.Join(w.Layout.NodeData(node), "ledger", "history")
	info, err := os.Stat(history)
	w.Must(err)
	w.Must(os.Truncate(history, info.Size()-1))
}
