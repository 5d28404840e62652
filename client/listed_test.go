package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// The worker has one hand, so the run waits for the Commit. Each takes under the limit, and both together over it.
func TestACallThatWaitsForACommitDoesNotStallW6(t *testing.T) {
	const limit = 6 * time.Second
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, limit)
	var committing atomic.Bool
	serve(t, n, client.Worker{
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if run.Pair.Lane == slowLane {
				time.Sleep(limit * 7 / 10)
			}
			return accept(run)
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			if len(decisions) > 0 && !committing.Swap(true) {
				time.Sleep(limit * 7 / 10)
			}
			return nil
		},
	})
	order(n, port, quickLane, 1)
	n.Until("the first Commit has begun", committing.Load)
	if call := order(n, port, slowLane, 1); !executed(n, port, call) {
		t.Errorf("the call ends as %v", reasonOf(n, port, call))
	}
}
