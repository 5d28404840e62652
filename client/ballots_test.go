package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// A farGateway is behind a link with a rate and a delay.
type farGateway struct {
	service
	perByte, delay time.Duration
	height         uint64

	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

func (g *farGateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	g.mu.Lock()
	wait := max(time.Until(g.freeAt), 0) + time.Duration(proto.Size(req))*g.perByte
	g.freeAt, g.longest = time.Now().Add(wait), max(g.longest, wait)
	g.mu.Unlock()
	wake.Sleep(ctx, wait+g.delay)
	return &ferryv1.VoteResponse{Height: g.height}, ctx.Err()
}

// votesInAMinute counts the results that a handler gets rid of, if it takes 5 ms for each.
func (g *farGateway) votesInAMinute(t *testing.T, resultBytes int) (votes int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		box, result := newBallotBox(g), make([]byte, resultBytes)
		go func() { _ = box.send(ctx) }() // It ends with the minute.
		for wake.Sleep(ctx, 5*time.Millisecond) {
			box.cast(ctx, nil, 0, []*ferryv1.Vote{{Result: result}})
			votes++
		}
	})
	return votes
}

func TestVotesFillALinkAndDoNotQueueOnIt(t *testing.T) {
	const size = 200_000
	for _, perByte := range []time.Duration{4 * time.Microsecond, 40 * time.Nanosecond} {
		g := &farGateway{perByte: perByte, delay: 100 * time.Millisecond}
		votes, possible := g.votesInAMinute(t, size), int(time.Minute/(size*perByte))
		if votes < possible*9/10 || g.longest > 3*uploadTime {
			t.Errorf("the link carried %d votes of %d, and one waited %v", votes, possible, g.longest)
		}
	}
}

func TestAGatewayThatAnswersOnlyWithTheBlockKeepsNoHandlerIdle(t *testing.T) {
	const possible = 12_000
	g := &farGateway{delay: 4 * time.Second, height: 1}
	if votes := g.votesInAMinute(t, 0); votes < possible*9/10 {
		t.Errorf("the handler cast %d votes of %d", votes, possible)
	}
}

// A notingGateway lists the requests that come, and answers each after a delay.
type notingGateway struct {
	service
	delay time.Duration
	came  chan []*ferryv1.Ballot
}

func (g notingGateway) Vote(ctx context.Context, req *ferryv1.VoteRequest) (*ferryv1.VoteResponse, error) {
	g.came <- req.Ballots
	wake.Sleep(ctx, g.delay)
	return &ferryv1.VoteResponse{}, ctx.Err()
}

func TestALoneVoteGoesAtOnceAndThoseBehindItGather(t *testing.T) {
	for _, delay := range []time.Duration{gatherFor / 2, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := notingGateway{delay: delay, came: make(chan []*ferryv1.Ballot, 100)}
			box, began := newBallotBox(g), time.Now()
			go func() { _ = box.send(t.Context()) }() // It ends with the test.
			for range 5 {
				box.cast(t.Context(), nil, 0, []*ferryv1.Vote{{}})
				synctest.Wait()
			}
			if first := <-g.came; len(first) != 1 || time.Since(began) != 0 {
				t.Errorf("the first request had %d ballots, after %v", len(first), time.Since(began))
			}
			if second := <-g.came; len(second) != 4 || time.Since(began) != min(delay, gatherFor) {
				t.Errorf("the second request had %d ballots, after %v", len(second), time.Since(began))
			}
		})
	}
}

func TestVotesThatAreNotAnsweredTakeBoundedMemory(t *testing.T) {
	const size = 128 << 10
	// The second gateway answers only the first requests, which opens the window as far as it goes.
	for _, g := range []*farGateway{{delay: time.Hour}, {delay: 31 * time.Second, height: 1}} {
		if held := g.votesInAMinute(t, size) * size; held > 80<<20 {
			t.Errorf("the worker holds %d bytes of results", held)
		}
	}
}
