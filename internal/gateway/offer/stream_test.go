package offer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// aheadOfFeed is a gateway whose reads are from block 9, and find one call waiting on any pair.
type aheadOfFeed struct{ Gateway }

func (aheadOfFeed) Service(string) *registry.Service { return nil }
func (aheadOfFeed) Revoked(context.Context) error    { return nil }
func (aheadOfFeed) MaxOpBytes() int                  { return 1 << 20 }
func (aheadOfFeed) LatelyStrained() bool             { return false }
func (aheadOfFeed) Rules() uint32                    { return registry.OldestRules }

func (aheadOfFeed) Inbox(
	_ context.Context, _ uint64, req *ledgerv1.InboxRequest,
) (*ledgerv1.InboxResponse, *ferryv1.Failure) {
	res := &ledgerv1.InboxResponse{Height: 9}
	for _, wanted := range req.Pairs {
		res.Inboxes = append(res.Inboxes, &ledgerv1.Inbox{
			Pair: &ferryv1.PairStatus{Pair: wanted.Pair, Received: 1}, Calls: []*ferryv1.WaitingCall{{Index: 1}},
			Through: 1,
		})
	}
	return res, nil
}

const streamHeight, streamTimeMs = 5, 100_000

// streamWith returns a stream that has no connection, and knows of one pair with so many calls.
func streamWith(t *testing.T, req *ferryv1.OffersRequest, calls uint64) (*stream, *offered) {
	t.Parallel()
	limits := submit.LimitsFor(20_000, 1<<20, time.Second, 0)
	srv := New(aheadOfFeed{}, "port", limits, feed.New(time.Second, time.Minute), slog.New(slog.DiscardHandler))
	srv.feed.Start(&ledgerv1.InfoResponse{Height: streamHeight, TimeUnixMs: streamTimeMs}, time.Now())
	s := srv.newStream(t.Context(), &registry.Service{Name: "clerk"}, req)
	o := s.pair(caller{ledger: "bank", service: "echo"}, 0, calls, streamHeight)
	s.relist = false
	s.review(o)
	return s, o
}

// reads answers the stream's next read, if it makes one of a pair, and returns what that asked for.
func reads(t *testing.T, s *stream, inbox *ledgerv1.Inbox) (*ledgerv1.InboxRead, []*ferryv1.Run) {
	req, reading := s.nextRead()
	if len(reading) == 0 {
		return nil, nil
	}
	inbox.Pair.Pair = req.Pairs[0].Pair
	runs, err := s.take(&ledgerv1.InboxResponse{Height: streamHeight, Inboxes: []*ledgerv1.Inbox{inbox}}, reading)
	if err != nil {
		t.Fatal(err)
	}
	return req.Pairs[0], runs
}

// The blocks between may have revoked the token.
func TestNoOfferComesFromABlockThatTheGatewayHasNotFollowed(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{}, 1)
	s.feed.SetLost(true)
	// An offer would end the test with a panic.
	if err := s.offer(s.request); !errors.Is(err, feed.ErrLost) {
		t.Errorf("the stream ends with %v", err)
	}
}

// Cancelled calls are hidden for good, and a node looks at each of them in every read.
func TestHiddenCallsAreReadAgainOnlyIfTheirCallerIsBarred(t *testing.T) {
	for name, barred := range map[string]bool{"barred": true, "cancelled": false} {
		t.Run(name, func(t *testing.T) {
			s, _ := streamWith(t, &ferryv1.OffersRequest{}, 3)
			s.shift = shift{begun: true, held: true}
			hidden := &ledgerv1.Inbox{
				Pair: &ferryv1.PairStatus{Received: 3, AwaitsAck: !barred}, Through: 3, Barred: barred,
			}
			reads(t, s, hidden)
			if asked, _ := reads(t, s, hidden); asked != nil {
				t.Errorf("the stream asks for %v before the next block", asked)
			}
			if err := s.note(&ledgerv1.Block{Height: streamHeight + 1}); err != nil {
				t.Fatal(err)
			}
			if asked, _ := reads(t, s, hidden); (asked != nil) != barred || asked.GetAfter() != 0 {
				t.Errorf("after the next block the stream asks for %v", asked)
			}
		})
	}
}

func TestCallsThatNoVoteCouldReachArePassedWhileOthersExpireW4(t *testing.T) {
	for name, test := range map[string]struct {
		secondsLeft     []int64
		unread          uint64
		expired         bool
		offered, passed []uint64
	}{
		"no call has expired":        {[]int64{1, 2, 60}, 0, false, []uint64{1, 2, 3}, nil},
		"one has in a block":         {[]int64{1, 60, 2, 4}, 0, true, []uint64{2, 4}, []uint64{1, 3}},
		"one has in the inbox":       {[]int64{1, -1, 2, 60}, 0, false, []uint64{1, 4}, []uint64{2, 3}},
		"the worker is silent":       {[]int64{1, -1, 2, 60}, 0, true, []uint64{1, 3, 4}, []uint64{2}},
		"all are late":               {[]int64{1, 2, 1}, 0, true, []uint64{2}, []uint64{1, 3}},
		"the next may be a late one": {[]int64{60, 1, 60, 1}, 5, true, []uint64{1}, []uint64{2}},
	} {
		t.Run(name, func(t *testing.T) {
			count := uint64(len(test.secondsLeft))
			s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: 10}, count+test.unread)
			inbox := &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Received: o.received}, Through: count}
			for i, left := range test.secondsLeft {
				call := &ferryv1.WaitingCall{Index: uint64(i + 1), DeadlineUnixMs: streamTimeMs + 1000*left}
				inbox.Calls = append(inbox.Calls, call)
			}
			if o.voting = name != "the worker is silent"; test.expired {
				s.noteDeadlines(o, 0, contract.Expired, streamTimeMs)
			}
			var offered, passed []uint64
			_, runs := reads(t, s, inbox)
			for _, offer := range runs[0].Offers {
				offered = append(offered, offer.Index)
			}
			for _, ballot := range s.passes {
				for _, pass := range ballot.Votes {
					passed = append(passed, pass.Index)
				}
			}
			if !slices.Equal(offered, test.offered) || !slices.Equal(passed, test.passed) {
				t.Errorf("calls %v are offered, and %v passed", offered, passed)
			}
		})
	}
}

func TestNoCallIsPassedForAnExpiryBehindItW4(t *testing.T) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: 10}, 9)
	reads(t, s, &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Received: 9}, Through: 3, Calls: []*ferryv1.WaitingCall{
		{Index: 1, DeadlineUnixMs: streamTimeMs + 1}, {Index: 2, DeadlineUnixMs: streamTimeMs + 1}, {Index: 3},
	}})
	if o.read != 1 || o.passBeforeMs > streamTimeMs {
		t.Errorf("the calls after %d are passed if they expire before %d ms", o.read, o.passBeforeMs)
	}
}

func TestALateReadOfAnExpiredCallMovesNoMarginW4(t *testing.T) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, MaxRun: 10}, 3)
	o.voting = true
	s.noteDeadlines(o, 1, contract.Expired, streamTimeMs-5000)
	o.decide(1, streamHeight)
	inbox := &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Received: 3}, Through: 3, Calls: []*ferryv1.WaitingCall{
		{Index: 1, DeadlineUnixMs: streamTimeMs - 6000}, {Index: 2, DeadlineUnixMs: streamTimeMs + 2000},
		{Index: 3, DeadlineUnixMs: 2 * streamTimeMs},
	}}
	if _, runs := reads(t, s, inbox); runs[0].Offers[0].Index != 2 {
		t.Errorf("the offers are %v", runs[0].Offers)
	}
}

func TestOneSlowVoteHasFewCallsPassedAndNoneOnceVotesAreQuickW4(t *testing.T) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1}, 3)
	o.noteOffers(2, 0)
	s.noteDeadlines(o, 1, contract.Executed, 25_000)
	s.noteDeadlines(o, 2, contract.Expired, 25_000)
	slow := o.passBeforeMs
	o.noteOffers(3, 25_000)
	if s.noteDeadlines(o, 3, contract.Executed, 26_000); slow != 29_000 || o.passBeforeMs != 28_000 {
		t.Errorf("deadlines before %d ms are passed, and after a quick vote those before %d", slow, o.passBeforeMs)
	}
}

func TestTheMarginGrowsWhileEveryVoteIsTooLateW4(t *testing.T) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1}, 9)
	o.voting = true
	nowMs, marginMs := int64(streamTimeMs), int64(1000)
	for round, wantMs := range []int64{3000, 6000, 12_000, 24_000, 30_000} {
		o.noteOffers(uint64(round+1), nowMs)
		nowMs += marginMs
		s.noteDeadlines(o, uint64(round+1), contract.Expired, nowMs)
		if marginMs = o.passBeforeMs - nowMs; marginMs != wantMs {
			t.Fatalf("after %d rounds in vain the margin is %d ms, want %d", round+1, marginMs, wantMs)
		}
	}
}

func TestVotesOfARoundThatIsOverTakeNoRoom(t *testing.T) {
	const count = 100
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1}, count)
	defer s.offering.add(s)()
	_, runs := reads(t, s, &ledgerv1.Inbox{
		Pair: &ferryv1.PairStatus{Received: count}, Through: 1,
		Calls: []*ferryv1.WaitingCall{{Index: 1, DeadlineUnixMs: streamTimeMs}},
	})
	ballot := &ferryv1.Ballot{Pair: runs[0].Pair, Round: runs[0].Round}
	for i := range uint64(count) {
		ballot.Votes = append(ballot.Votes, &ferryv1.Vote{Index: i + 1})
	}
	for _, want := range []int{(count + txn.BallotVotes - 1) / txn.BallotVotes, 1} {
		var p poll
		if failure := s.addBallot(&p, s.service, ballot); failure != nil || len(p.ops) != want {
			t.Errorf("in round %d the votes take %d operations: %v", o.announced, len(p.ops), failure)
		}
		o.announced++
	}
}

func TestNoCallStallsWhileTheGatewayHasAVoteOnItsPairW6(t *testing.T) {
	s, o := bidder(t)
	defer s.offering.add(s)()
	var p poll
	ballot := &ferryv1.Ballot{Pair: s.pairOf(o), Round: s.roundOf(o), Votes: []*ferryv1.Vote{{Index: 1}}}
	if failure := s.addBallot(&p, s.service, ballot); failure != nil {
		t.Fatal(failure)
	}
	stalls := func(after time.Duration) bool { return s.hasStalled(o, 1, time.Hour, time.Now().Add(after)) }
	if p.take(); stalls(s.stallLimit) {
		t.Error("the call stalls while its vote waits")
	}
	if p.letGo(true); stalls(0) || !stalls(s.stallLimit) {
		t.Error("the worker has not one limit in which to repeat a vote that was refused")
	}
}

// A listing counts the calls that wait for a document, and a read leaves them out.
func TestAListedCallThatAwaitsItsDocumentIsReadOnceABlock(t *testing.T) {
	s, _ := streamWith(t, &ferryv1.OffersRequest{}, 1)
	for _, due := range []bool{true, false} {
		if asked, _ := reads(t, s, &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{}}); (asked != nil) != due {
			t.Errorf("the stream asks for %v", asked)
		}
	}
}
