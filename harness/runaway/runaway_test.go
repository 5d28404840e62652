// Package runaway_test gives real ledgers handlers that are slow, never return, or overflow their stacks.
package runaway_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// With this variable set, a process is the build in which the contract has been corrected.
const corrected = "FERRY_TEST_CORRECTED"

// With this one, it is a build with no contract of its own.
const stock = "FERRY_TEST_STOCK"

var engines = []string{"sim", "comet"}

func TestMain(m *testing.M) {
	contracts := map[string]contract.Contract{
		"unruly": {Send: lock, Execute: execute, Callback: pay, Query: query},
		"reader": {Send: sendMany, Decode: decode, Execute: executeDecoded},
	}
	if os.Getenv(stock) != "" {
		contracts = nil
	}
	testnet.Main(m, contracts)
}

func lock(_ contract.Context, call contract.Call) error {
	switch string(call.Payload) {
	case "dawdle":
		time.Sleep(10 * time.Millisecond)
	case "hang-first":
		time.Sleep(time.Hour)
	}
	return nil
}

func pay(_ contract.Context, outcome contract.Outcome) error {
	if string(outcome.Result) == "hang-after" && os.Getenv(corrected) == "" {
		time.Sleep(time.Hour)
	}
	for gate, waits := strings.CutPrefix(string(outcome.Result), "await "); waits; time.Sleep(10 * time.Millisecond) {
		_, err := os.Stat(gate)
		waits = err != nil
	}
	return nil
}

func execute(ctx contract.Context, call contract.Call) ([]byte, error) {
	switch order := string(call.Payload); {
	case order == "dawdle":
		time.Sleep(10 * time.Millisecond)
	case order == "linger":
		time.Sleep(time.Second)
	case order == "behave":
	case order == "jumble":
		return jumble(ctx, call)
	case os.Getenv(corrected) != "":
		return nil, fmt.Errorf("will not %s", order)
	case order == "panic":
		panic("will not")
	case order == "hang":
		time.Sleep(time.Hour)
	case order == "overflow":
		return fmt.Append(nil, recurse(0)), nil
	case strings.HasPrefix(order, "overflow-"):
		overflow(order)
	}
	return fmt.Append(nil, ctx.Height()), nil
}

// overflow ends the process as "overflow" does, but needs no gigabyte for it.
func overflow(order string) {
	if order == "overflow-late" {
		time.Sleep(600 * time.Millisecond)
	}
	debug.SetMaxStack(1 << 20)
	fmt.Println(recurse(0))
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

func onEachEngine(t *testing.T, test func(o *testnet.Operator)) {
	t.Parallel()
	for _, engine := range engines {
		t.Run(engine, func(t *testing.T) { test(running(t, engine)) })
	}
}

func running(t *testing.T, engine string) *testnet.Operator {
	o := testnet.Running(t, "--engine", engine,
		"--block-ms", "200", "--service", "customs/desk=unruly", "--service", "port/clerk=unruly")
	t.Cleanup(o.LogOnFailure)
	return o
}

const culprit = "Execute of service desk, for index 2 of port/echo -> customs/desk lane 0"

func TestAHandlerThatHangsIsNamedAndTheLedgerResumes(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		send(o, "hang")
		// Each node is stopped as soon as it is stuck, since it would soon start afresh. A quorum must run a block.
		for stopped, all := 0, nodes(o); 3*stopped < len(all); stopped++ {
			var stuck *launch.Process
			until(o, "a node's readiness", func() (said string) {
				for _, stuck = range all {
					if stuck.State() == nil {
						if said = readiness(o, stuck); strings.Contains(said, culprit) {
							break
						}
					}
				}
				return said
			}, "503 not ready: a handler has not returned: "+culprit)
			until(o, "its log", func() string { return logOf(o, stuck) },
				`makes no block until it does" process=`+stuck.Name+` handler="`+culprit)
			o.Must(stuck.Signal(syscall.SIGTERM))
			until(o, "its log", func() string { return logOf(o, stuck) }, "stopped without waiting for "+culprit)
			<-stuck.Done()
		}
		resume(o, "hang")
	})
}

func TestAHandlerThatOverflowsItsStackIsNamedAndTheLedgerResumes(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		// A node needs over a gigabyte to get that far.
		if len(nodes(o)) > 1 {
			o.Skip("one node shows it")
		}
		send(o, "overflow")
		node := nodes(o)[0]
		until(o, "its log", func() string { return logOf(o, node) }, "stack overflow")
		until(o, "its log", func() string { return logOf(o, node) }, culprit)
		resume(o, "overflow")
	})
}

// The runbook's cure for a ledger that cannot skip: the corrected Callback returns nil, and so needs no waiver.
func TestACallbackThatHangsRunsOnACorrectedBuild(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		o.Expect("call customs/desk port/echo hang-after --key paid --detach", 0, "saved")
		o.Eventually("doctor", "stuck handler: customs", "Callback of service desk")
		restartCorrected(o)
		o.Eventually("trace paid", "executed", "stage settled")
		trace := o.OK("trace", "paid")
		if strings.Contains(trace, "waived") {
			o.Errorf("the callback did not run:\n%s", trace)
		}
		o.Expect("call customs/desk port/echo behave", 0, "executed", "index 2")
	})
}

func send(o *testnet.Operator, order string) {
	o.Expect("call port/echo customs/desk behave", 0, "executed")
	o.Expect("call port/echo customs/desk "+order+" --key culprit --timeout 10m --detach", 0, "saved")
	o.Expect("call port/echo customs/desk behave --key behind --timeout 10m --detach", 0, "saved")
}

// resume follows the runbook.
func resume(o *testnet.Operator, order string) {
	restartCorrected(o)
	o.Eventually("trace behind", "executed")
	o.Expect("trace culprit", 0, "will not "+order)
	o.Expect("call port/echo customs/desk behave", 0, "executed", "index 4")
}

func restartCorrected(o *testnet.Operator) {
	// A file that this process wrote could still be open in a child that another test has just forked.
	build := filepath.Join(o.TempDir(), "corrected")
	o.Must(exec.CommandContext(o.Context(), "cp", os.Args[0], build).Run())
	var specs []launch.Spec
	for _, node := range nodes(o) {
		node.Kill()
		spec := node.Spec
		spec.Binary, spec.Env = build, append(spec.Env, corrected+"=1")
		specs = append(specs, spec)
	}
	o.Must(o.Group.StartAll(o.Context(), specs))
}

func nodes(o *testnet.Operator) (all []*launch.Process) {
	for _, node := range o.Network().Ledger("customs").Nodes {
		all = append(all, o.Group.Process(node.Name))
	}
	return all
}

func logOf(o *testnet.Operator, p *launch.Process) string {
	log, err := os.ReadFile(p.Log)
	o.Must(err)
	return string(log)
}

func readiness(o *testnet.Operator, p *launch.Process) string {
	response, err := http.Get("http://" + p.Telemetry() + "/readyz")
	o.Must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	o.Must(err)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func until(o *testnet.Operator, what string, read func() string, want string) {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(read(), want); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatalf("%s never said %q", what, want)
		}
	}
}
