package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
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
