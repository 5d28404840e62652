package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/failover"
)

// lagging is a gateway that answers from one block, and names that block in each answer.
type lagging struct {
	service
	height uint64
}

func (g lagging) Lookup(_ context.Context, req *ferryv1.LookupRequest) (*ferryv1.LookupResponse, error) {
	height := max(g.height, req.MinHeight)
	return &ferryv1.LookupResponse{Height: height, Call: &ferryv1.CallStatus{Index: height}}, nil
}

func (g lagging) Query(context.Context, *ferryv1.QueryRequest) (*ferryv1.QueryResponse, error) {
	return &ferryv1.QueryResponse{Height: g.height, Output: fmt.Append(nil, g.height)}, nil
}

func (g lagging) Info(context.Context, *ferryv1.InfoRequest) (*ferryv1.InfoResponse, error) {
	return &ferryv1.InfoResponse{Height: g.height}, nil
}

func (g lagging) ListCalls(context.Context, *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
	return &ferryv1.ListCallsResponse{Height: g.height}, nil
}

func (g lagging) Prove(context.Context, *ferryv1.ProveRequest) (*ferryv1.ProveResponse, error) {
	if g.height < 4 {
		return nil, cause.Error(cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "there is no such call"))
	}
	return &ferryv1.ProveResponse{Proof: "proof"}, nil
}

// talkative is a connection that is never silent.
type talkative struct{ failover.Conn }

func (talkative) Heard() time.Time { return time.Now() }

func laggingAt(heights ...uint64) *failover.Set {
	var links []failover.Link
	for _, height := range heights {
		links = append(links, failover.Link{GatewayServiceClient: lagging{height: height}, Conn: talkative{}})
	}
	return failover.NewSet(links...)
}

func TestListingsInfoAndRefusalsAreNoOlderThanWhatWasHeard(t *testing.T) {
	afterFailover := func() *Client {
		c := &Client{ctx: t.Context(), patience: time.Minute, gateways: laggingAt(3, 5)}
		c.hear(4)
		return c
	}
	if page, err := afterFailover().ListCalls(t.Context(), nil); page.GetHeight() != 5 {
		t.Errorf("the listing is %v: %v", page, err)
	}
	if info, err := afterFailover().Info(t.Context()); info.GetHeight() != 5 {
		t.Errorf("the info is %v: %v", info, err)
	}
	if proof, err := afterFailover().Prove(t.Context(), "", "a"); string(proof) != "proof" {
		t.Errorf("the call that block 4 saved has no proof: %v", err)
	}
}

func TestARefusalThatMayHideASavedCallIsUnknown(t *testing.T) {
	for number := range ferryv1.Cause_name {
		why := ferryv1.Cause(number)
		want := why == ferryv1.Cause_CAUSE_FORGOTTEN || why == ferryv1.Cause_CAUSE_HISTORY_LOST
		if got := errors.Is(&Refusal{Cause: why}, ErrUnknown); got != want {
			t.Errorf("%v matches ErrUnknown: %t", why, got)
		}
	}
}

func TestNoReadIsOlderThanASavedCall(t *testing.T) {
	c := &Client{ctx: t.Context(), patience: time.Minute, gateways: laggingAt(3, 5)}
	c.calls = newPipeline(c)
	if _, err := c.NewSender().Send(t.Context(), Call{To: "bank/echo", Key: "a"}); err != nil {
		t.Fatal(err)
	}
	flights, _ := c.calls.take()
	c.calls.answer(flights[0], &ferryv1.Answer{Fate: ferryv1.Fate_FATE_SAVED, Height: 4})

	if status, err := c.Lookup(t.Context(), "", "a"); status.GetIndex() != 4 {
		t.Errorf("the first gateway was not asked to wait for block 4: %v, %v", status, err)
	}
	if output, err := c.Query(t.Context(), "", nil); string(output) != "5" {
		t.Errorf("the query was answered from block %s: %v", output, err)
	}
}
