package sites_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/network/netfile"
)

const heavyBytes = 100_000

// saveHeavy returns the block that has saved a call of heavyBytes.
func (w *world) saveHeavy(key string) uint64 {
	w.Helper()
	var payload strings.Builder
	for payload.Len() < heavyBytes {
		payload.WriteString(rand.Text())
	}
	var saved struct {
		Height uint64 `json:"saved_height"`
	}
	w.Decode(w.OK("call", "port/echo", "bank/echo", payload.String(), "--detach", "--json", "--key", key), &saved)
	return saved.Height
}

// Promise 1.
func TestALedgerIsRestoredFromTheShardsOfTwoValidators(t *testing.T) {
	t.Parallel()
	w, dir := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0")
	heights := []uint64{w.saveHeavy("one"), w.saveHeavy("two"), w.saveHeavy("three")}
	w.destroy(false)
	for _, path := range objects(dir, "port.recovery/g0/c*") {
		w.Must(os.Remove(path))
	}
	for i, height := range heights {
		heads := objects(dir, fmt.Sprintf("port.recovery/g0/b*/h%012d.%s", height, strings.Repeat("?", 16)))
		for at, head := range heads {
			if info, err := os.Stat(head); err != nil || info.Size() > heavyBytes*2/3 {
				t.Fatalf("%s is no shard: %v", head, err)
			} else if (at+i)%len(heads) >= 2 {
				w.Must(os.Remove(head))
			}
		}
	}
	w.Start("bank.node0")
	w.OK("restore", "port", "--old-validators-gone")
	w.startPort()
	w.Eventually("call port/echo bank/echo --key last --wait 5s", "executed", "index 5")
}

// One validator has signed a block of which it alone has a shard. Its machine outlives the data, with the watermark.
func TestARestorePassesOverABlockWhoseUploadsWereCutShort(t *testing.T) {
	t.Parallel()
	var lucky atomic.Pointer[string]
	bucket := frontedBucket(t, func(r *http.Request) {
		if name := path.Base(r.URL.Path); r.ContentLength > heavyBytes/3 && strings.HasPrefix(name, "h") {
			if lucky.CompareAndSwap(nil, &name); *lucky.Load() != name {
				panic(http.ErrAbortHandler)
			}
		}
	})
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Expect("call port/echo bank/echo "+strings.Repeat("x", heavyBytes)+" --detach --key cut --wait 1s", 1)
	w.Until("a validator has signed the block", func() bool {
		for _, node := range portNodes {
			if name := lucky.Load(); name != nil && strings.HasPrefix(*name, fmt.Sprintf("h%012d.", w.marked(node))) {
				return true
			}
		}
		return false
	})
	w.destroy(true)
	w.OK("restore", "port")
	w.startPort()
	w.Eventually("call port/echo bank/echo --key last --wait 5s", "executed", "index 2")
}

// marked reads the watermark of a node that runs.
func (w *world) marked(node string) uint64 {
	copied := filepath.Join(w.TempDir(), "watermark")
	w.copy(w.Layout.Watermark(node), copied)
	file, err := watermark.Open(vfs.Default, copied, false)
	w.Must(err)
	defer file.Close()
	return file.Mark().Height
}
