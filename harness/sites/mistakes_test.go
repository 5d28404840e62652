package sites_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/codec"
)

func TestASecondRecoveryLeavesTheFirstAlone(t *testing.T) {
	t.Parallel()
	var atFirstStop atomic.Pointer[func()]
	bucket := frontedBucket(t, func(r *http.Request) {
		if do := atFirstStop.Load(); do != nil && r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/stop") {
			(*do)()
		}
	})
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.destroy(false)
	atFirstStop.Store(new(sync.OnceFunc(func() {
		for _, command := range []string{"restore", "vouch"} {
			if _, said, code := w.Try(command, "port"); code != 1 || !strings.Contains(said, "is at work") {
				t.Errorf("a second %s exits with %d: %s", command, code, said)
			}
		}
	})))
	w.OK("restore", "port")
	w.Expect("calls port/echo --from "+w.Layout.NodeData("port.node0"), 0, "first")
}

// Promise 1.
func TestAVouchGivesUpNothingThatTheArchiveHasUnlessItIsToldTo(t *testing.T) {
	e := newEstate(t)
	behind := e.machines[0]
	behind.Stop(behind.node)
	e.call()
	for _, m := range e.machines[1:] {
		m.Stop(m.node)
	}
	behind.Expect("vouch port --old-validators-gone", 1, "the archive has block", "--accept-loss")
	if stops := objects(e.archive, "port.recovery/f*/stop"); len(stops) > 0 {
		t.Fatalf("the refusal has left %q", stops)
	}
	behind.OK("vouch", "port", "--old-validators-gone", "--accept-loss")
}

// The nodes were put back with their archive, and went on. The true archive ends at the same height as they do.
func TestNoRecoveryFromAnotherLastBlockPassesOverTheArchives(t *testing.T) {
	t.Parallel()
	w, dir := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0", "relay-0", "relay-1")
	goOn := func(keys ...string) (last int) {
		w.startPort()
		w.Succeeds("proceed port --without bank")
		for _, key := range keys {
			w.Succeeds("call port/echo bank/echo --detach --key "+key, "saved")
		}
		w.Stop(append([]string{"port.gateway0"}, portNodes...)...)
		for _, p := range w.portProcesses() {
			w.forget(p)
		}
		w.Must(os.RemoveAll(w.Layout.SeenFile("port.gateway0")))
		return lastBlock(w.Operator, "archive")
	}
	w.kill(w.portProcesses())
	for _, p := range w.portProcesses() {
		w.forget(p)
	}
	kept, dirs := t.TempDir(), []string{w.Layout.Data, w.Layout.Keys, dir}
	for i, from := range dirs {
		w.copy(from, fmt.Sprint(kept, "/", i))
	}
	goOn(strings.Split("a b c d e f g h i j k l", " ")...)
	w.Must(os.Rename(dir, kept+"/true"))
	for i, to := range dirs {
		w.Must(errors.Join(os.RemoveAll(to), os.Rename(fmt.Sprint(kept, "/", i), to)))
	}
	last := goOn("rival")
	w.Must(errors.Join(os.RemoveAll(dir), os.Rename(kept+"/true", dir), os.RemoveAll(filepath.Join(dir, "port"))))
	for _, path := range slices.Concat(objects(dir, "port.recovery/g0/b*/h*"), objects(dir, "port.recovery/g0/c*")) {
		if filepath.Base(path)[1:13] > fmt.Sprintf("%012d", last) {
			w.Must(os.Remove(path))
		}
	}
	w.Expect("vouch port --old-validators-gone", 1, "the archive has another block")
}

// The machines remember the height of the last block, whose one copy cannot be run again.
func TestNoRestoreTakesALoneCopyUnchecked(t *testing.T) {
	t.Parallel()
	w, dir := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0", "relay-0", "relay-1")
	w.Succeeds("call port/echo bank/echo --detach --key last", "saved")
	w.destroy(true)
	last := lastBlock(w.Operator, "archive")
	for _, node := range portNodes {
		w.Must(os.Remove(w.Layout.Watermark(node)))
	}
	w.Must(os.RemoveAll(w.Layout.SeenFile("port.gateway0")))
	for _, path := range objects(dir, fmt.Sprintf("port.recovery/g0/b*/h%012d.*", last+1)) {
		w.Must(os.Remove(path))
	}
	copies := objects(dir, fmt.Sprintf("port.recovery/g0/b*/h%012d.%s", last, strings.Repeat("?", 16)))
	for _, path := range objects(dir, fmt.Sprintf("port.recovery/g0/b*/h%012d.*", last)) {
		if path != copies[0] {
			w.Must(os.Remove(path))
		}
	}
	w.spoilDecision(dir, copies[0])

	restore := []string{"restore", "port", "--without", "bank", "--old-validators-gone", "--json"}
	w.Expect(strings.Join(restore, " "), 1)
	var done process.Restored
	if w.Decode(w.OK(append(restore, "--accept-loss")...), &done); done.Height != uint64(last-1) || done.Doubt == "" {
		t.Fatalf("the lone copy is of block %d, and it has restored %+v", last, done)
	}
	w.startPort()
	w.Succeeds("proceed port --without bank")
	w.Succeeds("call port/echo bank/echo --detach --key afterwards", "saved")
}

// spoilDecision changes what ends a copy's record, which its validator's signature does not cover.
func (w *world) spoilDecision(dir, path string) {
	key, err := identity.LoadKey(w.Layout.ProcessKey("port.node0"))
	w.Must(err)
	place, err := archive.Open(archive.Config{
		Dir: dir, Network: w.Network.Name, Ledger: "port", Key: key, Nodes: []identity.PublicKey{identity.Public(key)},
	})
	w.Must(err)
	name, err := filepath.Rel(filepath.Join(dir, "port.recovery"), path)
	w.Must(err)
	content, err := place.Recovery().Get(w.Ctx, archive.Object{Name: name})
	w.Must(err)
	r := codec.NewReader(content[ed25519.PublicKeySize+ed25519.SignatureSize:])
	r.Bytes()
	content[len(content)-r.Len()-1] ^= 1
	w.Must(place.Recovery().Put(w.Ctx, name, content))
}
