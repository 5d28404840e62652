package runaway_test

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const ranAhead = "the culprit runs ahead"

// sendMany puts its order in one block with other calls, so far back that a helper comes to it first.
func sendMany(ctx contract.Context, call contract.Call) error {
	order, many := strings.CutPrefix(string(call.Payload), "many-")
	if !many {
		return nil
	}
	for _, payload := range append(slices.Repeat([]string{"slow"}, 11), order, "behave") {
		if _, err := ctx.Send(contract.Request{To: call.To, Payload: []byte(payload)}); err != nil {
			return err
		}
	}
	return nil
}

func decode(payload []byte) (any, error) {
	order := string(payload)
	if order != "hang" && order != "overflow" {
		return order, nil
	}
	if !strings.Contains(string(debug.Stack()), "watched") {
		fmt.Fprintln(os.Stderr, ranAhead)
	}
	if order == "overflow" {
		overflow(order)
	}
	select {}
}

func executeDecoded(_ contract.Context, call contract.Call) ([]byte, error) {
	switch call.Decoded {
	case "slow":
		time.Sleep(time.Millisecond)
	case "widen": // A node that has so little work would keep to one thread.
		go func() {
			for range time.Tick(time.Millisecond) {
				runtime.GOMAXPROCS(2)
			}
		}()
	}
	return nil, nil
}

// R23
func TestADecodeThatRunsAheadAndNeverReturnsIsNamedAtItsTurn(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"hang", "overflow"} {
		t.Run(order, func(t *testing.T) {
			o := testnet.Running(t, "--engine", "sim", "--block-ms", "200", "--service", "customs/desk=reader",
				"--service", "port/clerk=reader")
			t.Cleanup(o.LogOnFailure)
			o.Expect("call port/clerk customs/desk widen", 0, "executed")
			o.Expect("call port/clerk customs/desk many-"+order+" --timeout 10m --detach", 0, "saved")
			until(o, "its log", func() string {
				node := nodes(o)[0]
				log := logOf(o, node)
				if node.State() != nil {
					o.Start(node.Name)
				}
				return log
			}, rests)
			if log := logOf(o, nodes(o)[0]); strings.Count(log, ranAhead) != 1 {
				o.Errorf("the culprit did not run ahead just once:\n%s", log)
			}
			o.Expect("call port/echo customs/echo x --wait 80s --timeout 10m", 0, "executed")
			obey(o, "Execute port/clerk customs/desk 14")
			o.Expect("call port/clerk customs/desk behave --wait 80s", 0, "executed", "index 16")
		})
	}
}
