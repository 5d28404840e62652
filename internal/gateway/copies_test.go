package gateway_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// copies plays the copies of bank's worker, one vote at a time.
type copies struct {
	*testnet.Net
	t    *testing.T
	bank *client.Link
	port *client.Client
}

func startCopies(t *testing.T) copies {
	n, _ := start(t, func(l *netfile.LedgerPlan) { l.BlockMS = 50 })
	return copies{n, t, n.Link("bank", n.Token("bank")), n.Client("port")}
}

func (c copies) send(lane uint8) {
	_, err := c.port.Send(c.Ctx, client.Call{From: "echo", To: "bank/clerk", Lane: lane})
	c.Must(err)
}

func (c copies) start() <-chan *ferryv1.Run {
	offers, err := c.bank.Offers(c.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	c.Must(err)
	runs := make(chan *ferryv1.Run, 100)
	go func() {
		defer close(runs)
		for res, err := offers.Receive(); err == nil; res, err = offers.Receive() {
			for _, run := range res.Runs {
				runs <- run
			}
		}
	}()
	return runs
}

func (c copies) next(runs <-chan *ferryv1.Run, lane uint32) *ferryv1.Run {
	for run := range runs {
		if run.Pair.Lane == lane {
			return run
		}
	}
	c.t.Fatalf("the stream has ended with no offer on lane %d", lane)
	return nil
}

func (c copies) cast(run *ferryv1.Run) *ferryv1.VoteResponse {
	res, err := c.bank.Vote(c.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
		Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: run.Offers[0].Index}},
	}}})
	c.Must(err)
	return res
}

// vote casts a vote that must count.
func (c copies) vote(run *ferryv1.Run) (height uint64) {
	res := c.cast(run)
	if res.Void > 0 {
		c.t.Fatalf("the vote on %v is void", run)
	}
	return res.Height
}

func (c copies) height() uint64 {
	info, err := c.bank.Info(c.Ctx, &ferryv1.InfoRequest{})
	c.Must(err)
	return info.Height
}
