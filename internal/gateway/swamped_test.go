package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestAWorkerThatCannotKeepUpHasOnlyItsOwnCallsRefusedR8(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	ctx, stop := context.WithCancel(n.Ctx)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer stop()
	bank := n.Client("bank")
	worker.Go(func() {
		_ = bank.Work(ctx, client.Worker{
			Service: "clerk", MaxRun: 1,
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
			Vote: func(context.Context, *ferryv1.Run) ([]client.Vote, error) {
				time.Sleep(100 * time.Millisecond)
				return make([]client.Vote, 1), nil
			},
		})
	})
	// A round's calls to the worker would take it several of their timeouts.
	const half = 200
	rounds := 0
	n.Until("a call to the worker is refused", func() bool {
		rounds++
		calls := echoes(fmt.Sprint(rounds, "-"), 2*half)
		for i, call := range calls[:half] {
			call.To, call.Lane, call.TimeoutMs = "bank/clerk", uint32(i%20), 5000
		}
		res, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
		n.Must(err)
		if why := res.Answers[2*half-1].Failure.GetMessage(); strings.Contains(why, "more slowly") {
			t.Fatalf("a call to another service was refused: %s", why)
		}
		return strings.HasPrefix(res.Answers[half-1].Failure.GetMessage(), "bank/clerk is answering more slowly")
	})
}
