package sites_test

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// cutPower ends port's processes, and clears their machines' memory.
func (w *world) cutPower() {
	w.kill(w.portProcesses())
	for _, p := range w.portProcesses() {
		w.forget(p)
	}
}

func (w *world) startPort() { w.Start(append([]string{"port.gateway0"}, portNodes...)...) }

// Promise 3: the survivor alone knows that the calls which this ledger still holds were refunded.
func TestALedgerThatIsRestoredAfterASettlementWaitsForTheSurvivor(t *testing.T) {
	t.Parallel()
	bucket, _ := startMinIO(t)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.lose(w.portProcesses(), false) // A disk that stayed could have a block that nobody has signed, or copied.
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.OK("admin", "settlement", "sign", "port", file)
	w.OK("admin", "settlement", "apply", "bank", file)
	w.Stop("bank.node0")
	w.OK("restore", "port", "--without", "bank", "--despite-settlement")
	w.startPort()
	w.Eventually("doctor", "its start is cold", "has no answer from bank")
}

func TestALedgerWhoseArchiveIsADirectoryStillWaitsForTheMembers(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Stop("bank.node0")
	w.cutPower()
	w.startPort()
	w.Eventually("doctor", "its start is cold", "has no answer from bank")
}

func TestAnEmptiedArchiveConfirmsNothingUntilItIsPutBack(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first", "executed")
	folder, aside := filepath.Join(archive, "port.recovery"), filepath.Join(t.TempDir(), "aside")
	w.whilePaused(func() { w.Must(errors.Join(os.Rename(folder, aside), os.Mkdir(folder, 0o700))) })
	w.Eventually("doctor", "lost this validator's gate")
	for _, node := range portNodes {
		w.Revive(node)
	}
	if said, _, code := w.Try("call", "port/echo", "bank/echo", "--key", "second", "--wait", "5s"); code == 0 {
		t.Fatalf("a call was confirmed: %s", said)
	}
	w.whilePaused(func() { w.Must(addMissing(aside, folder)) })
	w.Eventually("call port/echo bank/echo --key second", "executed", "index 2")
}

// frontedBucket returns the URL of a bucket whose requests first pass through a function.
func frontedBucket(t *testing.T, front func(*http.Request)) string {
	return frontedBucketIn(t, t.TempDir(), front)
}

func frontedBucketIn(t *testing.T, dir string, front func(*http.Request)) string {
	bucket, err := buckettest.Start(dir, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	bucket.MayPrune.Store(true)
	target, _ := url.Parse(strings.TrimSuffix(bucket.URL, "/bucket"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if front(r); r.URL.Query().Has("location") {
			_, _ = w.Write([]byte("<LocationConstraint/>"))
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL + "/bucket"
}

// carelessBucket ignores a condition of uploads, until it is told otherwise.
func carelessBucket(t *testing.T) (address string, heeds *atomic.Bool) {
	heeds = new(atomic.Bool)
	return frontedBucket(t, func(r *http.Request) {
		if !heeds.Load() {
			r.Header.Del("If-None-Match")
		}
	}), heeds
}

func TestANewLedgerSignsNothingThroughAStoreThatCannotFenceIt(t *testing.T) {
	t.Parallel()
	bucket, _ := carelessBucket(t)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("doctor", "to copy block 1", "it ignores If-None-Match")
}

func TestAStoreIsProbedAgainAtEachStart(t *testing.T) {
	t.Parallel()
	bucket, heeds := carelessBucket(t)
	heeds.Store(true)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call port/echo bank/echo", "executed")
	heeds.Store(false)
	w.Revive(portNodes[0])
	w.Eventually("doctor", "it ignores If-None-Match")
}

// Only the last release runs a ledger that has off-site blocks and no fence. Its admin has this one.
func TestNoUpgradeFencesALedgerWhoseStoreCannotDoThat(t *testing.T) {
	t.Parallel()
	released := testnet.BuildLastRelease(t, "cmd/ferry")
	bucket, heeds := carelessBucket(t)
	w := generate(t, func(port *netfile.LedgerPlan) {
		port.Archive, port.OffSite, port.Rules, port.Services = bucket, true, 6, testnet.Ledger("port").Services
	})
	testnet.KeepPorts(t, w.Network)
	specs := launch.Specs(w.Layout, w.portProcesses())
	for i := range specs {
		specs[i].Binary = released
	}
	w.Must(w.Group.StartAll(w.Ctx, specs))
	w.Start()
	w.Eventually("call port/echo bank/echo", "executed")
	w.Eventually("admin upgrade port", "nothing was sent", "store cannot fence a ledger")
	w.Eventually("call port/echo bank/echo --key refused", "executed")
	heeds.Store(true)
	for _, node := range portNodes {
		w.Revive(node)
	}
	w.Succeeds("admin upgrade port", "rules 7")
	w.Eventually("call port/echo bank/echo --key fenced", "executed")
	for _, p := range w.portProcesses() {
		w.Stop(p.Name)
		w.Start(p.Name)
	}
	w.Succeeds("admin upgrade port", "rules 8")
	w.Eventually("call port/echo bank/echo --key upgraded", "executed")
	w.Stop("bank.node0")
	w.cutPower()
	w.startPort()
	w.Eventually("doctor", "its start is cold, so it waits for one member") // With no fence, it would wait for all.
}

// The nodes write their spans there while they wait.
func TestAColdStartTakesNoArchiveWithOnlySpansForTheOneThatHadItsCopies(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo", "executed")
	w.Until("the archive has a span, and the ledger is idle", func() bool {
		before := w.height()
		time.Sleep(time.Second)
		return len(objects(archive, "port/*/*")) > 0 && w.height() == before
	})
	w.Stop(portNodes...)
	w.cutPower()
	w.Must(os.RemoveAll(filepath.Join(archive, "port.recovery")))
	w.startPort()
	w.Eventually("doctor", "its start is cold", "has no answer from port.archive")
}
