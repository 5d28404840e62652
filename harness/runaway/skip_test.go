package runaway_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

var printedOrder = regexp.MustCompile("`ferry (admin skip [^`]+)`")

var stuckNodes = regexp.MustCompile(`on (\d) of its (\d) nodes: "([^"]+, in block )(\d+")`)

// awaitStuck returns doctor's report once every node of a ledger has hung in a handler. One that hung in a block which
// then lost to another has started afresh, and may not meet the call again.
func awaitStuck(o *testnet.Operator, words string) (report string) {
	o.Helper()
	until(o, "doctor", func() string {
		report, _, _ = o.Try("doctor")
		found := stuckNodes.FindStringSubmatch(report)
		if found == nil {
			return ""
		}
		stuck := slices.DeleteFunc(nodes(o), func(node *launch.Process) bool {
			log, left := logOf(o, node), `be rid of a handler" process=`+node.Name+` handler="`+found[3]
			return strings.Contains(log, left) && !strings.Contains(log, left+found[4])
		})
		count, _ := strconv.Atoi(found[1])
		if len(stuck) == 0 || count < len(stuck) || found[2] != strconv.Itoa(len(nodes(o))) {
			return ""
		}
		return report
	}, words)
	return report
}

// obey waits for doctor to find a ledger stuck, and runs the command that it prints.
func obey(o *testnet.Operator, call string) (command string) {
	o.Helper()
	report := awaitStuck(o, call+"`")
	command = printedOrder.FindStringSubmatch(report)[1]
	o.Expect(command, 0, "recorded by")
	return command
}

// R23
func TestTheAdminSkipsAnExecuteThatHangs(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		send(o, "hang")
		command := obey(o, "Execute port/echo customs/desk 2")
		o.Eventually("trace behind", "executed")
		o.Expect("trace culprit", 0, "failed", "skipped")
		o.Expect("call port/echo customs/desk behave", 0, "executed", "index 4")
		o.Expect(strings.Replace(command, "desk 2", "desk 5", 1), 1, "is already signed")
		o.Expect("call port/echo customs/desk behave", 0, "executed", "index 5")
	})
}

// R23
func TestTheAdminSkipsTheHandlersOfASourceThatHang(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		o.Expect("call customs/desk port/echo hang-after --key paid --detach", 0, "saved")
		obey(o, "Callback customs/desk port/echo 1")
		o.Eventually("trace paid", "executed", "handler waived")

		var output strings.Builder
		call := o.Command(o.Context(), strings.Fields("call customs/desk port/echo hang-first --key k --wait 2m")...)
		call.Stdout, call.Stderr = &output, &output
		o.Must(call.Start())
		obey(o, "Send customs/desk port/echo k")
		if err := call.Wait(); err == nil || !strings.Contains(output.String(), "skipped") {
			o.Fatalf("the call ended with %v: %s", err, &output)
		}
		o.Expect("call customs/desk port/echo behave", 0, "executed", "index 2")
	})
}

// R23. The first ends a process after the watchdog has named it, and the second before.
func TestTheAdminSkipsAHandlerThatEndsTheProcess(t *testing.T) {
	t.Parallel()
	for order, deaths := range map[string]int{"overflow-late": 1, "overflow-at-once": 2} {
		t.Run(order, func(t *testing.T) {
			onEachEngine(t, func(o *testnet.Operator) {
				o.Expect("call port/echo customs/desk "+order+" --key culprit --timeout 10m --detach", 0, "saved")
				// A node may never meet the call, if those that had it died before they passed it on.
				died := map[string]int{}
				supervising := func(command string) string {
					for _, node := range nodes(o) {
						if node.State() == nil {
							continue
						}
						if died[node.Name]++; died[node.Name] > deaths {
							o.Fatalf("%s has died %d times", node.Name, died[node.Name])
						}
						// A node that dies again before it is ready is counted at the next look.
						_ = o.Group.StartAll(o.Context(), []launch.Spec{node.Spec})
					}
					stdout, stderr, _ := o.Try(strings.Fields(command)...)
					return stdout + stderr
				}
				var report string
				until(o, "doctor", func() string {
					report = supervising("doctor")
					return report
				}, "next: wait if it is only slow")
				command := printedOrder.FindStringSubmatch(report)[1]
				if !strings.HasSuffix(command, "Execute port/echo customs/desk 1") {
					o.Fatalf("doctor prints %q", command)
				}
				until(o, "the order", func() string { return supervising(command + " --wait 2s") }, "recorded by")
				until(o, "the trace", func() string { return supervising("trace culprit") }, "skipped")
				o.Eventually("trace culprit", "failed", "skipped")
				o.Expect("call port/echo customs/desk behave", 0, "executed", "index 2")
			})
		})
	}
}

func ending(node *launch.Process) string {
	if node.State() == nil {
		return "running"
	}
	return "ended"
}

// R23
func TestANodeThatMissedTheOrderFollowsTheBlockThatHoldsIt(t *testing.T) {
	o := running(t, "comet")
	send(o, "hang")
	report := awaitStuck(o, culprit)
	absent := nodes(o)[0]
	absent.Kill()
	o.Expect(printedOrder.FindStringSubmatch(report)[1], 0, "recorded by 3 of 4")
	o.Eventually("trace behind", "executed")

	o.Must(os.RemoveAll(o.Layout.NodeData(absent.Name)))
	o.Start(absent.Name)
	until(o, "its readiness", func() string { return readiness(o, nodes(o)[0]) }, "200")
	nodes(o)[1].Kill()
	o.Expect("call port/echo customs/desk behave", 0, "executed", "index 4")
}

// R23, P2, P3. Two calls hang in the midst of steady traffic, and a node is killed just after each order.
func TestUnderLoadEveryOtherCallIsExecutedInOrder(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		a, calm := openApp(o), make(chan struct{})
		var traffic []client.Saved
		var sending sync.WaitGroup
		stop := sync.OnceFunc(func() {
			close(calm)
			sending.Wait()
		})
		defer stop()
		sending.Go(func() {
			for {
				traffic = append(traffic, a.toDesk(50, "behave")...)
				select {
				case <-calm:
					return
				default:
				}
			}
		})
		var culprits []client.Saved
		for turn := range 2 {
			culprit := a.toDesk(1, "hang")[0]
			obey(o, fmt.Sprint("Execute port/echo customs/desk ", culprit.Index))
			victim := nodes(o)[turn%len(nodes(o))]
			victim.Kill()
			o.Start(victim.Name)
			status, err := a.client.Await(a.ctx, "echo", culprit)
			if err != nil || status.Reason != ferryv1.Reason_REASON_FAILED || string(status.Result) != "skipped" {
				o.Fatalf("call %d ended as %+v, %v", culprit.Index, status, err)
			}
			culprits = append(culprits, culprit)
		}
		stop()

		// Each result is the height that executed the call, so in the order of the indices they never fall.
		slices.SortFunc(traffic, func(a, b client.Saved) int { return cmp.Compare(a.Index, b.Index) })
		statuses := make([]*ferryv1.CallStatus, len(traffic))
		var awaiting errgroup.Group
		awaiting.SetLimit(64)
		for i, call := range traffic {
			awaiting.Go(func() (err error) {
				statuses[i], err = a.client.Await(a.ctx, "echo", call)
				return err
			})
		}
		o.Must(awaiting.Wait())
		lastHeight := 0
		for i, call := range traffic {
			status := statuses[i]
			height, err := strconv.Atoi(string(status.Result))
			if err != nil || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED || height < lastHeight {
				o.Fatalf("after a call in block %d, call %d ended as %+v", lastHeight, call.Index, status)
			}
			lastHeight = height
		}
		o.Expect("call port/echo customs/desk behave", 0, fmt.Sprint("index ", len(traffic)+len(culprits)+1))
	})
}

// R23. The handler returns before the order comes, and its block is far from final.
func TestASkipThatComesAfterItsHandlerFails(t *testing.T) {
	o := testnet.Running(t, "--block-ms", "200", "--finality-ms", "4000", "--service", "customs/desk=unruly")
	t.Cleanup(o.LogOnFailure)
	gate := filepath.Join(o.TempDir(), "gate")
	o.OK("call", "customs/desk", "port/echo", "await "+gate, "--key", "paid", "--detach")
	holdStill(o)
	o.Eventually("doctor", "Callback customs/desk port/echo 1`")
	report, _, _ := o.Try("doctor")
	o.Must(os.WriteFile(gate, nil, 0o600))
	until(o, "its log", func() string { return logOf(o, nodes(o)[0]) }, "the handler has returned")

	o.Expect(printedOrder.FindStringSubmatch(report)[1], 1, "not skipped", "the result stands")
	o.Eventually("trace paid", "stage settled")
	if trace := o.OK("trace", "paid"); strings.Contains(trace, "waived") {
		o.Errorf("the callback did not run:\n%s", trace)
	}
}

// R23. Every node refuses an order for block 1, and has seen it.
func TestTheCommandSaysNoOnlyOfAnOrderThatNoValidatorCanUse(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("init", "--relays", "1", "--engine", "comet", "--block-ms", "200")
	o.Start()
	const command = "admin skip 1 Execute port/echo customs/echo 9"
	o.Expect("call port/echo customs/echo hello", 0, "executed")
	o.Expect(command, 1, "not skipped, and the order is void")
	o.Expect("admin show customs --json", 0, "void_orders")
}

// R23
func TestASkipOfAnotherCallIsNotReportedAsDone(t *testing.T) {
	o := running(t, "sim")
	send(o, "hang")
	holdStill(o)
	o.Eventually("doctor", "Execute port/echo customs/desk 2`")
	report, _, _ := o.Try("doctor")
	command := printedOrder.FindStringSubmatch(report)[1]
	o.RunsOut(strings.Replace(command, "desk 2", "desk 20 --wait 1s", 1), "not skipped yet")
	for range 2 {
		o.Expect(command, 0, "skipped", "in block")
	}
	o.Eventually("trace culprit", "failed", "skipped")
}

// R23. An order reaches both ways, so the ledger obeys one whose height was typed too high.
func TestASkipBelowTheOrdersHeightIsReported(t *testing.T) {
	o := running(t, "sim")
	send(o, "hang")
	o.Eventually("doctor", "Execute port/echo customs/desk 2`")
	report, _, _ := o.Try("doctor")
	stuck, err := strconv.Atoi(strings.Fields(printedOrder.FindStringSubmatch(report)[1])[2])
	o.Must(err)
	o.Expect(fmt.Sprintf("admin skip %d Execute port/echo customs/desk 2 --wait 30s", stuck+1000), 0, "skipped")
	o.Eventually("trace culprit", "failed", "skipped")

	// An order for a block that is signed is refused, as the first will be once it is out of reach.
	signed := stuck + 30
	for a, height := openApp(o), 0; height < signed; {
		status, err := a.client.Call(a.ctx, client.Call{From: "echo", To: "customs/desk", Payload: []byte("behave")})
		o.Must(err)
		height, err = strconv.Atoi(string(status.Result))
		o.Must(err)
	}
	o.Expect(fmt.Sprintf("admin skip %d Execute port/echo customs/desk 2", signed), 0, "skipped", "recorded by 0")
}

// R23
func TestTheAdminSkipsASendWhoseKeyHasANUL(t *testing.T) {
	o := running(t, "sim")
	a, refused := openApp(o), make(chan error)
	go func() {
		_, err := a.client.Send(a.ctx,
			client.Call{From: "clerk", To: "customs/echo", Key: "k\x007", Payload: []byte("hang-first")})
		refused <- err
	}()
	obey(o, "Send port/clerk customs/echo 6b0037")
	if err := <-refused; err == nil || !strings.Contains(err.Error(), "skipped") {
		o.Fatalf("the call ended with %v", err)
	}
}

// R23. A waiver does not say which handler it was for, and a verdict does not say why a call failed.
func TestASkipOfOneHandlerIsNotReportedOfAnother(t *testing.T) {
	o := running(t, "sim")
	o.Expect("call customs/desk port/echo hang-after --detach", 0, "saved")
	command := obey(o, "Callback customs/desk port/echo 1")
	o.Expect(strings.Replace(command, "Callback", "Rollback", 1), 1, "not skipped")
	o.Expect(regexp.MustCompile("[0-9a-f]{16}").ReplaceAllString(command, "0123456789abcdef"), 1, "not skipped")
	o.Expect(command, 0, "skipped")

	// Both calls come in one delivery.
	o.Stop("relay-0")
	o.Expect("call port/echo customs/desk panic --key failed --detach", 0, "saved")
	o.Expect("call port/echo customs/desk hang --detach", 0, "saved")
	o.Start()
	command = obey(o, "Execute port/echo customs/desk 2")
	o.Eventually("trace failed", "stage settled", "will not")
	o.Expect(strings.Replace(command, "desk 2", "desk 1", 1), 1, "not skipped")
}

// R23
func TestASkipOfADealThatHasGotPastItsHandlerSaysSo(t *testing.T) {
	o := testnet.Running(t, "--block-ms", "200", "--ledgers", "port,customs,bank", "--service", "customs/desk=unruly")
	o.Try(strings.Fields("deal port/echo customs/desk x bank/echo x --key k")...)
	o.Eventually("calls customs/desk --incoming", "rolled back")
	o.Expect("admin skip 1 Prepare port/echo customs/desk 1", 1, "not skipped", "the result stands")
	o.Expect("admin skip 1 Propose port/echo customs/desk k", 1, "not skipped", "the result stands")
}
