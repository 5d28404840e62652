package documents_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func (w *world) parts(ledger string) []string {
	parts, _ := filepath.Glob(filepath.Join(w.store(ledger), "echo", "*",
		"[0-9]*.????????????????????????????????????????????????????????????????"))
	return parts
}

// rot flips a file's first byte as a disk would, which no listing shows. Doing it again mends the file.
func (w *world) rot(path string) {
	info, err := os.Stat(path)
	w.Must(err)
	content, err := os.ReadFile(path)
	w.Must(err)
	content[0] ^= 0xff
	w.Must(errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime())))
}

func TestA3ATransferGoesOnThroughTheLossOfEachProcessOnItsPath(t *testing.T) {
	t.Parallel()
	w := start(t, func(port, _ *member) { port.Engine, port.BlockMS = netfile.Comet, 100 })
	content := random(200 * mib)
	killed, least := sync.OnceFunc(func() { w.Process("port.gateway0").Kill() }), int64(len(content))
	reached := false
	attachment, err := w.port.Upload(w.Ctx, client.Document{
		Service: "echo", Content: bytes.NewReader(content), Progress: func(sent int64) {
			if reached {
				least = min(least, sent)
			} else if reached = sent > 100*mib; reached {
				killed()
			}
		},
	})
	if w.Must(err); least < 50*mib {
		t.Errorf("the upload went back to byte %d", least)
	}
	w.Revive("port.gateway0")
	saved, err := w.port.Send(w.Ctx, client.Call{From: "echo", To: "customs/echo",
		Attachments: []*client.Attachment{attachment}})
	w.Must(err)
	w.Pause(w.Process("port.gateway1"))
	w.Process("port.node0").Kill()
	for i, name := range []string{"relay-0", "customs.gateway0", "customs.gateway1", "port.gateway0", "customs.node0"} {
		w.Until("more has arrived", func() bool { return len(w.parts("customs")) > 10*i })
		w.Revive(name)
	}
	w.Process("port.gateway1").Kill()
	if status, err := w.port.Await(w.Ctx, "echo", saved); err != nil ||
		status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Fatalf("the call ended as %v, %v", status, err)
	}
	w.expectContent(w.customs, attachment.Id, content)
}

func TestA3DamagedBytesAreNeverServedOrTaken(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	content := random(100)
	attachments := w.upload(w.port, content)
	w.rot(w.parts("port")[0])
	call := client.Call{From: "echo", To: "customs/echo", Attachments: attachments, Timeout: 2 * time.Second}
	if w.expectEnd(call, ferryv1.Reason_REASON_EXPIRED, ""); w.parts("customs") != nil {
		t.Errorf("customs has stored %v", w.parts("customs"))
	}
	_, err := w.port.Download(w.Ctx, "echo", attachments[0].Id, io.Discard)
	w.expectRefusal(err, ferryv1.Cause_CAUSE_HISTORY_LOST)
	_, err = w.port.Send(w.Ctx, call) // The damage is known by now.
	w.expectRefusal(err, ferryv1.Cause_CAUSE_NOT_FOUND)
	w.rot(w.parts("port")[0])
	call.Timeout = 0
	w.expectEnd(call, 0, "")
}

func TestA3AMemberWithNoStoreSaysSo(t *testing.T) {
	t.Parallel()
	absent := filepath.Join(t.TempDir(), "unmounted")
	w := start(t, func(_, customs *member) { customs.Documents = absent })
	saved, err := w.port.Send(w.Ctx,
		client.Call{From: "echo", To: "customs/echo", Key: "k", Attachments: w.upload(w.port, random(10))})
	w.Must(err)
	w.Eventually("trace k", "the directory of documents cannot be used")
	w.Must(os.Mkdir(absent, 0o700))
	if status, err := w.port.Await(w.Ctx, "echo", saved); err != nil ||
		status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
		t.Fatalf("once the store is back, the call ends as %v, %v", status, err)
	}
}

func TestA5AnErasureReachesABucketsOldVersions(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	bucket, s3 := miniotest.Start(t, disk, bucketUser, bucketPassword)
	if err := s3.EnableVersioning(t.Context(), miniotest.Bucket); err != nil {
		t.Fatal(err)
	}
	w := start(t, func(port, customs *member) { port.Documents, customs.Documents = bucket, bucket })
	content, kept := random(2*mib+100), random(100)
	id, other := w.send("k", content), w.send("other", kept)
	w.expectContent(w.customs, id, content)
	// Two gateways may write the same part, and an operator may delete one in the ordinary way.
	for object := range s3.ListObjects(w.Ctx, miniotest.Bucket,
		minio.ListObjectsOptions{Prefix: "customs/echo/", Recursive: true}) {
		if !strings.Contains(object.Key, id) && object.Size < mib {
			continue
		}
		_, err := s3.CopyObject(w.Ctx, minio.CopyDestOptions{Bucket: miniotest.Bucket, Object: object.Key,
			ReplaceMetadata: true},
			minio.CopySrcOptions{Bucket: miniotest.Bucket, Object: object.Key})
		w.Must(err)
		w.Must(s3.RemoveObject(w.Ctx, miniotest.Bucket, object.Key, minio.RemoveObjectOptions{}))
	}
	if w.holders(filepath.Join(disk, miniotest.Bucket, "customs"), content) == nil {
		t.Fatal("the search does not find the old versions")
	}
	for _, c := range []*client.Client{w.port, w.customs} {
		_, err := c.Erase(w.Ctx, "echo", id)
		w.Must(err)
	}
	if left := w.holders(filepath.Join(disk, miniotest.Bucket), content); left != nil {
		t.Errorf("the bucket still has %v", left)
	}
	// MinIO has moved them to a trash of its own, which no request can reach, and empties that minutes later.
	w.expectContent(w.customs, other, kept)
}

func (w *world) replace(dir, with string) {
	w.Must(os.RemoveAll(dir))
	w.Must(os.CopyFS(dir, os.DirFS(with)))
}

func TestA5AnErasureSurvivesARestoreOfTheStoreOrOfTheLedger(t *testing.T) {
	t.Parallel()
	w := start(t, func(_, customs *member) { customs.Engine, customs.BlockMS = netfile.Comet, 100 })
	content := random(mib + 32)
	id := w.send("k", content)
	store, ledger := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "ledger")
	w.replace(store, w.store("customs"))
	// A ledger may not go back past a block that its peer has seen.
	w.Stop("port.node0")
	w.OK("admin", "document-quota", "customs", "port", "1GiB") // A backup may lack the last block.
	w.OK("backup", "customs", ledger)
	_, err := w.customs.Erase(w.Ctx, "echo", id)
	w.Must(err)

	w.Stop("customs.gateway0", "customs.gateway1")
	w.replace(w.store("customs"), store)
	w.Start("customs.gateway0", "customs.gateway1")
	_, err = w.customs.Describe(w.Ctx, "echo", id)
	w.expectRefusal(err, ferryv1.Cause_CAUSE_ERASED)
	w.Until("the erasure is done again", func() bool { return w.holders(w.store("customs"), content) == nil })

	w.Stop("customs.gateway0", "customs.gateway1")
	for _, node := range w.Network.Ledger("customs").Nodes {
		w.Stop(node.Name)
	}
	w.restore("customs", ledger)
	restored := w.Client("customs")
	for erasure, err := range restored.ListErasures(w.Ctx, "echo") {
		t.Fatalf("the ledger has not gone back: %v, %v", erasure, err)
	}
	_, err = restored.Describe(w.Ctx, "echo", id)
	w.expectRefusal(err, ferryv1.Cause_CAUSE_ERASED)
	w.expectEnd(client.Call{From: "echo", To: "customs/echo", Attachments: []*client.Attachment{{Id: id}}},
		ferryv1.Reason_REASON_FAILED, "document_erased")
	if left := w.holders(w.store("customs"), content); left != nil {
		t.Errorf("the restored ledger has fetched the document again: %v", left)
	}
}

func (w *world) restore(ledger, backup string) {
	for _, node := range w.Network.Ledger(ledger).Nodes {
		w.Must(os.RemoveAll(filepath.Join(w.Layout.Data, node.Name)))
		for _, trace := range testnet.Traces(node.Key) {
			w.Must(os.Remove(trace))
		}
		for _, name := range []string{"watermark", "last-signed", "last-passed", hindsight.File} {
			w.Must(os.RemoveAll(filepath.Join(w.Layout.ProcessKeys(node.Name), name)))
		}
	}
	for _, gateway := range w.Network.Ledger(ledger).Gateways {
		w.Must(os.RemoveAll(w.Layout.SeenFile(gateway.Name)))
	}
	w.OK("restore", ledger, backup, "--old-validators-gone")
	w.Start()
}

func TestWhatNoCallHasNamedIsSweptAfterADay(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	named, unnamed, young, cut := random(100), random(100), random(100), random(mib)
	id, swept := w.send("k", named), w.upload(w.port, unnamed)
	curl{world: w}.expect(400, "PUT", "/documents?service=echo&upload=0123456789012345678901&sha256="+id, cut)
	w.Must(filepath.WalkDir(w.store("port"), func(path string, _ fs.DirEntry, _ error) error {
		return os.Chtimes(path, time.Time{}, time.Now().Add(-25*time.Hour))
	}))
	fresh := w.upload(w.port, young)
	if len(w.parts("port")) != 4 {
		t.Fatalf("the store has %v", w.parts("port"))
	}
	w.Revive("port.gateway1")
	w.Until("only the young upload is loose", func() bool {
		loose, _ := os.ReadDir(filepath.Join(w.store("port"), "~loose", "echo"))
		return len(loose) == 1
	})
	if len(w.parts("port")) != 2 {
		t.Errorf("the store has %v", w.parts("port"))
	}
	w.expectContent(w.port, id, named)
	w.expectContent(w.port, fresh[0].Id, young)
	w.Expect("document erasures port/echo", 0, swept[0].Id, "~sweep")
	// This gateway still remembers the upload.
	_, err := w.port.Send(w.Ctx, client.Call{From: "echo", To: "customs/echo", Attachments: swept})
	w.expectRefusal(err, ferryv1.Cause_CAUSE_ERASED)
}

// fullBucket has no object, and takes none.
func fullBucket(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	switch query := r.URL.Query(); {
	case r.Method == http.MethodPut:
		http.Error(w, "<Error><Code>XMinioStorageFull</Code></Error>", http.StatusInsufficientStorage)
	case query.Has("location"):
		_, _ = io.WriteString(w, "<LocationConstraint/>")
	case query.Has("prefix"):
		_, _ = io.WriteString(w, "<ListBucketResult/>")
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func TestA3AFullStoreRefusesUploadsAndHoldsUpOnlyCallsWithDocuments(t *testing.T) {
	t.Parallel()
	full := httptest.NewServer(http.HandlerFunc(fullBucket))
	t.Cleanup(full.Close)
	w := start(t, func(port, _ *member) { port.Documents = full.URL + "/documents" })
	curl{world: w}.expect(http.StatusInsufficientStorage, "PUT", "/documents?service=echo", random(100))
	w.Expect("call customs/echo port/echo --key k --detach --attach "+w.file("bill", random(100)), 0, "saved")
	w.Eventually("trace k", "for its document", "no space")
	w.Expect("call customs/echo port/echo --lane 1", 0, "executed")
}
