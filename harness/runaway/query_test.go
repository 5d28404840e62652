package runaway_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func query(state contract.Reader, input []byte) ([]byte, error) {
	switch order := string(input); {
	case strings.HasPrefix(order, "hang"):
		fmt.Fprintln(os.Stderr, "began to", order, "in process", os.Getpid())
		time.Sleep(time.Hour)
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
			o.Expect("query customs/desk hang", 1, "the Query handler of desk has not returned")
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

func TestEndlessQueriesEndAtTheirNextReadOrWhenTheirPlaceIsNeeded(t *testing.T) {
	o := running(t, "sim")
	node := nodes(o)[0]
	o.Expect("query customs/desk scan", 1, "has not returned for this input")
	until(o, "its log", func() string { return logOf(o, node) }, "the scan has ended")
	for _, input := range []string{"hang-1", "hang-2", "hang-3", "hang-4"} {
		o.Expect("query customs/desk "+input, 1, "has not returned for this input")
	}
	hanging := func() string {
		alive := 0
		for _, began := range regexp.MustCompile(`in process (\d+)`).FindAllStringSubmatch(logOf(o, node), -1) {
			// One that has lost its parent may wait for ever to be reaped, and then has no command line.
			if command, _ := os.ReadFile("/proc/" + began[1] + "/cmdline"); len(command) > 0 {
				alive++
			}
		}
		return fmt.Sprint(alive, " runs")
	}
	until(o, "the count of endless queries", hanging, "2 runs")
	o.Expect("query customs/desk behave", 0, "answered")
	o.Expect("query port/clerk behave", 0, "answered")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
	o.Must(node.Signal(syscall.SIGKILL))
	until(o, "the count of endless queries", hanging, "0 runs")
}

func TestAQueryThatOverflowsItsStackLeavesItsNodeRunning(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		for _, input := range []string{"overflow-at-once", "overflow-late", "overflow-again", "overflow-at-once"} {
			o.Eventually("query customs/desk "+input, "the Query handler of desk overflowed its stack")
			o.Expect("query customs/desk behave", 0, "answered")
		}
		for _, node := range nodes(o) {
			if ending(node) == "ended" {
				o.Errorf("%s has ended", node.Name)
			}
		}
	})
}
