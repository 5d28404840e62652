// Package documents_test tries documents from end to end, on networks of real processes.
package documents_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const bucketUser, bucketPassword = "documents", "only-for-this-test"

func TestMain(m *testing.M) {
	_, _ = os.Setenv(blob.AccessKeyVariable, bucketUser), os.Setenv(blob.SecretKeyVariable, bucketPassword)
	testnet.Main(m, nil)
}

// world has the ledgers port and customs, each with two gateways and the services echo and desk, which is a worker's.
type world struct {
	*testnet.Net
	port, customs *client.Client
}

func plan(name string) netfile.LedgerPlan {
	l := testnet.Ledger(name, [2]string{"desk", "worker"})
	l.GatewayCount = 2
	return l
}

// A member is a ledger's plan, and the store that its gateways are given, if any.
type member struct {
	netfile.LedgerPlan
	Documents string
}

func start(t testing.TB, change func(port, customs *member), others ...netfile.LedgerPlan) *world {
	members := map[string]*member{"port": {LedgerPlan: plan("port")}, "customs": {LedgerPlan: plan("customs")}}
	if change != nil {
		change(members["port"], members["customs"])
	}
	n := testnet.StartWith(t, func(p netfile.Process) []string {
		if p.Role != netfile.RoleGateway || members[p.Ledger.Name] == nil || members[p.Ledger.Name].Documents == "" {
			return nil
		}
		return []string{"--documents", members[p.Ledger.Name].Documents}
	}, append(others, members["port"].LedgerPlan, members["customs"].LedgerPlan)...)
	return &world{n, n.Client("port"), n.Client("customs")}
}

const mib = 1 << 20

func random(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

func (w *world) file(name string, content []byte) string {
	path := filepath.Join(w.TempDir(), name)
	w.Must(os.WriteFile(path, content, 0o600))
	return path
}

func (w *world) upload(c *client.Client, content []byte) []*client.Attachment {
	w.Helper()
	attachment, err := c.Upload(w.Ctx, client.Document{Service: "echo", Name: "scan.pdf",
		Content: bytes.NewReader(content)})
	w.Must(err)
	return []*client.Attachment{attachment}
}

// send returns the ID of a document that port's echo has sent to that of customs, once the call is executed.
func (w *world) send(key string, content []byte) string {
	w.Helper()
	attachments := w.upload(w.port, content)
	w.expectEnd(client.Call{From: "echo", To: "customs/echo", Key: key, Attachments: attachments}, 0, "")
	return attachments[0].Id
}

// expectEnd takes the reason zero for a call that is executed.
func (w *world) expectEnd(call client.Call, reason ferryv1.Reason, result string) *ferryv1.CallStatus {
	w.Helper()
	status, err := w.port.Call(w.Ctx, call)
	if err != nil || status.Reason != reason || string(status.Result) != result {
		w.Fatalf("the call ended as %v, %v; want %v with %q", status, err, reason, result)
	}
	return status
}

func (w *world) expectContent(c *client.Client, id string, want []byte) {
	w.Helper()
	var got bytes.Buffer
	if _, err := c.Download(w.Ctx, "echo", id, &got); err != nil || !bytes.Equal(got.Bytes(), want) {
		w.Fatalf("echo reads %d bytes that are not the document's %d: %v", got.Len(), len(want), err)
	}
}

func (w *world) expectRefusal(err error, cause ferryv1.Cause) {
	w.Helper()
	if refusal, is := errors.AsType[*client.Refusal](err); !is || refusal.Cause != cause {
		w.Fatalf("got %v, want a refusal with %v", err, cause)
	}
}

func (w *world) store(ledger string) string { return filepath.Join(w.Layout.Dir, "documents", ledger) }

// holders returns the files under a directory that have the beginning of any part of some content.
func (w *world) holders(dir string, content []byte) []string {
	w.Helper()
	var samples [][]byte
	for part := range slices.Chunk(content, mib) {
		samples = append(samples, part[:min(32, len(part))])
	}
	return w.holdersOfAny(dir, samples)
}

// finished is holders without the files that are still being written. A gateway that has joined a slow transfer may be
// writing a part again when the other has finished the document.
func (w *world) finished(dir string, content []byte) []string {
	w.Helper()
	return slices.DeleteFunc(w.holders(dir, content), func(path string) bool { return filepath.Ext(path) == ".new" })
}

func (w *world) holdersOfAny(dir string, samples [][]byte) (paths []string) {
	w.Helper()
	w.Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var stored []byte
		if err == nil && entry.Type().IsRegular() {
			stored, err = os.ReadFile(path)
		}
		if slices.ContainsFunc(samples, func(sample []byte) bool { return bytes.Contains(stored, sample) }) {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

// work runs a worker for the desk of customs until the test ends.
func (w *world) work(readsAttachments bool, vote func(*ferryv1.Offer) client.Vote) {
	ctx, cancel := context.WithCancel(w.Ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		err := w.customs.Work(ctx, client.Worker{
			Service: "desk", ReadsAttachments: readsAttachments,
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
			Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
				for _, offer := range run.Offers {
					votes = append(votes, vote(offer))
				}
				return votes, nil
			},
		})
		if ctx.Err() == nil {
			w.Errorf("the worker has ended: %v", err)
		}
	}()
	w.Cleanup(func() { cancel(); <-done })
}
