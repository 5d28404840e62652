package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// One copy votes on a backlog. Another then reads its verdicts from the start, and they gather behind its commits.
func TestABacklogOfVerdictsIsCommittedInBoundedParts(t *testing.T) {
	t.Parallel()
	const calls, size, bound = 80, 100 << 10, 200 << 10
	n, port := start(t)
	vote := func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) { return accept(run) }
	stop := serve(t, n, client.Worker{Vote: vote})
	var last client.Saved
	for range calls {
		var err error
		last, err = port.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Payload: make([]byte, size)})
		n.Must(err)
	}
	executed(n, port, last)
	stop()

	var committed atomic.Uint64
	serve(t, n, client.Worker{
		Vote: vote, CommitBytes: bound,
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			if len(decisions)*size > 2*bound {
				t.Errorf("one commit has %d decisions", len(decisions))
			}
			for _, d := range decisions {
				if next := committed.Add(1); d.Index != next {
					t.Errorf("decision %d has come in place of %d", d.Index, next)
				}
			}
			time.Sleep(20 * time.Millisecond)
			return nil
		},
	})
	n.Until("all are committed", func() bool { return committed.Load() >= calls })
}
