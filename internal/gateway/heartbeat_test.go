package gateway_test

import (
	"bufio"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// nextBeat reads a stream's responses until one has no news, and returns that with the one before.
func nextBeat[Response proto.Message](
	t *testing.T, receive func() (Response, error), news func(Response) bool,
) (before, beat Response) {
	t.Helper()
	for first := true; ; first = false {
		response, err := receive()
		if err != nil {
			t.Fatal(err)
		}
		if !first && !news(response) {
			return before, response
		}
		before = response
	}
}

// A proxy closes a response that stays silent, so every stream speaks on a ledger that makes no block.
func TestQuietStreamsRepeatWhereTheyStand(t *testing.T) {
	t.Parallel()
	n, link := start(t, func(plan *netfile.LedgerPlan) { plan.EmptyBlocks = new(false) })
	_, err := link.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("key"), Wait: true})
	n.Must(err)
	outcomes, err := link.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	verdicts, err := link.Verdicts(n.Ctx, &ferryv1.VerdictsRequest{Service: "clerk"})
	n.Must(err)
	offers, err := link.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	n.Must(err)
	calls, err := link.CallStream(n.Ctx)
	n.Must(err)
	n.Must(calls.SendHeaders())
	plain := post(n, false, "Outcomes", "{}")
	defer plain.Body.Close()
	if got := plain.Header.Get("X-Accel-Buffering"); got != "no" {
		t.Errorf("X-Accel-Buffering is %q, so nginx would hold the lines back", got)
	}
	lines := bufio.NewReader(plain.Body)
	readLine := func() (*ferryv1.OutcomesResponse, error) {
		response := new(ferryv1.OutcomesResponse)
		line, err := lines.ReadString('\n')
		if err != nil {
			return nil, err
		}
		return response, protojson.Unmarshal([]byte(line), response)
	}
	same := func(got, want proto.Message) {
		t.Helper()
		if !proto.Equal(got, want) {
			t.Errorf("the heartbeat is %v, want %v", got, want)
		}
	}

	for _, receive := range []func() (*ferryv1.OutcomesResponse, error){outcomes.Receive, readLine} {
		last, beat := nextBeat(t, receive, func(r *ferryv1.OutcomesResponse) bool { return r.Height > 0 })
		if last.Height == 0 {
			t.Errorf("the stream sent no block before its heartbeat")
		}
		same(beat, &ferryv1.OutcomesResponse{Cursor: last.Cursor})
	}
	last, beat := nextBeat(t, verdicts.Receive, func(r *ferryv1.VerdictsResponse) bool { return r.Height > 0 })
	same(beat, &ferryv1.VerdictsResponse{Cursor: last.Cursor})
	_, noOffers := nextBeat(t, offers.Receive, func(*ferryv1.OffersResponse) bool { return false })
	same(noOffers, &ferryv1.OffersResponse{})
	_, noAnswers := nextBeat(t, calls.Receive, func(*ferryv1.CallStreamResponse) bool { return false })
	same(noAnswers, &ferryv1.CallStreamResponse{})
}
