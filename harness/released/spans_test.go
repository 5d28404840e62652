package released_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/storage/catalog"
)

// The steps are those of docs/operate/history.md. Bank's nodes had left their first blocks to the archive.
func TestSpansFromRules4AreArchivedAgainAndOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	n := unpack(t, "testdata/31ec329-comet.tar.xz")
	archive, bucket := serveArchive(t)
	stored := os.DirFS(filepath.Join(n.Layout.Dir, "archive"))
	names, _ := fs.Glob(stored, "*/*/*")
	for _, name := range names {
		object, err := fs.ReadFile(stored, name)
		n.Must(err)
		upload, err := http.NewRequestWithContext(n.ctx, http.MethodPut, bucket+"/"+name, bytes.NewReader(object))
		n.Must(err)
		response, err := http.DefaultClient.Do(upload)
		n.Must(err)
		n.Must(response.Body.Close())
	}
	n.Must(os.WriteFile(n.Layout.File, bytes.ReplaceAll(n.read("network.toml"), []byte("archive = 'archive'"),
		fmt.Appendf(nil, "archive = '%s'", bucket)), 0o600))
	objects, _ := fs.Glob(stored, "bank/*/*")
	spans, _ := fs.Glob(stored, "bank/*/*.manifest")
	if len(spans) < 3 {
		t.Fatalf("the old spans are %q", spans)
	}

	n.startLedgers()
	nodes := &upgrading{Operator: n.Operator, ctx: n.ctx}
	for first := 1; first < len(spans)*catalog.SpanBlocks; first += catalog.SpanBlocks {
		nodes.until(fmt.Sprint("the span from block ", first, " is archived again"), func() bool {
			manifests, _ := filepath.Glob(filepath.Join(archive, "bank", "*", fmt.Sprintf("%012d.*.manifest", first)))
			return len(manifests) > 0
		})
	}
	for _, object := range objects {
		n.Must(errors.Join(os.Remove(filepath.Join(archive, object)),
			os.RemoveAll(filepath.Join(archive, ".versions", object))))
	}
	for _, node := range n.Network().Ledger("bank").Nodes {
		nodes.restart(n.Operator, wipe, node.Name)
		nodes.readEveryBlock(node.Name)
	}
	nodes.restart(n.Operator, crash, "bank.gateway0")
	n.checkRecords()
	n.checkProofs()
}
