package gateway_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestAStreamsPairsShareOneWindowAndEachHasItsFirstCallOffered(t *testing.T) {
	t.Parallel()
	const lanes, depth, window = 256, 8, 32
	n, port := start(t)
	calls := echoes("k", lanes*depth)
	for i, call := range calls {
		call.To, call.Lane = "bank/clerk", uint32(i%lanes)
	}
	_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
	n.Must(err)
	bank := n.Link("bank", n.Token("bank"))
	awaitArrival(n, bank, lanes-1, depth)
	offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	n.Must(err)
	offered, reached := 0, map[uint32]bool{}
	for len(reached) < lanes {
		res, err := offers.Receive()
		n.Must(err)
		for _, run := range res.Runs {
			offered, reached[run.Pair.Lane] = offered+len(run.Offers), true
		}
	}
	if offered > lanes+window {
		t.Errorf("a worker that has answered nothing has %d offers on %d pairs", offered, lanes)
	}
}

// Each copy answers quick calls at once, and the slow one only when three more quick ones have ended.
func TestASecondCopyLeavesTheBatonToOneThatIsAtWorkOnASlowCallW2(t *testing.T) {
	t.Parallel()
	const slowLane, slowness, patience = 1, 3, 30
	n, _ := start(t, func(l *netfile.LedgerPlan) { l.BlockMS = 100 })
	bank, port := n.Link("bank", n.Token("bank")), n.Client("port")
	var ended atomic.Int64
	var mu sync.Mutex
	due := map[int64][]*ferryv1.Ballot{}
	vote := func(ballot *ferryv1.Ballot) {
		_, _ = bank.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}})
	}
	for range 2 {
		offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
		n.Must(err)
		go func() {
			for res, err := offers.Receive(); err == nil; res, err = offers.Receive() {
				for _, run := range res.Runs {
					ballot := &ferryv1.Ballot{
						Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: run.Offers[0].Index}},
					}
					if run.Pair.Lane != slowLane {
						go vote(ballot)
						continue
					}
					mu.Lock()
					at := ended.Load() + slowness
					due[at] = append(due[at], ballot)
					mu.Unlock()
				}
			}
		}()
	}
	slow, err := port.Send(n.Ctx, client.Call{From: "echo", To: "bank/clerk", Lane: slowLane})
	n.Must(err)
	for range patience {
		_, err := port.Call(n.Ctx, client.Call{From: "echo", To: "bank/clerk"})
		n.Must(err)
		mu.Lock()
		ballots := due[ended.Add(1)]
		mu.Unlock()
		for _, ballot := range ballots {
			vote(ballot)
		}
		status, err := port.Lookup(n.Ctx, "echo", slow.Key)
		if n.Must(err); status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
			return
		}
	}
	t.Errorf("the slow call has not run after %d quick ones", patience)
}

func TestOffersInJSONFitAStockGRPCClient(t *testing.T) {
	t.Parallel()
	const count = 30
	n, port := start(t)
	calls := echoes("k", count)
	for _, call := range calls {
		call.To, call.Payload = "bank/clerk", []byte("["+strings.Repeat("7,", 20_000)+"7]")
	}
	_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
	n.Must(err)
	bank := n.Link("bank", n.Token("bank"))
	awaitArrival(n, bank, 0, count)
	offers, err := bank.Offers(n.Ctx,
		&ferryv1.OffersRequest{Service: "clerk", Encoding: ferryv1.Encoding_ENCODING_JSON})
	n.Must(err)
	for offered := 0; offered < count; {
		res, err := offers.Receive()
		if n.Must(err); proto.Size(res) > 4<<20 {
			t.Fatalf("a response has %d bytes", proto.Size(res))
		}
		for _, run := range res.Runs {
			offered += len(run.Offers)
		}
	}
}

// awaitArrival returns once bank/clerk has so many calls from a lane of port/echo.
func awaitArrival(n *testnet.Net, bank *client.Link, lane uint32, count uint64) {
	pairs := []*ferryv1.Pair{{From: "port/echo", To: "bank/clerk", Lane: lane}}
	n.Until("the calls have arrived", func() bool {
		res, err := bank.Pairs(n.Ctx, &ferryv1.PairsRequest{Pairs: pairs})
		return err == nil && res.Pairs[0].Received == count
	})
}

// Both copies take one call at a time. If the first took the baton back with a quick call, it would void the second's
// work on the slow one, and the second would then do the same to it.
func TestACopyThatLostTheBatonOverASlowCallBidsOnlyWithThatCallW2(t *testing.T) {
	t.Parallel()
	const quickLane, slowLane, blocksToBid = 0, 1, 20
	n := startCopies(t)
	bank, startCopy, send, next, vote := n.bank, n.start, n.send, n.next, n.vote

	first := startCopy()
	send(quickLane)
	vote(next(first, quickLane))
	send(slowLane)
	next(first, slowLane)
	send(quickLane)
	next(first, quickLane)
	send(quickLane)
	next(first, quickLane)
	taken := vote(next(startCopy(), quickLane))

	bid := <-first
	n.Until("the next quick call has waited", func() bool {
		info, err := bank.Info(n.Ctx, &ferryv1.InfoRequest{})
		return err == nil && info.Height > taken+blocksToBid
	})
	if bid.GetPair().GetLane() != slowLane || len(first) > 0 {
		t.Fatalf("the first copy is offered %v, and %d runs more", bid, len(first))
	}
	// The second copy may be dead, and then the first takes over.
	vote(bid)
	vote(next(first, quickLane))
}

// The first copy leaves one call unanswered, but its late vote on another shows that this does not keep it busy.
func TestACallThatIsLeftUnansweredPutsOffNoTakeoverW2(t *testing.T) {
	t.Parallel()
	const quickLane, leftLane = 0, 1
	c := startCopies(t)
	first := c.start()
	c.send(quickLane)
	c.vote(c.next(first, quickLane))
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
	res, err := c.bank.Pairs(c.Ctx, &ferryv1.PairsRequest{
		Pairs: []*ferryv1.Pair{{From: "port/echo", To: "bank/clerk", Lane: leftLane}},
	})
	if c.Must(err); res.Pairs[0].Inbound > 0 {
		t.Error("the first copy took over only once the unanswered call had stalled")
	}
}

// The second copy answers one of the two calls that the first has left, and then nothing more.
func TestACopyThatHasLeftTwoCallsTakesOverW2(t *testing.T) {
	t.Parallel()
	const quickLane, leftLane, blocksToBid = 0, 1, 20
	c := startCopies(t)
	first := c.start()
	c.send(quickLane)
	c.vote(c.next(first, quickLane))
	for _, lane := range []uint8{leftLane, quickLane} {
		c.send(lane)
		c.next(first, uint32(lane))
	}
	c.vote(c.next(c.start(), quickLane))
	c.next(first, leftLane)
	c.send(quickLane)
	awaitArrival(c.Net, c.bank, quickLane, 3)
	arrived := c.height()
	c.Until("the quick call has waited", func() bool { return c.height() > arrived+blocksToBid })
	var wrong error
	if len(first) == 0 {
		wrong = errors.New("the first copy is offered only the call that it has left")
	}
	openbug.Shows(t, "A standby that has left two calls unanswered takes over only once the older has ended", wrong)
}
