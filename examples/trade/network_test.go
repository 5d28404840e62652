package trade_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/examples/trade"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m, trade.Contracts()) }

// D1 to D6 through the commands, with a worker on one leg.
func TestADealOnEachEngine(t *testing.T) {
	for engine, flags := range map[string][]string{
		"sim": testnet.Quick, "comet": {"--engine", "comet", "--validators", "1", "--block-ms", "200"},
	} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			o := testnet.New(t)
			t.Cleanup(o.LogOnFailure)
			o.OK(slices.Concat([]string{"init", "--ledgers", "bank,port,customs", "--relays", "1"}, flags)...)
			o.Start()
			o.Expect("admin service add customs/desk worker --callers bank/echo", 0)
			commits := serveDesk(t, o)

			const deal = "deal bank/echo port/echo gate customs/desk "
			o.Expect(deal+"X1 --key one", 0, "executed", "leg bank/echo -> customs/desk index 1")
			commits("1 VERDICT_PENDING false X1", "1 VERDICT_EXECUTED true X1")
			o.Expect(deal+"refuse", 1, "refused", "customs/desk index 2, which said no")
			o.Expect(deal+"accept", 1, "failed", "no_deals")
			commits("2 VERDICT_ROLLED_BACK false ", "3 VERDICT_ROLLED_BACK false ")
			o.Expect(deal+"other --key one", 1, "other content")
			o.Expect("deal bank/echo port/echo a port/echo b", 2, "two on port")

			o.Expect(deal+"defer --key four --detach", 0)
			o.Expect(deal+"defer --key five --detach", 0)
			commits("4 VERDICT_PENDING false defer", "5 VERDICT_PENDING false defer")
			o.Eventually("trace four", "done prepared on port", "waiting prepared on customs", "the vote of customs")
			o.Eventually("pending port/echo", "with port, customs: prepared")
			o.Expect("cancel bank/echo five", 0)
			commits("5 VERDICT_ROLLED_BACK true defer")
			o.Expect("complete customs/desk bank/echo 4", 0)
			commits("4 VERDICT_EXECUTED true defer")
			o.Expect(deal+"defer --key four", 0, "executed")

			dir := t.TempDir()
			for _, payload := range []string{"gate", "X1"} {
				o.Must(os.WriteFile(filepath.Join(dir, payload), []byte(payload), 0o600))
			}
			o.Expect("proof bank/echo one --out "+dir+"/proof", 0)
			verify := "verify " + dir + "/proof --payload " + dir + "/gate --payload " + dir
			o.Expect(verify+"/X1", 0, "executed", "matches", "leg bank/echo -> customs/desk index 1")
			o.Expect(verify+"/gate", 1, "NOT proven")

			o.Expect(deal+"X1 --key one --terms S1", 1, "other content")
			o.Expect(deal+"X1 --terms=", 2, "the terms are empty")
			o.Expect(deal+"X1 --terms S2", 1, "refused", "customs/desk index 6, which said no")
			o.Expect(deal+"X1 --terms X1 --key seven", 0, "executed", `terms "X1"`)
			commits("6 VERDICT_ROLLED_BACK false ", "7 VERDICT_PENDING false X1X1", "7 VERDICT_EXECUTED true X1X1")
			o.Expect("proof bank/echo seven --out "+dir+"/proof", 0)
			o.Expect(verify+"/X1", 0, "matches", `terms "X1"`)
			o.Eventually("doctor", "0 problems")
		})
	}
}

// serveDesk runs a worker that votes as each payload says, and by default prepares, unless the deal has terms that
// are not the payload. It returns a check of its commits.
func serveDesk(t *testing.T, o *testnet.Operator) (commits func(want ...string)) {
	token, err := identity.LoadToken(o.Layout.Token("customs", netfile.AppToken))
	o.Must(err)
	desk, err := client.Open(o.Layout.File, "customs", token)
	o.Must(err)
	var working sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(func() { cancel(); working.Wait(); desk.Close() })
	committed := make(chan *ferryv1.Decision, 16)
	working.Go(func() {
		defer close(committed)
		_ = desk.Work(ctx, client.Worker{ // It ends with ctx, or the test misses a decision.
			Service: "desk", ReadsTerms: true,
			Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
				for _, offer := range run.Offers {
					verb := string(offer.Payload)
					prepares := offer.Deal != nil && verb != "accept"
					terms := string(offer.Deal.GetTerms())
					refuses := verb == "refuse" || terms != "" && terms != verb
					votes = append(votes,
						client.Vote{Refuse: refuses, Defer: verb == "defer", Prepare: prepares})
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
	return func(wanted ...string) {
		t.Helper()
		for _, want := range wanted {
			d := <-committed
			got := fmt.Sprintf("%d %v %t %s%s",
				d.GetIndex(), d.GetVerdict(), d.GetWasPending(), d.GetPayload(), d.GetDealTerms())
			if got != want || (d.GetDealId() != "") != (len(d.GetPayload()) > 0) {
				t.Fatalf("the worker committed %q of deal %q, want %q", got, d.GetDealId(), want)
			}
		}
	}
}
