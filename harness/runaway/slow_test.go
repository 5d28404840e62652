package runaway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// app is a client of the ledger port.
type app struct {
	*testnet.Operator
	client *client.Client
	ctx    context.Context
}

func openApp(o *testnet.Operator) app {
	token, err := identity.LoadToken(o.Layout.Token("port", netfile.AppToken))
	o.Must(err)
	c, err := client.Open(o.Layout.File, "port", token)
	o.Must(err)
	ctx, cancel := context.WithTimeout(o.Context(), 2*time.Minute)
	o.Cleanup(func() {
		cancel()
		c.Close()
	})
	return app{o, c, ctx}
}

// burst sends calls at once. The client sends one again if it is refused with a time to retry.
func (a app) burst(calls int, from, to, order string) []client.Saved {
	saved := make([]client.Saved, calls)
	var sending sync.WaitGroup
	for i := range saved {
		sending.Go(func() {
			var err error
			if saved[i], err = a.client.Send(a.ctx,
				client.Call{From: from, To: to, Payload: []byte(order)}); err != nil {
				a.Error(err)
			}
		})
	}
	sending.Wait()
	return saved
}

func (a app) toDesk(calls int, order string) []client.Saved {
	return a.burst(calls, "echo", "customs/desk", order)
}

// await returns the calls' runs by the block that executed them, and the last block to settle one.
func (a app) await(saved []client.Saved) (inBlock map[string]int, lastSettled uint64) {
	inBlock = map[string]int{}
	for _, call := range saved {
		status, err := a.client.Await(a.ctx, "echo", call)
		a.Must(err)
		inBlock[string(status.Result)]++
		lastSettled = max(lastSettled, status.SettledHeight)
	}
	return inBlock, lastSettled
}

func (a app) expectSlowCallsToBeSpread() {
	saved := a.toDesk(300, "dawdle")
	other, err := a.client.Call(a.ctx, client.Call{From: "echo", To: "customs/echo"})
	a.Must(err)
	inBlock, lastSettled := a.await(saved)
	// Half an interval holds ten runs. A replicated ledger gives a service that it has never timed a trial of 64.
	long := 0
	for _, runs := range inBlock {
		if runs > 11 {
			long++
		}
		if runs > 64 || long > 1 {
			a.Fatalf("the runs by block are %v", inBlock)
		}
	}
	if other.SettledHeight >= lastSettled {
		a.Errorf("a call to another service settled in block %d, and the last slow one in %d",
			other.SettledHeight, lastSettled)
	}
}

// R9
func TestSlowHandlersAreSpreadOverBlocks(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) { openApp(o).expectSlowCallsToBeSpread() })
}

// R9
func TestAQuickServiceThatTurnsSlowIsSpreadOverBlocks(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		a := openApp(o)
		a.await(a.toDesk(200, "behave"))
		a.expectSlowCallsToBeSpread()
	})
}

// R9
func TestCallsThatEachOutlastARoundRunOneToABlock(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		a := openApp(o)
		a.await(a.toDesk(200, "behave"))
		if inBlock, _ := a.await(a.toDesk(3, "linger")); len(inBlock) < 3 {
			o.Errorf("the runs by block are %v", inBlock)
		}
	})
}

// R9
func TestASlowSendHandlerIsSpreadOverBlocks(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator) {
		a, inBlock := openApp(o), map[uint64]int{}
		for _, call := range a.burst(60, "clerk", "customs/echo", "dawdle") {
			inBlock[call.Height]++
		}
		for _, runs := range inBlock {
			if runs > 30 {
				o.Fatalf("the runs by block are %v", inBlock)
			}
		}
	})
}
