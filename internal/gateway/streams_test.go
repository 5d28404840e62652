package gateway_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/limit"
)

type heard struct {
	*ferryv1.Outcome
	height uint64
}

// Take reads at least count outcomes.
func take(n *testnet.Net, stream ferryv1connect.GatewayServiceOutcomesClientStream, count int) (all []heard) {
	for len(all) < count {
		res, err := stream.Receive()
		n.Must(err)
		for _, o := range res.Outcomes {
			all = append(all, heard{o, res.Height})
		}
	}
	return all
}

func TestOutcomesResumeFromEveryCursor(t *testing.T) {
	n, port := start(t)
	const count = 24
	live, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	_, err = live.Receive()
	n.Must(err)
	var all []heard
	for _, prefix := range []string{"a", "b", "c"} {
		_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: echoes(prefix, count/3)})
		n.Must(err)
		all = append(all, take(n, live, count/3)...)
	}

	resume := func() {
		for i, o := range all[:count-1] {
			stream, err := port.Outcomes(n.Ctx,
				&ferryv1.OutcomesRequest{Cursor: &ferryv1.Cursor{Height: o.height, Position: o.Position + 1}})
			n.Must(err)
			for j, got := range take(n, stream, count-1-i) {
				if want := all[i+1+j]; got.Index != uint64(i+j+2) || !proto.Equal(got.Outcome, want.Outcome) {
					t.Fatalf("after outcome %d: got %v, want %v", i+1, got.Outcome, want.Outcome)
				}
			}
			n.Must(stream.Close())
		}
	}
	resume()
	// A new gateway has none of these blocks, and reads them from the ledger.
	n.Revive("port.gateway0")
	port = n.Link("port", n.Token("port"))
	resume()
}

func TestCursorAdvancesWhenIdle(t *testing.T) {
	n, port := start(t)
	stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	first, err := stream.Receive()
	n.Must(err)
	next, err := stream.Receive()
	n.Must(err)
	if len(next.Outcomes) > 0 || next.Height < first.Cursor.Height || next.Cursor.Height != next.Height+1 {
		t.Errorf("%v after %v", next, first)
	}
}

// The stalled reader is owed far more than its flow-control window and the gateway's feed hold.
func TestStalledReaderDelaysNobody(t *testing.T) {
	n, port := start(t)
	const batches, batch = 8, 16
	stalled, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	brisk, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	payload := bytes.Repeat([]byte{0xfe}, limit.PayloadBytes)
	for i := range batches {
		calls := echoes(string(rune('a'+i)), batch)
		for _, call := range calls {
			call.Payload = payload
		}
		_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
		n.Must(err)
		take(n, brisk, batch)
	}
	for index := uint64(0); index < batches*batch; {
		res, err := stalled.Receive()
		n.Must(err)
		if size := proto.Size(res); size > 4<<20 {
			t.Fatalf("a response of %d bytes", size)
		}
		for _, o := range res.Outcomes {
			if index++; o.Index != index || !bytes.Equal(o.Result, payload) {
				t.Fatalf("outcome %d has index %d and %d bytes", index, o.Index, len(o.Result))
			}
		}
	}
}

func TestVotesOfAnEndedRoundAreVoid(t *testing.T) {
	n, port := start(t)
	bank := n.Link("bank", n.Token("bank"))
	calls := echoes("k", 3)
	for _, call := range calls {
		call.To = "bank/clerk"
	}
	_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
	n.Must(err)
	pair := &ferryv1.Pair{From: "port/echo", To: "bank/clerk"}
	n.Until("the calls have arrived", func() bool {
		res, err := bank.Pairs(n.Ctx, &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{pair}})
		return err == nil && res.Pairs[0].Received == 3
	})

	offers, err := bank.Offers(n.Ctx,
		&ferryv1.OffersRequest{Service: "clerk", Encoding: ferryv1.Encoding_ENCODING_TEXT})
	n.Must(err)
	nextRun := func() *ferryv1.Run {
		for {
			res, err := offers.Receive()
			n.Must(err)
			if len(res.Runs) > 0 {
				return res.Runs[0]
			}
		}
	}
	vote := func(round uint64, votes ...*ferryv1.Vote) uint32 {
		res, err := bank.Vote(n.Ctx,
			&ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{Pair: pair, Round: round, Votes: votes}}})
		n.Must(err)
		return res.Void
	}
	first := nextRun()
	if !first.Restart || len(first.Offers) != 3 || first.Offers[0].Text != "k0" {
		t.Fatalf("calls that waited before the stream began: %v", first)
	}
	if void := vote(first.Round, &ferryv1.Vote{Index: 2, Text: "built on 1"}); void != 0 {
		t.Fatalf("%d votes are void", void)
	}
	_, err = port.Cancel(n.Ctx, &ferryv1.CancelRequest{Service: "echo", Key: "k0"})
	n.Must(err)
	second := nextRun()
	if !second.Restart || second.Round == first.Round || len(second.Offers) != 2 || second.Offers[0].Index != 2 {
		t.Fatalf("after the first call was cancelled: %v", second)
	}
	if void := vote(first.Round, &ferryv1.Vote{Index: 3}); void != 1 {
		t.Fatalf("%d late votes are void", void)
	}
	vote(second.Round, &ferryv1.Vote{Index: 2, Text: "yes"}, &ferryv1.Vote{Index: 3, Refuse: true, Text: "no"})

	verdicts, err := bank.Verdicts(n.Ctx,
		&ferryv1.VerdictsRequest{Service: "clerk", Encoding: ferryv1.Encoding_ENCODING_TEXT})
	n.Must(err)
	var got []*ferryv1.Decision
	for len(got) < 3 {
		res, err := verdicts.Receive()
		n.Must(err)
		got = append(got, res.Decisions...)
	}
	if got[0].Reason != ferryv1.Reason_REASON_CANCELLED || got[1].Verdict != ferryv1.Verdict_VERDICT_EXECUTED ||
		got[1].Text != "k1" || got[1].ResultText != "yes" || got[2].Reason != ferryv1.Reason_REASON_REFUSED ||
		got[2].ResultText != "no" {
		t.Errorf("verdicts: %v", got)
	}
}
