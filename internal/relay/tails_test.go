package relay

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// The link has no room for a request, so that the reads stay as they were gathered.
func TestTailsShareARequestUntilAllHaveGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{relay: new(relay), ctx: t.Context(), fetches: semaphore.NewWeighted(0)}
		var reading sync.WaitGroup
		read := func(routes int) (*tailsRequest, context.CancelFunc) {
			ctx, giveUp := context.WithCancel(t.Context())
			for route := range routes {
				reading.Go(func() { l.readTail(ctx, &ledgerv1.ReadRouteRequest{Peer: fmt.Sprint("peer-", route)}) })
			}
			synctest.Wait()
			return l.tails.open, giveUp
		}
		full, giveUpFull := read(maxTails)
		next, giveUpNext := read(2)
		giveUpNext()
		synctest.Wait()
		last, giveUpLast := read(3)
		if len(full.routes) != maxTails || len(next.routes) != 2 || len(last.routes) != 3 {
			t.Errorf("the requests have %d, %d and %d routes", len(full.routes), len(next.routes), len(last.routes))
		}
		giveUpFull()
		giveUpLast()
		reading.Wait()
		l.relay.workers.Wait()
	})
}
