package gateway_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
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
