package console_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
)

func appOf(o *testnet.Operator, ledger string) *client.Client {
	o.Helper()
	token, err := identity.LoadToken(o.Layout.Token(ledger, netfile.AppToken))
	o.Must(err)
	c, err := client.Open(o.Layout.File, ledger, token)
	o.Must(err)
	o.Cleanup(c.Close)
	return c
}

// readerOf returns a keys directory that holds only a reader's key of one ledger.
func readerOf(o *testnet.Operator, ledger string) string {
	o.Helper()
	dir := o.TempDir()
	var made struct{ Key string }
	o.Decode(o.OK("admin", "key", "new", ledger, "--keys", dir, "--json"), &made)
	o.OK("admin", "key", "add", ledger, "oncall", made.Key)
	return dir
}

// slowClerk has port call customs/clerk on a lane after another, and its worker take six seconds over each call.
func slowClerk(o *testnet.Operator) {
	port, customs := appOf(o, "port"), appOf(o, "customs")
	ctx, stop := context.WithCancel(o.Context())
	var running sync.WaitGroup
	o.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		_ = customs.Work(ctx, client.Worker{ // The page shows whether it works.
			Service: "clerk", Concurrency: 256,
			Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				wake.Sleep(ctx, 6*time.Second)
				return make([]client.Vote, len(run.Offers)), nil
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	})
	running.Go(func() {
		for n := 0; wake.Sleep(ctx, 500*time.Millisecond); n++ {
			key := fmt.Sprint("slow-", n)
			_, _ = port.Send(ctx, client.Call{From: "echo", To: "customs/clerk", Key: key, Lane: uint8(n)})
			_, _ = port.Send(ctx, client.Call{From: "echo", To: "customs/echo"})
		}
	})
}

func TestAReaderFindsASlowWorkerAndAPeerThatRefusesEverything(t *testing.T) {
	o := testnet.Running(t, "--ledgers", "port,customs,bank", "--service", "customs/clerk=worker")
	atPort, atCustoms := serve(o, "--keys", readerOf(o, "port")), serve(o, "--keys", readerOf(o, "customs"))
	slowClerk(o)
	o.OK("admin", "service", "add", "bank/vault", "echo")
	sender := appOf(o, "port")
	for range 10 {
		_, err := sender.Send(t.Context(), client.Call{From: "echo", To: "bank/vault"})
		o.Must(err)
	}

	page := browse(o, atPort)
	page.shows("findings", "rolled-back calls: port -> bank/vault", "its last 10 calls", "not allowed")
	page.shows("calls", "port → bank 10 10 (100%)")
	page.run(`document.querySelector("#findings [data-name='port bank']").click()`)
	page.shows("route", "port → bank", "10 not allowed")
	page.shows("findings", "slow calls: port -> customs/clerk", "likely to have a slow worker")
	page.shows("calls", "until decided")
	page.run(`document.querySelector("#calls [data-name='port customs'] button").click()`)
	page.trace("slow-1")
	page.shows("traces", "Token app", "saved port done at 0 ms", "settled port done at")

	page = page.newTab(atCustoms)
	page.shows("findings", "slow worker: port -> customs/clerk", "for its worker's verdict")

	// With both ledgers' keys, every step has its time.
	var traced struct {
		Traces []struct{ Steps []struct{ Time time.Time } }
	}
	o.Decode(o.OK("trace", "slow-1", "--json"), &traced)
	if steps := traced.Traces[0].Steps; steps[2].Time.IsZero() || steps[3].Time.Sub(steps[2].Time) < 5*time.Second {
		t.Errorf("the worker's six seconds are not between delivered and decided: %v", steps)
	}
}
