package sites_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"

	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

// lostWithGates destroys a fenced port that has executed a call, and returns its archive.
func lostWithGates(t *testing.T) (*world, string) {
	archive := t.TempDir()
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = archive, true })
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.destroy(false)
	return w, archive
}

func (w *world) wantStops(archive string, generations int) {
	w.Helper()
	stops, err := filepath.Glob(filepath.Join(archive, "port.recovery", "f*", "stop*"))
	stops = slices.DeleteFunc(stops, func(path string) bool {
		content, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(content, []byte(`"stop"`)) // It only announces the generation.
	})
	if w.Must(err); len(stops) != generations {
		w.Fatalf("%d generations should be stopped, and the stops are %q", generations, stops)
	}
}

func TestARestoreStopsEveryGenerationButItsOwn(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	var first process.Restored
	w.Decode(w.OK("restore", "port", "--json"), &first)
	if w.wantStops(archive, 1); first.Unstopped != "" {
		t.Error(first.Unstopped)
	}
	w.OK("restore", "port", "--generation", first.Generation.String())
	w.wantStops(archive, 1)
	w.OK("vouch", "port", "--old-validators-gone")
	w.wantStops(archive, 2)
	w.Expect("vouch port --generation "+first.Generation.String(), 1, "is over")
	w.Start()
	w.Eventually("call bank/echo port/echo --key second --wait 5s", "executed")
}

func TestARehearsalStopsNothing(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	w.Expect("restore port --without bank", 1, "as in a rehearsal")
	w.Expect("vouch port --accept-loss", 1, "as in a rehearsal")
	w.Expect("restore port --without bank --rehearsal", 0, "This is a rehearsal")
	w.Expect("vouch port", 1, "taken part in a rehearsal")
	w.Expect("vouch port --rehearsal", 0, "This is a rehearsal")
	w.wantStops(archive, 0)
}

func TestARestoreThatFindsNoGateNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	gates, _ := filepath.Glob(filepath.Join(archive, "port.recovery", "f*"))
	for _, folder := range gates {
		w.Must(os.RemoveAll(folder))
	}
	w.Expect("restore port", 1, "cannot be stopped", process.UnstoppedRisk)
	w.wantStops(archive, 0)
	w.Expect("restore port --old-validators-gone", 0, process.UnstoppedRisk)
	w.wantStops(archive, 1)
}

// The store acknowledges each write to a gate, and keeps none.
func TestAStopThatIsNotReadBackIsNoStop(t *testing.T) {
	t.Parallel()
	bucket, s3 := startMinIO(t)
	var forgets atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(s3.EndpointURL())
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Killed nodes leave requests behind.
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if forgets.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, ".0/v") {
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("ETag", "forgotten")
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	bucket = strings.Replace(bucket, s3.EndpointURL().String(), front.URL, 1)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.destroy(false)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	forgets.Store(true)
	w.Expect("restore port", 1, "show the stop")
	w.Expect("admin settlement sign port "+file, 1, "show the stop")
	forgets.Store(false)
	w.OK("admin", "settlement", "sign", "port", file)
}

func TestOneGateOfARestoredLedgerIsNoQuorum(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	var first process.Restored
	w.Decode(w.OK("restore", "port", "--json"), &first)
	base := filepath.Join(t.TempDir(), "base")
	w.copy(w.Layout.NodeData("port.node0"), base)
	w.Start("port.node0")
	w.Until("its gate is open", func() bool {
		return len(objects(archive, "port.recovery/f*."+first.Generation.String()+"/v"+strings.Repeat("?", 16))) > 0
	})
	w.destroy(false)
	w.Expect("restore port "+base, 1, "too few of their gates")
	w.OK("restore", "port", base, "--generation", first.Generation.String())

	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("call", "bank/echo", "port/echo", "--detach", "--key", "open", "--timeout", "1h")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.Expect("admin settlement sign port "+file+" --roll-back-rest", 1, "too few of their gates")
}

func TestOnlyASettlementThatIsSignedStopsTheLedger(t *testing.T) {
	t.Parallel()
	w, archive := lostWithGates(t)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.Expect("admin settlement sign port "+file+" --committed none", 1, "locked_deals")
	w.wantStops(archive, 0)
	w.OK("admin", "settlement", "sign", "port", file)
	w.wantStops(archive, 1)

	// No survivor has applied it, so none can show it.
	w.Expect("restore port --old-validators-gone", 1, "began a settlement", "--despite-settlement")
	w.OK("restore", "port", "--despite-settlement")
	w.OK("restore", "port")
	w.Start()
	w.Succeeds("admin service add port/after echo")
}

// Promise 3: the restored validators have opened no gate when the settlement is signed.
func TestASettlementStopsARestoredLedgerThatHasYetToStart(t *testing.T) {
	t.Parallel()
	w, _ := lostWithGates(t)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("restore", "port")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.OK("admin", "settlement", "sign", "port", file)
	w.Start()
	w.Until("the validators find their stop", func() bool {
		if said, _, code := w.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "2s"); code == 0 {
			t.Fatalf("they have confirmed a call: %s", said)
		}
		return w.hasLogged(offsite.ErrStopped.Error(), portNodes...)
	})
}

func TestALedgerWithNoFenceIsRestoredElsewhereOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	w, backup := start(t, func(*netfile.LedgerPlan) {}), filepath.Join(t.TempDir(), "backup")
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.kill(w.portProcesses())
	w.OK("restore", "port", w.Layout.NodeData("port.node0")) // The old validators are these very nodes.
	w.copy(w.Layout.NodeData("port.node0"), backup)
	w.destroy(false)
	w.Expect("restore port "+backup, 1, "has no fence", process.UnstoppedRisk)
	w.Expect("restore port --old-validators-gone "+backup, 0, process.UnstoppedRisk)
}

func TestARestoreFromAReplicaNeedsTheOperatorsWord(t *testing.T) {
	e := newEstate(t)
	e.loseSite()
	m, original := e.machines[0], e.archive
	e.archive += "-replica"
	e.Must(os.CopyFS(e.archive, os.DirFS(original)))
	e.setArchive(m.Layout)
	m.Expect("restore port", 1, "may be only a copy", process.UnstoppedRisk)
	m.Expect("restore port --old-validators-gone", 0, process.UnstoppedRisk)
}

// lateLanding is a lost port whose last blocks reach its bucket just before the first stop does, as when validators
// that were only cut off go on while a recovery reads. No witness has seen those blocks, which last makes.
func lateLanding(t *testing.T, before, last func(*world)) *world {
	bucket, s3 := startMinIO(t)
	var land atomic.Pointer[func()]
	proxy := httputil.NewSingleHostReverseProxy(s3.EndpointURL())
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Killed nodes leave requests behind.
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/stop") {
			(*land.Load())()
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	bucket = strings.Replace(bucket, s3.EndpointURL().String(), front.URL, 1)
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	list := func() (names []string) {
		for o := range s3.ListObjects(w.Ctx, "ferry", minio.ListObjectsOptions{Recursive: true}) {
			w.Must(o.Err)
			names = append(names, o.Key)
		}
		return names
	}
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	before(w)
	w.Stop("bank.node0", "relay-0", "relay-1")
	early := list()
	last(w)
	w.destroy(false)
	late := map[string][]byte{}
	for _, name := range list() {
		if !slices.Contains(early, name) {
			object, err := s3.GetObject(w.Ctx, "ferry", name, minio.GetObjectOptions{})
			w.Must(err)
			late[name], err = io.ReadAll(object)
			w.Must(errors.Join(err, s3.RemoveObject(w.Ctx, "ferry", name, minio.RemoveObjectOptions{})))
		}
	}
	land.Store(new(sync.OnceFunc(func() {
		for name, content := range late {
			_, err := s3.PutObject(w.Ctx, "ferry", name, bytes.NewReader(content), int64(len(content)),
				minio.PutObjectOptions{})
			if err != nil {
				t.Error(err)
			}
		}
	})))
	w.Must(os.RemoveAll(w.Layout.SeenFile("port.gateway0")))
	w.Start("bank.node0")
	return w
}

// Promise 1.
func TestARestoreKeepsWhatWasConfirmedUntilItsStop(t *testing.T) {
	t.Parallel()
	w := lateLanding(t, func(*world) {}, func(w *world) {
		w.Succeeds("call port/echo bank/echo --detach --key late", "saved")
	})
	w.OK("restore", "port")
	w.Start()
	w.Eventually("trace late --from port", "executed")
}

// E2: the old site goes on while the restore reads, and bank sees that.
func TestARestoreStopsASiteThatIsStillBusy(t *testing.T) {
	t.Parallel()
	var between atomic.Pointer[func()]
	bucket := frontedBucket(t, func(r *http.Request) {
		// A restore reads what the ledger kept for others once it has the blocks.
		if strings.HasSuffix(r.URL.Query().Get("prefix"), "port.recovery/w") {
			if do := between.Swap(nil); do != nil {
				(*do)()
			}
		}
	})
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.OffSite = bucket, true })
	w.Eventually("call port/echo bank/echo --key first", "executed")
	successor := w.kitMachine(w.newAddresses(w.Network.Ledger("port").Nodes), portNodes...)
	call := func() { w.Try("call", "port/echo", "bank/echo", "--key", "late") }

	between.Store(&call)
	w.kitMachine(nil, "port.node0").Expect("restore port", 1, "is called old by port.node")
	w.Eventually("call port/echo bank/echo --key unstopped", "executed")

	call = func() { w.Try("call", "port/echo", "bank/echo", "--key", "later") }
	between.Store(&call)
	successor.OK("restore", "port")
	successor.Expect("calls port/echo --from "+successor.Layout.NodeData("port.node0"), 0, "later")
	w.Until("the old site has found its stop", func() bool {
		return w.hasLogged("a recovery has stopped these validators", portNodes...)
	})
}

// A validator copies its block before it reads its gate, so stopped ones may still leave copies of the next.
func TestCopiesThatFollowAStopHoldUpNoRecovery(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.Eventually("call port/echo bank/echo --key second --wait 5s", "executed")
	w.destroy(false)
	w.Stop("bank.node0", "relay-0", "relay-1")
	w.Must(os.RemoveAll(w.Layout.SeenFile("port.gateway0")))
	last := lastBlock(w.Operator, "archive")
	aside := map[string]string{}
	for _, path := range objects(archive, fmt.Sprintf("port.recovery/g0/b*/h%012d.*", last)) {
		aside[path] = filepath.Join(t.TempDir(), "copy")
		w.Must(os.Rename(path, aside[path]))
	}
	var first, second process.Restored
	w.Decode(w.OK("restore", "port", "--json", "--old-validators-gone", "--without", "bank"), &first)
	for path, moved := range aside {
		w.Must(os.Rename(moved, path))
	}
	w.Decode(w.OK("restore", "port", "--json", "--without", "bank", "--generation", first.Generation.String()), &second)
	if first.Height != uint64(last-1) || second.Height != first.Height {
		t.Fatalf("the restores end at %d and %d, and the late copies are of %d", first.Height, second.Height, last)
	}
	w.startPort()
	w.Succeeds("proceed port --without bank")
	w.Succeeds("call port/echo bank/echo --detach --key afterwards", "saved")
}

// Promise 3.
func TestASettlementHasWhatWasDecidedUntilItsStop(t *testing.T) {
	t.Parallel()
	w := lateLanding(t, func(w *world) {
		w.Expect("admin service add port/desk stuck --callers bank/echo", 0)
		w.Expect("admin service set port/desk --stall-limit 1h", 0)
		w.Expect("call bank/echo port/desk --detach --key late", 0, "saved")
		w.Eventually("status", "bank/echo -> port/desk")
		w.Eventually("trace late --from bank", "not ready")
	}, func(w *world) {
		w.Expect("admin service set port/desk --stall-limit 1s", 0)
		w.Eventually("calls port/desk --incoming", "stalled")
	})
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.Succeeds("proceed bank --without port")
	w.Succeeds("admin peer suspend bank port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	w.Expect("admin settlement sign port "+file, 0, "With the verdict of port itself: 1")
}

// Promise 3: nothing but the deadline keeps validators that were only cut off from executing the call.
func TestASettlementThatStopsNobodyRollsNoCallBackBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	w, _ := lostWithGates(t)
	file := filepath.Join(t.TempDir(), "settlement.json")
	w.OK("call", "bank/echo", "port/echo", "--detach", "--key", "soon", "--timeout", "3s")
	w.OK("call", "bank/echo", "port/echo", "--detach", "--key", "distant", "--timeout", "1h")
	w.OK("admin", "peer", "suspend", "bank", "port")
	w.OK("admin", "settlement", "draft", "bank", "port", file)
	sign := "admin settlement sign port " + file + " --no-archive --roll-back-rest"
	w.Expect(sign, 1, "cannot be stopped", "they could execute")
	w.editSettlement(file, file, outcome("distant", "rolled-back"))
	w.Eventually(sign, "they could execute 1 call ")
	w.editSettlement(file, file, outcome("distant", "executed"))
	w.Expect(sign+" --written 1", 0, "Executed: 1. Rolled back: 1.")
	if signed, err := os.ReadFile(file); err != nil || bytes.Contains(signed, []byte("deadline")) {
		t.Errorf("earlier releases cannot read %s (%v)", signed, err)
	}
	w.OK("admin", "settlement", "apply", "bank", file)
}

// Promise 3: no overruling, and no survivor's ignorance of a node, lets a stopped ledger run.
func TestValidatorsThatASettlementHasStoppedConfirmNothing(t *testing.T) {
	e := newEstate(t)
	e.Stop("port.relay-0")
	for _, m := range e.machines {
		m.Pause(m.Group.Process(m.node))
	}
	m, file := e.machines[0], filepath.Join(t.TempDir(), "settlement.json")
	e.Must(os.CopyFS(e.Layout.ProcessKeys(m.node), os.DirFS(m.Layout.ProcessKeys(m.node))))
	e.Must(os.Chmod(e.Layout.ProcessKey(m.node), 0o600))
	e.OK("admin", "peer", "suspend", "bank", "port")
	e.OK("admin", "settlement", "draft", "bank", "port", file)
	e.OK("admin", "settlement", "sign", "port", file, "--without", strings.Join(portNodes, ","))
	e.Stop("bank.node0")
	e.Must(os.RemoveAll(e.Layout.ProcessKeys(m.node)))
	for _, m := range e.machines {
		e.Must(m.Group.Process(m.node).Signal(syscall.SIGCONT))
		m.Try("proceed", "port", "--without", "bank,port.archive")
	}
	e.expectStopped(e.machines)
}

// Promise 1. The steps are those of docs/on-call/recovery.md.
func TestALedgerThatAMistakenVouchHasStoppedComesBackWhole(t *testing.T) {
	e := newEstate(t)
	mistaken := e.machines[3]
	mistaken.Stop(mistaken.node)
	e.call()
	mistaken.OK("vouch", "port", "--old-validators-gone", "--accept-loss")
	mistaken.Start()
	e.expectStopped(e.machines[:3])

	for _, m := range e.machines {
		m.Stop(m.node)
	}
	e.Must(errors.Join(os.RemoveAll(mistaken.Layout.NodeData(mistaken.node)),
		os.Remove(filepath.Join(mistaken.Layout.NodeState(mistaken.node), "generation"))))
	e.restore()
	e.check()
}

// expectStopped wants no call confirmed, before some validators have found their stop or afterwards.
func (e *estate) expectStopped(machines []*machine) {
	e.Helper()
	// Such a call may be saved once the ledger is restored, so it has a lane of its own.
	const probe = "call port/echo bank/echo --lane 7 --detach --wait 2s"
	e.until("every validator has found its stop", func() bool {
		told := !slices.ContainsFunc(machines, func(m *machine) bool {
			return !m.hasLogged(offsite.ErrStopped.Error())
		})
		if said, _, code := e.Try(strings.Fields(probe)...); code == 0 {
			e.Fatalf("they have confirmed a call: %s", said)
		}
		return told
	})
}

// takeBackStops leaves the archive as validators find it whose recovery has stopped only a replica.
func (e *estate) takeBackStops() {
	for _, path := range objects(e.archive, "port.recovery/f*/*") {
		var gate map[string]json.RawMessage
		content, err := os.ReadFile(path)
		if e.Must(err); strings.HasPrefix(filepath.Base(path), "stop") {
			e.Must(os.Remove(path))
		} else if json.Unmarshal(content, &gate) == nil {
			delete(gate, "stop")
			content, err = json.Marshal(gate)
			e.Must(errors.Join(err, os.WriteFile(path, content, 0o600)))
		}
	}
}
