package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A slowBallotBox is a gateway that answers votes once they are final.
type slowBallotBox struct {
	service
	finality time.Duration
}

func (b slowBallotBox) Vote(ctx context.Context, _ *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	wake.Sleep(ctx, b.finality)
	return &ferryv1.VoteResponse{}, ctx.Err()
}

// votesWithin counts the results that a handler gets rid of in a span, if it takes 5 ms for each.
func votesWithin(t *testing.T, span, finality time.Duration, result []byte) (votes int) {
	synctest.Test(t, func(t *testing.T) {
		link := &Link{GatewayServiceClient: slowBallotBox{finality: finality}}
		c := &Client{ctx: t.Context(), patience: defaultPatience, links: []*Link{link}}
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		w := c.newWork(ctx, Worker{})
		w.group.Go(w.sendVotes)
		for wake.Sleep(ctx, 5*time.Millisecond) {
			w.cast(&ferryv1.Run{Offers: []*ferryv1.Offer{{}}}, []Vote{{Result: result}})
			votes++
		}
		_ = w.group.Wait() // The requests in flight end with the span.
	})
	return votes
}

func TestSlowFinalityKeepsNoHandlerIdle(t *testing.T) {
	const span, possible = 100 * time.Second, 19_999
	for _, finality := range []time.Duration{8 * time.Second, 12 * time.Second, 25 * time.Second} {
		if votes := votesWithin(t, span, finality, nil); votes < possible {
			t.Errorf("with finality of %v, the handler cast %d votes of %d", finality, votes, possible)
		}
	}
}

func TestVotesThatAreNotAnsweredTakeBoundedMemory(t *testing.T) {
	result := make([]byte, 128<<10)
	if held := votesWithin(t, time.Minute, time.Hour, result) * len(result); held > 80<<20 {
		t.Errorf("the worker holds %d bytes of results", held)
	}
}

// A mute stream is open, and has nothing to say.
type mute struct {
	connect.ClientStream
	ctx context.Context
}

func (mute) NewClientStream(ctx context.Context, _ connect.Spec) (connect.ClientStream, error) {
	return mute{ctx: ctx}, nil
}

func (mute) Send(any) error   { return nil }
func (mute) CloseSend() error { return nil }
func (mute) Close() error     { return nil }

func (s mute) Receive(any) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

// A teller counts the requests with votes that it gets.
type teller struct {
	service
	refusal error
	got     atomic.Int64
}

func (g *teller) Vote(context.Context, *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	g.got.Add(1)
	return &ferryv1.VoteResponse{}, g.refusal
}

func TestVotesGoFirstToTheGatewayThatMakesTheOffers(t *testing.T) {
	for refusal, wantOther := range map[error]int64{nil: 0, errSilent: 1} {
		synctest.Test(t, func(t *testing.T) {
			offering := &teller{service: ferryv1connect.NewGatewayServiceClient(connect.NewClient(mute{}))}
			offering.refusal = refusal
			other := new(teller)
			c := &Client{ctx: t.Context(), patience: defaultPatience, links: []*Link{
				{GatewayServiceClient: offering}, {GatewayServiceClient: other},
			}}
			w := c.newWork(t.Context(), Worker{})
			w.group.Go(func() error { return c.retry(w.ctx, w.followOffers) })
			w.group.Go(w.sendVotes)
			synctest.Wait()
			c.turn.Add(1) // Another request has outlasted its patience.
			w.cast(&ferryv1.Run{Offers: []*ferryv1.Offer{{}}}, []Vote{{}})
			time.Sleep(time.Second)
			if offering.got.Load() != 1 || other.got.Load() != wantOther {
				t.Errorf("answering %v, that gateway got %d requests and the other %d",
					refusal, offering.got.Load(), other.got.Load())
			}
		})
	}
}
