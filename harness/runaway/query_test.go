package runaway_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func query(state contract.Reader, input []byte) ([]byte, error) {
	switch order := string(input); {
	case strings.HasPrefix(order, "hang"):
		fmt.Fprintln(os.Stderr, "began to", order)
		time.Sleep(time.Hour)
	case order == "linger":
		fmt.Fprintln(os.Stderr, "began to linger")
		time.Sleep(600 * time.Millisecond)
	case order == "scan":
		defer fmt.Fprintln(os.Stderr, "the scan has ended")
		for state.Get("last") == nil {
			time.Sleep(time.Millisecond)
		}
	case strings.HasPrefix(order, "overflow-"):
		overflow(order)
	}
	return []byte("answered"), nil
}

func TestAnEndlessQueryIsRefusedRunsOnceAndLetsItsNodeStop(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		for range 3 {
			if why := "the Query handler of desk has not returned"; len(nodes(o)) == 1 {
				o.Expect("query customs/desk hang", 1, why)
			} else {
				o.Expect("query customs/desk hang --wait 8s", 1, why) // One node's refusal is not final.
			}
		}
		o.Expect("query customs/desk behave", 0, "answered")
		for _, node := range nodes(o) {
			o.Must(node.Stop())
			log := logOf(o, node)
			runs := strings.Count(log, "began to hang")
			if runs > 1 || runs != strings.Count(log, "a Query handler has not returned") {
				o.Errorf("%s began it %d times, and its log is:\n%s", node.Name, runs, log)
			}
		}
	})
}

func TestEndlessQueriesTakeTwoThreadsAtMostAndEndAtTheirNextRead(t *testing.T) {
	o := running(t, "sim")
	node := nodes(o)[0]
	o.Expect("query customs/desk scan", 1, "has not returned for this input")
	until(o, "its log", func() string { return logOf(o, node) }, "the scan has ended")
	o.Expect("query customs/desk hang-1", 1, "has not returned for this input")
	o.Expect("query customs/desk hang-2", 1, "has not returned for this input")
	o.Expect("query customs/desk hang-3", 1, "has not returned for earlier inputs")
	o.Expect("query port/clerk behave", 0, "answered")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
}

func TestAQueryEndsItsNodeTwiceAtMostWhateverItsInputs(t *testing.T) {
	o := running(t, "sim")
	endNode := func(input string) {
		o.Expect("query customs/desk "+input+" --wait 2s", 1)
		until(o, "its node", func() string { return ending(nodes(o)[0]) }, "ended")
		o.Start()
		o.Eventually("query customs/desk "+input, "ended a node's process on this input")
	}
	endNode("overflow-at-once")
	o.Expect("query customs/desk behave", 0, "answered")
	endNode("overflow-late")
	o.Expect("query customs/desk overflow-at-once", 1, "ended a node's process on this input")
	o.Expect("query customs/desk overflow-again", 1, "takes no input until the node is restarted")
	o.Expect("call port/echo customs/desk behave", 0, "executed")

	o.Stop(nodes(o)[0].Name)
	o.Start()
	o.Eventually("query customs/desk behave", "answered")
}

func TestAQueryThatOverflowsItsStackLeavesItsNodeRunning(t *testing.T) {
	o := running(t, "sim")
	o.Expect("query customs/desk overflow-at-once --wait 2s", 1)
	// The query's caller may give up before the node has either died or answered.
	var wrong error
	until(o, "its node", func() string {
		if ending(nodes(o)[0]) == "ended" {
			wrong = errors.New("the node has ended")
			return "settled"
		}
		_, stderr, _ := o.Try("query", "customs/desk", "overflow-at-once", "--wait", "2s")
		if strings.Contains(stderr, "overflowed its stack") {
			return "settled"
		}
		return ""
	}, "settled")
	openbug.Shows(t, "A Query that overflows its stack ends its node", wrong)
}

func TestEndlessQueriesLeaveTheirServiceItsOthers(t *testing.T) {
	o := running(t, "sim")
	o.Expect("query customs/desk hang-1", 1, "has not returned for this input")
	o.Expect("query customs/desk hang-2", 1, "has not returned for this input")
	var wrong error
	if _, stderr, code := o.Try("query", "customs/desk", "behave"); code != 0 {
		if wrong = errors.New(stderr); !strings.Contains(stderr, "has not returned for earlier inputs") {
			t.Fatal(wrong)
		}
	}
	openbug.Shows(t, "Two endless queries stop their service's others", wrong)
}

func TestOneQueryDoesNotHaltALedger(t *testing.T) {
	o := running(t, "comet")
	o.Expect("query customs/desk behave", 0, "answered")
	o.RunsOut("query customs/desk overflow-late --wait 3s", "this input may end node")
	o.Expect("query customs/desk behave", 0, "answered")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
}

func TestAValidatorThatStopsTakesNoQueryWithIt(t *testing.T) {
	o := running(t, "comet")
	o.Expect("query customs/desk behave", 0, "answered")
	var output strings.Builder
	query := o.Command(o.Context(), strings.Fields("query customs/desk linger --wait 30s")...)
	query.Stdout, query.Stderr = &output, &output
	o.Must(query.Start())
	var taster *launch.Process
	until(o, "a node's log", func() (log string) {
		for _, taster = range nodes(o) {
			if log = logOf(o, taster); strings.Contains(log, "began to linger") {
				break
			}
		}
		return log
	}, "began to linger")
	o.Stop(taster.Name)
	if err := query.Wait(); err != nil || !strings.Contains(output.String(), "answered") {
		t.Fatalf("the query ended with %v: %s", err, &output)
	}
}
