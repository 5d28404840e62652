package sites_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const heavyBytes = 100_000

// saveHeavy returns the block that has saved a call of heavyBytes.
func saveHeavy(w *testnet.Operator, key string) uint64 {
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
	heights := []uint64{saveHeavy(w.Operator, "one"), saveHeavy(w.Operator, "two"), saveHeavy(w.Operator, "three")}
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
func TestARestoreAsksAndThenPassesOverABlockWhoseUploadsWereCutShort(t *testing.T) {
	for name, place := range map[string]int{"on the first machine": 0, "on one that joins": 1} {
		t.Run(name, func(t *testing.T) {
			var lucky atomic.Pointer[string]
			e := newEstateIn(t, frontedBucket(t, func(r *http.Request) {
				if name := path.Base(r.URL.Path); r.ContentLength > heavyBytes/3 && strings.HasPrefix(name, "h") {
					if lucky.CompareAndSwap(nil, &name); *lucky.Load() != name {
						panic(http.ErrAbortHandler)
					}
				}
			}))
			e.Expect("call port/echo bank/echo "+strings.Repeat("x", heavyBytes)+" --detach --key cut --wait 1s", 1)
			signer := -1
			e.until("a validator has signed the block", func() bool {
				if name := lucky.Load(); name != nil {
					signer = slices.IndexFunc(e.machines, func(m *machine) bool {
						return strings.HasPrefix(*name, fmt.Sprintf("h%012d.", m.marked()))
					})
				}
				return signer >= 0
			})
			e.killPort()
			for _, m := range e.machines {
				e.Must(os.RemoveAll(m.Layout.NodeData(m.node)))
			}
			e.machines[place], e.machines[signer] = e.machines[signer], e.machines[place]
			e.machines[0].Expect("restore port", 1, "never confirmed, unless", "--accept-loss")
			e.restore("--accept-loss")
			e.call()
		})
	}
}

// Every validator has signed the last block, so the watermarks show that the archive has lost its shards.
func TestAMachineWhoseShardIsGoneRefusesARestoreWithoutItsBlock(t *testing.T) {
	e := newEstate(t)
	e.Stop("bank.node0", "port.relay-0")
	height, m := saveHeavy(e.Operator, "last"), e.machines[0]
	e.until("the first validator has signed the block", func() bool { return m.marked() >= height })
	e.killPort()
	e.Must(os.RemoveAll(m.Layout.NodeData(m.node)))
	heads := objects(e.archive, fmt.Sprintf("port.recovery/*/b*/h%012d.%s", height, strings.Repeat("?", 16)))
	kept := heads[slices.IndexFunc(heads, func(head string) bool { return !strings.HasSuffix(head, m.validator[:16]) })]
	for _, path := range objects(e.archive, "port.recovery/*/b*/h*") {
		if path != kept && filepath.Base(path) >= fmt.Sprintf("h%012d", height) {
			e.Must(os.Remove(path))
		}
	}
	m.Expect("restore port --without bank --accept-loss", 1, "the watermark of "+m.node)
}

// marked reads the watermark of a node that runs.
func (m *machine) marked() uint64 {
	content, err := os.ReadFile(m.Layout.Watermark(m.node))
	copied := filepath.Join(m.TempDir(), "watermark")
	m.Must(errors.Join(err, os.WriteFile(copied, content, 0o600)))
	file, err := watermark.Open(vfs.Default, copied, false)
	m.Must(err)
	defer file.Close()
	return file.Mark().Height
}
