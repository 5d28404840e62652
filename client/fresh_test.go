package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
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

func TestNoReadIsOlderThanASavedCall(t *testing.T) {
	c := &Client{ctx: t.Context(), patience: time.Minute}
	for _, height := range []uint64{3, 5} {
		c.links = append(c.links, &Link{GatewayServiceClient: lagging{height: height}})
	}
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
