package inspection_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/inspection"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	testnet.Main(m, map[string]contract.Contract{"inspection": inspection.Customs(2 * time.Second)})
}

// start runs the ledgers port and customs, and gives customs a service desk.
func start(t *testing.T, desk string, flags ...string) *testnet.Operator {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK(slices.Concat([]string{"init", "--relays", "1"}, flags)...)
	o.Start()
	o.Expect("admin service add customs/desk "+desk+" --callers port/echo", 0)
	return o
}

func TestL2AContractDefersCallsOnEachEngine(t *testing.T) {
	for engine, flags := range map[string][]string{
		"sim": testnet.Quick, "comet": {"--engine", "comet", "--block-ms", "200"},
	} {
		t.Run(engine, func(t *testing.T) {
			o := start(t, "inspection", flags...)
			const call = "call port/echo customs/desk "
			o.Expect(call+"X1 --key one --long --detach", 0, "saved")
			o.Expect(call+"C2", 0, "cleared")
			o.Expect(call+"X3", 1, "not_long")
			o.Expect("trace one", 0, "pending", "customs/desk has ended it")
			o.Expect("pending customs/desk", 0, "port/echo -> customs/desk 1")
			o.Expect("status", 0, "PENDING: 1")
			o.Expect("admin peer calls port customs", 0, "one")
			o.Expect("calls customs/desk --incoming --verdict pending", 0, "pending")
			// Nothing but the time makes these two blocks, and the second comes after a restart.
			o.Eventually("logs customs/desk", "inspect X1", "overdue X1")
			o.Expect(call+"X4 --key four --long --timeout 15s --detach", 0)
			o.Eventually("logs customs/desk", "inspect X4")
			for _, node := range o.Network().Ledger("customs").Nodes {
				o.Stop(node.Name)
			}
			o.Start()
			o.Expect(call+"X4 --key four --long", 1, "expired")

			o.OK("invoke", "customs/desk", "pass X1", "--key", "approve")
			o.OK("invoke", "customs/desk", "pass X1", "--key", "approve")
			o.Expect("invoke customs/desk other --key approve", 1, "another payload")
			o.Expect("withdraw customs/desk approve", 0, "invoked in block")
			o.Expect("withdraw customs/desk unsure", 0, "withdrawn")
			o.Expect("invoke customs/desk other --key unsure", 1, "withdrawn", "give it a new key")
			o.Expect(call+"X1 --key one --long", 0, "passed by "+netfile.AppToken)
			file := filepath.Join(t.TempDir(), "proof.json")
			o.Expect("proof port/echo one --out "+file, 0)
			o.Expect("verify "+file, 0, "executed", "passed by")
			o.Eventually("doctor", "0 problems")
		})
	}
}

func TestL2AWorkerDefersCalls(t *testing.T) {
	o := start(t, "worker", testnet.Quick...)
	token, err := identity.LoadToken(o.Layout.Token("customs", netfile.AppToken))
	o.Must(err)
	desk, err := client.Open(o.Layout.File, "customs", token)
	o.Must(err)
	defer desk.Close()
	var working sync.WaitGroup
	defer working.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	committed := make(chan *ferryv1.Decision, 16)
	working.Go(func() {
		defer close(committed)
		_ = desk.Work(ctx, client.Worker{ // It ends with ctx, or the test misses a decision.
			Service: "desk",
			Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
				for _, offer := range run.Offers {
					votes = append(votes, client.Vote{Defer: offer.Long, Result: []byte("cleared")})
				}
				return votes, nil
			},
			Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
				for _, d := range decisions {
					committed <- d
				}
				return nil
			},
		})
	})
	commits := func(want string) {
		t.Helper()
		d := <-committed
		got := fmt.Sprintf("%d %v %t %s", d.GetIndex(), d.GetVerdict(), d.GetWasPending(), d.GetPayload())
		if got != want {
			t.Fatalf("the worker committed %q, want %q", got, want)
		}
	}
	const call = "call port/echo customs/desk "
	o.Expect(call+"X1 --key one --long --detach", 0)
	o.Expect(call+"X2 --key two --long --detach", 0)
	o.Expect(call+"C3", 0, "cleared")
	commits("1 VERDICT_PENDING false X1")
	commits("2 VERDICT_PENDING false X2")
	commits("3 VERDICT_EXECUTED false C3")

	o.Expect("cancel port/echo two", 0)
	commits("2 VERDICT_ROLLED_BACK true ")
	o.Expect("complete customs/desk port/echo 2 late", 1, "not pending")
	o.Expect("complete customs/desk port/echo 1 passed", 0)
	commits("1 VERDICT_EXECUTED true ")
	o.Expect(call+"X1 --key one", 0, "passed")
	o.Expect(call+"X2 --key two", 1, "cancelled")
	o.Expect(call+"C4", 0, "cleared")
}
