package gateway_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const quickLane, slowLane, leftLane, blocksToBid = 0, 1, 1, 20

// copies plays the copies of bank's worker, one vote at a time.
type copies struct {
	*testnet.Net
	t    *testing.T
	bank *client.Link
	port *client.Client
}

func startCopies(t *testing.T) copies {
	t.Parallel()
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

func voteOn(run *ferryv1.Run) *ferryv1.VoteRequest {
	return &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
		Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: run.Offers[0].Index}},
	}}}
}

func (c copies) cast(run *ferryv1.Run) *ferryv1.VoteResponse {
	res, err := c.bank.Vote(c.Ctx, voteOn(run))
	c.Must(err)
	return res
}

// vote casts a vote that must count.
func (c copies) vote(run *ferryv1.Run) {
	if c.cast(run).Void > 0 {
		c.t.Fatalf("the vote on %v is void", run)
	}
}

func (c copies) height() uint64 {
	info, err := c.bank.Info(c.Ctx, &ferryv1.InfoRequest{})
	c.Must(err)
	return info.Height
}

func (c copies) awaitBlocks(count uint64) {
	from := c.height()
	c.Until("the blocks have passed", func() bool { return c.height() > from+count })
}

func (c copies) decided(lane uint32) uint64 {
	res, err := c.bank.Pairs(c.Ctx, &ferryv1.PairsRequest{
		Pairs: []*ferryv1.Pair{{From: "port/echo", To: "bank/clerk", Lane: lane}},
	})
	c.Must(err)
	return res.Pairs[0].Inbound
}

// holder starts a copy that takes the baton.
func (c copies) holder() <-chan *ferryv1.Run {
	runs := c.start()
	c.send(quickLane)
	c.vote(c.next(runs, quickLane))
	return runs
}

// Both copies take one call at a time, and give no signs of life. If the first took the baton back with a quick call,
// it would void the second's work on the slow one, and the second would then do the same to it.
func TestACopyThatLostTheBatonOverASlowCallLetsTheOtherFinishItW2(t *testing.T) {
	for name, secondLives := range map[string]bool{"the other answers": true, "the other is dead": false} {
		t.Run(name, func(t *testing.T) {
			c := startCopies(t)
			first := c.holder()
			c.send(slowLane)
			late := c.next(first, slowLane)
			for range 2 {
				c.send(quickLane)
				c.next(first, quickLane)
			}
			awaitArrival(c.Net, c.bank, quickLane, 3)
			second := c.start()
			offered := map[uint32]*ferryv1.Run{}
			for len(offered) < 2 {
				run := <-second
				offered[run.Pair.Lane] = run
			}
			c.vote(offered[quickLane])
			bid := c.next(first, quickLane)
			c.awaitBlocks(3 * blocksToBid)
			if c.cast(late).Void != 1 {
				t.Fatal("the first copy's late vote counts")
			}
			if !secondLives {
				c.vote(bid)
				return
			}
			answered := make(chan *ferryv1.VoteResponse, 1)
			go func() {
				res, _ := c.bank.Vote(c.Ctx, voteOn(bid))
				answered <- res
			}()
			c.awaitBlocks(blocksToBid / 2)
			c.vote(offered[slowLane])
			if res := <-answered; res.GetVoid() != 1 {
				t.Errorf("the first copy's bid gives %v", res)
			}
		})
	}
}

// The first copy leaves one call unanswered, and votes too late on another.
func TestACallThatIsLeftUnansweredPutsOffNoTakeoverW2(t *testing.T) {
	c := startCopies(t)
	first := c.holder()
	c.send(leftLane)
	c.next(first, leftLane)
	c.send(quickLane)
	late := c.next(first, quickLane)
	c.vote(c.next(c.start(), quickLane))
	if c.cast(late).Void != 1 {
		t.Fatal("the first copy's vote counts")
	}

	// The second copy answers nothing more.
	c.send(quickLane)
	c.vote(c.next(first, quickLane))
	if c.decided(leftLane) > 0 {
		t.Error("the first copy took over only once the unanswered call had stalled")
	}
}

// The second copy answers one of the two calls that the first has left, and then nothing more.
func TestACopyThatHasLeftTwoCallsTakesOverW2(t *testing.T) {
	c := startCopies(t)
	first := c.holder()
	for _, lane := range []uint8{leftLane, quickLane} {
		c.send(lane)
		c.next(first, uint32(lane))
	}
	c.vote(c.next(c.start(), quickLane))
	c.next(first, leftLane)
	c.send(quickLane)
	awaitArrival(c.Net, c.bank, quickLane, 3)
	if c.awaitBlocks(blocksToBid); len(first) == 0 {
		t.Fatal("the first copy is offered only the call that it has left")
	}
	c.vote(c.next(first, quickLane))
}

// No call is its pair's first for long, as after an outage that outlasted the calls' timeout.
func TestAStandbyTakesOverFromCallsThatKeepExpiringW2(t *testing.T) {
	c := startCopies(t)
	first := c.holder()
	c.send(quickLane)
	c.next(first, quickLane)
	c.vote(c.next(c.start(), quickLane))

	// The second copy answers nothing more.
	c.callUntilTakeover(first, 20*time.Millisecond, 0, func(int) (uint8, time.Duration) {
		return 0, 500 * time.Millisecond
	})
}

func TestAStandbyTakesOverFromCallsThatAGatewayKeepsPassingW2(t *testing.T) {
	c := startCopies(t)
	first := c.holder()
	c.send(quickLane)
	c.next(first, quickLane)
	second := c.start()
	c.vote(c.next(second, quickLane))
	// A gateway passes live calls only on pairs that its worker has voted on.
	const firstLane, lanes = 10, 16
	for lane := range uint8(lanes) {
		c.send(firstLane + lane)
		c.vote(c.next(second, uint32(firstLane+lane)))
	}

	// The second copy answers nothing more.
	c.callUntilTakeover(first, 5*time.Millisecond, 401, func(i int) (uint8, time.Duration) {
		return uint8(firstLane + i%lanes), time.Duration(200+i*37%500) * time.Millisecond
	})
}

// callUntilTakeover sends calls until a vote of the standby counts. That casts none for so many calls and runs.
func (c copies) callUntilTakeover(
	standby <-chan *ferryv1.Run, every time.Duration, idle int, shape func(int) (lane uint8, timeout time.Duration),
) {
	sender := c.port.NewSender()
	flow := time.NewTicker(every)
	defer flow.Stop()
	for i := 0; ; i++ {
		select {
		case <-flow.C:
			lane, timeout := shape(i)
			_, err := sender.Send(c.Ctx, client.Call{From: "echo", To: "bank/clerk", Lane: lane, Timeout: timeout})
			c.Must(err)
		case run, open := <-standby:
			if !open {
				c.t.Fatal("the first copy has not taken over")
			}
			if i >= idle && c.cast(run).Void == 0 {
				return
			}
		}
	}
}
