package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// shareAt runs a copy at one gateway, whose number is its result for every call.
func shareAt(t *testing.T, n *testnet.Net, gateway byte) (stop func()) {
	bank, err := client.New(client.Config{Gateways: n.Gateways("bank")[gateway:][:1], Token: n.Token("bank")})
	n.Must(err)
	t.Cleanup(bank.Close)
	return serveWith(t, n, bank, client.Worker{
		Shared: true,
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			return slices.Repeat([]client.Vote{{Result: []byte{'0' + gateway}}}, len(run.Offers)), nil
		},
	})
}

// servers makes a call on each of two lanes, which must be executed, and returns the copies that served them.
func servers(n *testnet.Net, port *client.Client) string {
	var copies []byte
	for lane := range uint8(2) {
		status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
		n.Must(err)
		copies = append(copies, status.Result...)
	}
	slices.Sort(copies)
	return string(copies)
}

func TestCopiesSharePairsAndTakeThoseOfOneThatIsGoneW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	shareAt(t, n, 0)
	for _, withGateway := range []bool{false, true} {
		stop := shareAt(t, n, 1)
		n.Until("each copy has a lane", func() bool { return servers(n, port) == "01" })
		if withGateway {
			n.Process("bank.gateway1").Kill()
		}
		if stop(); servers(n, port) != "00" {
			t.Error("a copy that has stopped decided a call")
		}
	}
}

func TestASilentCopyLosesItsPairsAndItsLateVoteIsVoidW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	bank := n.Link("bank", n.Token("bank"))
	offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 2, Shared: true})
	n.Must(err)
	defer offers.Close()
	calls := []client.Saved{order(n, port, 0, 1), order(n, port, 1, 1)}
	late := &ferryv1.VoteRequest{}
	for len(late.Ballots) < len(calls) {
		res, err := offers.Receive()
		n.Must(err)
		for _, run := range res.Runs {
			late.Ballots = append(late.Ballots,
				&ferryv1.Ballot{Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: 1, Refuse: true}}})
		}
	}

	// The second copy has both calls in hand when the first one's votes come.
	taken, voted := make(chan uint32, 100), make(chan struct{})
	serve(t, n, client.Worker{
		Shared: true, Concurrency: 2,
		Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			taken <- run.Pair.Lane
			select {
			case <-voted:
			case <-ctx.Done():
			}
			return accept(run)
		},
	})
	for lanes := map[uint32]bool{}; len(lanes) < len(calls); {
		n.Until("the second copy has another call", func() bool { return len(taken) > 0 })
		lanes[<-taken] = true
	}
	res, err := bank.Vote(n.Ctx, late)
	n.Must(err)
	if close(voted); int(res.Void) != len(calls) || !executed(n, port, calls[0]) || !executed(n, port, calls[1]) {
		t.Errorf("%d of the late votes are void, or a call was rolled back", res.Void)
	}
}

// The copy's process is well, and gives signs of life.
func TestACopyWhoseHandlerHangsLosesItsPairsW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	var hangs atomic.Bool
	serve(t, n, client.Worker{
		Shared: true, Concurrency: 2,
		Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if hangs.Load() {
				<-ctx.Done()
			}
			return slices.Repeat([]client.Vote{{Result: []byte("1")}}, len(run.Offers)), nil
		},
	})
	shareAt(t, n, 0)
	n.Until("each copy has a lane", func() bool { return servers(n, port) == "01" })
	if hangs.Store(true); servers(n, port) != "00" {
		t.Error("the copy that hangs decided a call")
	}
}

// The first copy seems to hang, and votes while the second has the call.
func TestASlowCallMovesToAnotherCopyOnlyOnceW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	var slow atomic.Bool
	var begun atomic.Int64
	for number := range byte(3) {
		vote := func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if slow.Load() {
				begun.Add(1)
				time.Sleep(4 * time.Second)
			}
			return slices.Repeat([]client.Vote{{Result: []byte{number}}}, len(run.Offers)), nil
		}
		serve(t, n, client.Worker{Shared: true, Vote: vote})
	}
	seen, lane := map[string]bool{}, uint8(0)
	n.Until("each copy has served a call", func() bool {
		status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
		n.Must(err)
		seen[string(status.Result)], lane = true, lane+1
		return len(seen) == 3
	})
	if slow.Store(true); !executed(n, port, order(n, port, 0, 1)) || begun.Load() > 2 {
		t.Errorf("the call was rolled back, or begun %d times", begun.Load())
	}
}
