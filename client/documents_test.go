package client

import (
	"context"
	"errors"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/failover"
)

// laggingKeeper knows of a result's document from block 4 on.
type laggingKeeper struct {
	documentService
	height uint64
}

func (g laggingKeeper) Describe(context.Context, *ferryv1.DescribeRequest) (*ferryv1.DescribeResponse, error) {
	if g.height < 4 {
		return nil, cause.Error(cause.Final(ferryv1.Cause_CAUSE_NOT_FOUND, "there is no such document"))
	}
	return &ferryv1.DescribeResponse{Document: &ferryv1.Document{Size: 1}}, nil
}

func TestAGatewayThatIsBehindCannotDenyAResultsDocument(t *testing.T) {
	var links []failover.Link
	for _, height := range []uint64{3, 5} {
		links = append(links, failover.Link{
			GatewayServiceClient: lagging{height: height}, Documents: laggingKeeper{height: height}, Conn: talkative{},
		})
	}
	c := &Client{ctx: t.Context(), patience: time.Minute}
	c.documents.Set = failover.NewSet(links...)
	c.hear(4)
	if described, err := c.Describe(t.Context(), "", "id"); described.GetSize() != 1 {
		t.Errorf("the document that block 4 named is %v: %v", described, err)
	}
}

// doubtfulKeeper leaves its first erasure unanswered, and refuses the others.
type doubtfulKeeper struct {
	documentService
	asked *int
}

func (g doubtfulKeeper) Erase(context.Context, *ferryv1.EraseRequest) (*ferryv1.EraseResponse, error) {
	if *g.asked++; *g.asked == 1 {
		return nil, cause.Error(cause.Unanswered("the node has stopped"))
	}
	return nil, cause.Error(cause.Final(ferryv1.Cause_CAUSE_IN_USE, "a call that has the document is open"))
}

func TestAnErasureIsNotPassedOffAsRefusedWhileAnAttemptIsUnanswered(t *testing.T) {
	c := &Client{ctx: t.Context(), patience: time.Minute}
	c.documents.Set = failover.NewSet(failover.Link{Documents: doubtfulKeeper{asked: new(int)}, Conn: talkative{}})
	for _, unknown := range []bool{true, false} {
		_, err := c.Erase(t.Context(), "", "id")
		if !hasCause(err, ferryv1.Cause_CAUSE_IN_USE) || errors.Is(err, ErrUnknown) != unknown {
			t.Errorf("the error is %v", err)
		}
	}
}

// erasingKeeper has erased a document in block 4.
type erasingKeeper struct {
	documentService
	height uint64
}

func (erasingKeeper) Erase(context.Context, *ferryv1.EraseRequest) (*ferryv1.EraseResponse, error) {
	return &ferryv1.EraseResponse{Erasure: &ferryv1.Erasure{Height: 4}}, nil
}

func (g erasingKeeper) ListErasures(
	context.Context, *ferryv1.ListErasuresRequest,
) (*ferryv1.ListErasuresResponse, error) {
	if g.height < 4 {
		return new(ferryv1.ListErasuresResponse), nil
	}
	return &ferryv1.ListErasuresResponse{Erasures: []*ferryv1.Erasure{{Height: 4}}}, nil
}

func TestAGatewayThatIsBehindCannotHideAnErasure(t *testing.T) {
	var links []failover.Link
	for _, height := range []uint64{3, 5} {
		links = append(links, failover.Link{
			GatewayServiceClient: lagging{height: height}, Documents: erasingKeeper{height: height}, Conn: talkative{},
		})
	}
	c := &Client{ctx: t.Context(), patience: time.Minute}
	c.documents.Set = failover.NewSet(links...)
	if _, err := c.Erase(t.Context(), "", "id"); err != nil {
		t.Fatal(err)
	}
	for _, err := range c.ListErasures(t.Context(), "") {
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	t.Error("the erasure is not listed")
}
