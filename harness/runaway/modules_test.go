package runaway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// deployProbe gives a ledger the service probe, whose contract the nodes' program lacks.
func deployProbe(o *testnet.Operator, ledger string) {
	o.Helper()
	o.Expect("admin contract upload "+ledger+" probe "+moduletest.File(o, moduletest.Probe(o))+" --wait 3m", 0, "final")
	o.Expect("admin contract activate "+ledger+" probe --wait 3m", 0, "final")
	o.Expect("admin service add "+ledger+"/probe probe --callers *", 0, "final")
}

// count keeps calls going until stop, which checks that each was executed once, and returns how many there were.
func (a app) count() (made *atomic.Int64, stop func() int) {
	var counts []int
	var mu sync.Mutex
	var stopped atomic.Bool
	var calling sync.WaitGroup
	made = new(atomic.Int64)
	for range 16 {
		calling.Go(func() {
			for !stopped.Load() {
				call := client.Call{From: "echo", To: "customs/probe", Payload: []byte("count")}
				status, err := a.client.Call(a.Context(), call)
				if err != nil || status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
					a.Errorf("a call gave %v, %v", status, err)
					return
				}
				count, _ := strconv.Atoi(string(status.GetResult()))
				mu.Lock()
				counts = append(counts, count)
				mu.Unlock()
				made.Add(1)
			}
		})
	}
	stop = func() int {
		stopped.Store(true)
		calling.Wait()
		slices.Sort(counts)
		for i, count := range counts {
			if count != i+1 {
				a.Fatalf("call %d was counted as %d", i+1, count)
			}
		}
		return len(counts)
	}
	a.Cleanup(func() { stopped.Store(true); calling.Wait() })
	return made, stop
}

func TestM1AContractChangesUnderLoadAndApprovalsWithNoRestart(t *testing.T) {
	second := moduletest.Go(t, "internal/testkit/moduletest/probe", "Edition(2)")
	onEachEngine(t, func(o *testnet.Operator) {
		before := nodes(o)
		o.Expect("admin contract upload customs probe "+moduletest.File(o, []byte("junk")), 1,
			"not a WebAssembly module")
		o.Expect("admin contract activate customs probe", 1, "no such module uploaded")
		deployProbe(o, "customs")
		_, stop := openApp(o).count()
		until(o, "the edition", func() string { return o.OK("query", "customs/probe", "get Execute") }, "1")

		file, err := os.ReadFile(o.Layout.File)
		o.Must(err)
		other := testnet.New(o.TB)
		o.Must(os.WriteFile(other.Layout.File, file, 0o600))
		key, err := identity.CreateKey(other.Layout.AdminKey("customs"))
		o.Must(err)
		o.Expect(fmt.Sprintf("admin key add customs other %s --role admin", key), 0)
		o.Expect(fmt.Sprintf("admin key add customs spare %s --role admin", identity.Public(identity.NewKey())), 0)
		o.Expect("admin key require customs 2", 0)
		for i, command := range []string{
			"admin contract upload customs probe " + moduletest.File(o, second),
			"admin contract activate customs probe",
		} {
			var waiting sync.WaitGroup
			waiting.Go(func() { o.Expect(command+" --wait 3m", 0, "final") })
			o.Eventually("admin log customs", "waiting")
			if got := o.OK("query", "customs/probe", "get Execute"); got != "1\n" {
				o.Errorf("before its approval, edition %q runs", got)
			}
			other.Expect(fmt.Sprint("admin approve customs ", 7+i), 0)
			waiting.Wait()
			o.Expect(command, 0, "already so")
		}
		until(o, "the edition", func() string { return o.OK("query", "customs/probe", "get Execute") }, "2")
		o.Logf("%d calls", stop())
		for _, node := range before {
			if node.State() != nil {
				o.Errorf("%s has ended", node.Name)
			}
		}
	})
}

func TestM3RunawayModulesStopNoNode(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		deployProbe(o, "customs")
		for order, code := range map[string]string{
			"loop": "out_of_fuel", "recurse": "out_of_stack", "allocate": "out_of_memory",
		} {
			o.Expect("call port/echo customs/probe "+order, 1, "rolled back: failed", code)
			o.Expect("call customs/probe port/echo Send:"+order, 1, code)
			o.Expect("query customs/probe "+order, 1, code)
		}
		o.Expect("call port/echo customs/probe wander", 0, "executed")
		o.OK("call", "customs/probe", "port/echo", "Callback:work 3000000", "--key", "heavy", "--detach")
		o.Eventually("doctor", "failing handler", "out_of_fuel", "admin contract limit")
		o.Expect("admin contract limit customs probe --fuel 200_000_000", 0, "final")
		o.Eventually("trace heavy", "executed", "stage settled")
		o.Expect("admin show customs", 0, "200000000", "active")
	})
}

func TestM1AModuleComesBackWithACopyAndWithARestore(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("init", "--engine", "comet", "--relays", "1", "--block-ms", "200", "--archive", t.TempDir())
	o.Start()
	deployProbe(o, "customs")
	made, stop := openApp(o).count()
	more := func() {
		want := made.Load() + 50
		until(o, "more calls", func() string { return fmt.Sprint(made.Load() >= want) }, "true")
	}
	lose := func(names ...string) {
		for _, name := range names {
			o.Group.Process(name).Kill()
		}
		for _, name := range names {
			o.Must(os.RemoveAll(o.Layout.NodeData(name)))
		}
	}
	more()
	lose("customs.node0")
	o.Start()
	until(o, "the empty node", func() string { return readiness(o, nodes(o)[0]) }, "200")
	// No block is now made without the node that has copied its state.
	o.Stop("customs.node1")
	more()

	lose("customs.node0", "customs.node2", "customs.node3")
	o.Must(os.RemoveAll(o.Layout.NodeData("customs.node1")))
	o.Expect("restore customs", 0, "Restored customs")
	o.Start()
	more()
	calls := stop()
	if got := o.OK("query", "customs/probe", "get count"); got != fmt.Sprintln(calls) {
		t.Errorf("%d calls were executed, and the count is %s", calls, got)
	}
	if code, _ := filepath.Glob(filepath.Join(o.Layout.NodeData("customs.node*"), "modules/*/*/*")); len(code) < 3 {
		t.Errorf("the nodes keep the compiled code %q", code)
	}
}

// BenchmarkBesideRunawayModules times calls between two echo services, first alone, and then while a module on each of
// their ledgers runs away in every kind of handler and in queries, as often as the ledgers let it.
func BenchmarkBesideRunawayModules(b *testing.B) {
	o := testnet.New(b)
	o.OK("init", "--engine", "comet", "--relays", "1", "--block-ms", "500")
	o.Start()
	deployProbe(o, "port")
	deployProbe(o, "customs")
	a := openApp(o)
	o.Expect("call port/probe customs/probe echo --long", 0, "executed")
	for b.Loop() {
		b.ReportMetric(a.p99(), "calm-p99-ms")
		ctx, stop := context.WithCancel(a.ctx)
		var unruly sync.WaitGroup
		var saved, stopped atomic.Int64
		note := func(_ any, err error) {
			if err == nil {
				saved.Add(1)
			} else if strings.Contains(err.Error(), "out_of_") {
				stopped.Add(1)
			}
		}
		for i, how := range []string{"loop", "churn", "recurse", "allocate"} {
			for j, handler := range []string{"Send:", "", "Callback:", "Rollback:", "Abandon:"} {
				call := client.Call{
					From: "probe", To: "customs/probe", Lane: uint8(8*i + j), Payload: []byte(handler + how),
				}
				if handler == "Abandon:" {
					call.Long, call.Timeout = true, 2*time.Second
				}
				unruly.Go(func() { repeat(ctx, 200*time.Millisecond, func() { note(a.client.Send(ctx, call)) }) })
			}
			unruly.Go(func() {
				repeat(ctx, 200*time.Millisecond, func() { note(a.client.Query(ctx, "probe", []byte(how))) })
			})
			o.Try("invoke", "customs/probe", "Timer:"+how)
		}
		b.ReportMetric(a.p99(), "runaway-p99-ms")
		stop()
		unruly.Wait()
		b.ReportMetric(float64(saved.Load()), "runaways-saved")
		b.ReportMetric(float64(stopped.Load()), "sends-and-queries-stopped")
	}
}

func repeat(ctx context.Context, pause time.Duration, do func()) {
	for ; ctx.Err() == nil; time.Sleep(pause) {
		do()
	}
}

// p99 is that of 100 calls a second for 20 s.
func (a app) p99() (ms float64) {
	took := make([]time.Duration, 2000)
	var calling sync.WaitGroup
	for i := range took {
		time.Sleep(10 * time.Millisecond)
		calling.Go(func() {
			began := time.Now()
			if _, err := a.client.Call(a.ctx, client.Call{From: "echo", To: "customs/echo"}); err != nil {
				a.Error(err)
			}
			took[i] = time.Since(began)
		})
	}
	calling.Wait()
	slices.Sort(took)
	return float64(took[len(took)*99/100].Microseconds()) / 1000
}
