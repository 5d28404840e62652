package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// busyCopy has a first copy of bank's worker that holds the baton, and is in its handler with a call on slowLane.
// A call on quickLane waits behind that.
type busyCopy struct {
	*testnet.Net
	port        *client.Client
	slow, quick client.Saved
	finish      chan struct{}
}

const quickLane, slowLane = 0, 1

func startBusyCopy(t *testing.T, rules uint32) *busyCopy {
	t.Parallel()
	b := &busyCopy{finish: make(chan struct{})}
	b.Net, b.port = start(t, underRules(rules), func(l *netfile.LedgerPlan) { l.BlockMS = 200 })
	var busy atomic.Bool
	b.serveAt(t, 0, func(ctx context.Context) {
		busy.Store(true)
		select {
		case <-b.finish:
		case <-ctx.Done():
		}
	})
	executed(b.Net, b.port, order(b.Net, b.port, quickLane, 1))
	b.slow = order(b.Net, b.port, slowLane, 1)
	b.Until("the first copy is busy", busy.Load)
	b.quick = order(b.Net, b.port, quickLane, 1)
	b.awaitBlocks(5)
	return b
}

// serveAt runs a copy at one gateway.
func (b *busyCopy) serveAt(t *testing.T, gateway int, slowly func(context.Context)) {
	bank, err := client.New(client.Config{Gateways: b.Gateways("bank")[gateway:][:1], Token: b.Token("bank")})
	b.Must(err)
	t.Cleanup(bank.Close)
	serveWith(t, b.Net, bank, client.Worker{Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		if run.Pair.Lane == slowLane {
			slowly(ctx)
		}
		return make([]client.Vote, len(run.Offers)), nil
	}})
}

func (b *busyCopy) awaitBlocks(count uint64) {
	bank := b.Client("bank")
	height := func() uint64 {
		info, err := bank.Info(b.Ctx)
		b.Must(err)
		return info.Height
	}
	from := height()
	b.Until("the blocks have passed", func() bool { return height() >= from+count })
}

// The first copy answers a slow call in time. The second began it later, and answers only quick ones.
func TestASecondCopyLosesNoCallThatTheFirstAnswersInTimeW2(t *testing.T) {
	for name, test := range map[string]struct {
		rules   uint32
		gateway int
	}{"at another gateway": {broker.NewestRules, 1}, "under older rules": {broker.OldestRules, 1}} {
		t.Run(name, func(t *testing.T) {
			b := startBusyCopy(t, test.rules)
			var raced atomic.Bool
			second, err := client.Dial(b.Gateways("bank")[test.gateway], b.Token("bank"))
			b.Must(err)
			defer second.Close()
			offers, err := second.Offers(b.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
			b.Must(err)
			go func() {
				for res, err := offers.Receive(); err == nil; res, err = offers.Receive() {
					for _, run := range res.Runs {
						if run.Pair.Lane == slowLane {
							raced.Store(true)
							continue
						}
						_, _ = second.Vote(b.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
							Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: run.Offers[0].Index}},
						}}})
					}
				}
			}()
			b.Until("the second copy is offered the slow call", raced.Load)
			b.awaitBlocks(5)
			status, err := b.port.Lookup(b.Ctx, "desk", b.quick.Key)
			if b.Must(err); status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
				t.Fatal("the second copy has taken the baton from one that is at work")
			}
			close(b.finish)
			if slow, quick := executed(b.Net, b.port, b.slow), executed(b.Net, b.port, b.quick); !slow || !quick {
				t.Errorf("the slow call was executed: %t, and the quick one: %t", slow, quick)
			}
		})
	}
}

func TestASecondCopyTakesOverFromAHandlerThatHangsW2(t *testing.T) {
	b := startBusyCopy(t, broker.NewestRules)
	b.serveAt(t, 1, func(context.Context) {})
	if slow, quick := executed(b.Net, b.port, b.slow), executed(b.Net, b.port, b.quick); !slow || !quick {
		t.Errorf("the call that hung was executed: %t, and the next: %t", slow, quick)
	}
}
