package sites_test

import (
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/engine/offsite"
)

// An ordeal is an estate in a bucket whose listings can fail, and whose machines keep their old files.
type ordeal struct {
	*estate
	random *rand.Rand
	// files has each machine's network files, oldest first.
	files map[*machine][][]byte

	mu sync.Mutex
	// spoil, if set, answers the listing that follows so many sound ones. spoilt counts those.
	spoil         func(w http.ResponseWriter, sound []byte)
	sound, spoilt int
}

// spoilers all answer with the status 200, so no client tries again.
var spoilers = []func(w http.ResponseWriter, sound []byte){
	func(w http.ResponseWriter, _ []byte) {
		_, _ = io.WriteString(w, "<Error><Code>InternalError</Code><Message>Try again.</Message></Error>")
	},
	func(w http.ResponseWriter, sound []byte) { _, _ = w.Write(sound[:len(sound)/2]) },
	func(http.ResponseWriter, []byte) {},
	func(w http.ResponseWriter, _ []byte) { _, _ = io.WriteString(w, "<html><body>Sign in</body></html>") },
}

var ordeals = map[string]func(*ordeal){
	"restore by failing listings": (*ordeal).restoreByFailingListings, "stale files": (*ordeal).runOnStaleFiles,
	"start by failing listings": (*ordeal).startByFailingListings, "move": (*ordeal).move,
}

// Promises 1 and 3. Each check reads every call back, and the member is at last settled with.
func TestNoFailingListingOrStaleFileLosesOrSplitsACall(t *testing.T) {
	t.Parallel()
	others := []func(*estate){
		(*estate).rotate, (*estate).replace, (*estate).reseat, (*estate).rehearseInPlace, (*estate).restoreAnOldBackup,
	}
	for seed := *sequenceSeed; seed < *sequenceSeed+*sequences; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			o := &ordeal{random: rand.New(rand.NewPCG(seed, 2)), files: map[*machine][][]byte{}}
			o.estate = newEstateIn(t, o.bucket(t))
			o.check()
			names := slices.Sorted(maps.Keys(ordeals))
			for step := range *sequenceSteps {
				o.random.Shuffle(len(o.machines), reflect.Swapper(o.machines))
				o.keepFiles()
				// The ordeals come in turn, so that two seeds meet them all.
				if name := names[(2*int(seed)+step/2+int(seed)/2)%len(names)]; step%2 == 0 {
					t.Log(name, o.machines[0].node)
					ordeals[name](o)
				} else {
					other := o.random.IntN(len(others))
					t.Log("change", other, o.machines[0].node)
					others[other](o.estate)
				}
				o.check()
			}
			o.settle()
			t.Log(o.spoilt, "listings have failed")
		})
	}
}

func (o *ordeal) bucket(t *testing.T) string {
	target, _ := url.Parse(strings.TrimSuffix(frontedBucket(t, func(*http.Request) {}), "/bucket"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if spoil := o.spoilerOf(r); spoil != nil {
			sound := httptest.NewRecorder()
			proxy.ServeHTTP(sound, r)
			spoil(w, sound.Body.Bytes())
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + "/bucket"
}

func (o *ordeal) spoilerOf(r *http.Request) (spoil func(http.ResponseWriter, []byte)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.spoil == nil || !r.URL.Query().Has("prefix") {
		return nil
	}
	if o.sound--; o.sound < 0 {
		spoil, o.spoil, o.spoilt = o.spoil, nil, o.spoilt+1
	}
	return spoil
}

// spoilOneOf has one of the next so many listings fail, or none if that is zero.
func (o *ordeal) spoilOneOf(listings int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.spoil = nil; listings > 0 {
		o.spoil, o.sound = spoilers[o.random.IntN(len(spoilers))], o.random.IntN(listings)
	}
}

// insist repeats a command as its operator would, and has one listing of each attempt but the last fail.
func (o *ordeal) insist(m *machine, args ...string) string {
	o.Helper()
	defer o.spoilOneOf(0)
	for attempt := range 8 {
		o.spoilOneOf(4 << (attempt / 2))
		if out, _, code := m.Try(args...); code == 0 {
			return out
		}
	}
	o.spoilOneOf(0)
	return m.OK(args...)
}

func (o *ordeal) restoreByFailingListings() {
	o.loseSite()
	args := []string{"restore", "port", "--json"}
	for _, m := range o.machines[:2] {
		var done struct{ Generation string }
		m.Decode(o.insist(m, args...), &done)
		args = append(args, "--generation", done.Generation)
	}
	o.startAll()
}

// startByFailingListings puts every node back to a backup of its machine, which none of them may go on from.
func (o *ordeal) startByFailingListings() {
	o.killPort()
	backups := make([]string, len(o.machines))
	for i, m := range o.machines {
		backups[i] = filepath.Join(o.TempDir(), "data")
		o.Must(os.CopyFS(backups[i], os.DirFS(m.Layout.NodeData(m.node))))
	}
	o.startAll()
	o.call()
	o.loseSite()
	o.Stop("bank.node0", "port.relay-0")
	for i, m := range o.machines {
		o.Must(os.CopyFS(m.Layout.NodeData(m.node), os.DirFS(backups[i])))
		o.spoilOneOf(8)
		m.Start()
	}
	o.Start("port.gateway0")
	for range 3 {
		o.spoilOneOf(8)
		if out, _, code := o.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "1s", "--key",
			o.keys[len(o.keys)-1], "another payload"); code == 0 {
			o.Fatalf("old data has given a key a second call: %s", out)
		}
	}
	o.Start("bank.node0")
	o.restoreByFailingListings()
}

func (o *ordeal) keepFiles() {
	for _, m := range o.machines {
		text, err := os.ReadFile(m.Layout.File)
		o.Must(err)
		o.files[m] = append(o.files[m], text)
	}
}

// runOnStaleFiles gives each node an earlier file, or one from before the ledger had a bucket. They stay fenced, which
// the next check shows by reading each call from the bucket.
func (o *ordeal) runOnStaleFiles() {
	for _, m := range o.machines {
		kept := o.files[m]
		stale := kept[o.random.IntN(len(kept))]
		if o.random.IntN(2) == 0 {
			stale = archiveSettings.ReplaceAll(stale, nil)
		}
		m.Stop(m.node)
		o.Must(os.WriteFile(m.Layout.File, stale, 0o600))
		m.Start()
		o.call()
	}
}

func (o *ordeal) move() {
	o.archive += "/moved"
	o.spoilOneOf(16)
	o.Eventually("admin archive port "+o.archive, "now sign through")
	o.awaitWholeArchive()
	o.spoilOneOf(0)
}

// settle closes out port, whose disks are whole. It has decided a call of which bank never heard, and lacks another.
func (o *ordeal) settle() {
	o.Expect("admin service add port/desk stuck --callers bank/echo", 0)
	o.Expect("admin service set port/desk --stall-limit 1h", 0)
	o.Succeeds("call bank/echo port/desk --detach --key decided", "saved")
	o.Eventually("status", "bank/echo -> port/desk")
	o.Stop("bank.node0")
	o.Expect("admin service set port/desk --stall-limit 1s", 0)
	o.Eventually("calls port/desk --incoming", "stalled")
	o.Stop("port.relay-0")
	o.Start("bank.node0")
	o.Succeeds("call bank/echo port/echo --detach --key undelivered", "saved")
	o.killPort()

	file, signer := filepath.Join(o.TempDir(), "settlement.json"), o.machines[0]
	o.OK("admin", "peer", "suspend", "bank", "port")
	o.OK("admin", "settlement", "draft", "bank", "port", file)
	// The signer has a node's keys, with which it reads the bucket, and the member's.
	record, err := os.ReadFile(o.Layout.RecordKey("port"))
	o.Must(errors.Join(err, os.MkdirAll(filepath.Dir(signer.Layout.RecordKey("port")), 0o700),
		os.WriteFile(signer.Layout.RecordKey("port"), record, 0o600)))
	o.insist(signer, "admin", "settlement", "sign", "port", file)
	o.OK("admin", "settlement", "apply", "bank", file)
	o.Eventually("calls bank/echo", `stalled key "decided"`, `cancelled key "undelivered"`)

	// With the survivor away, only the stop in the bucket keeps these from running the refunded call.
	o.Stop("bank.node0")
	for _, m := range o.machines {
		o.Must(os.Truncate(m.Layout.Log(m.node), 0))
		m.Start()
	}
	for _, m := range o.machines {
		o.until(m.node+" has found the stop", func() bool { return m.hasLogged(offsite.ErrStopped.Error()) })
	}
}
