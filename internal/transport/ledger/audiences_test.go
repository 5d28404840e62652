package ledger

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestListenersKeepABoundedNumberOfRequestsOpenAtANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all audiences
		var open, heard atomic.Int64
		news := make(chan struct{})
		listen := func(ctx context.Context, service string) {
			all.listen(ctx, topic{service: service}, func([]*ledgerv1.IncomingCall) { heard.Add(1) },
				func(ctx context.Context, tell incomingHandler) {
					open.Add(1)
					defer open.Add(-1)
					<-news
					tell(nil)
					<-ctx.Done()
				})
		}
		want := func(requests, listeners int64) {
			t.Helper()
			if synctest.Wait(); open.Load() != requests || heard.Load() != listeners {
				t.Errorf("%d requests are open and %d have heard, want %d and %d", open.Load(), heard.Load(), requests,
					listeners)
			}
		}
		first, leave := context.WithCancel(t.Context())
		for range 1100 {
			go listen(first, "desk")
		}
		want(1, 0)
		close(news)
		want(1, 1100)
		rest, leaveAll := context.WithCancel(t.Context())
		for i := range 1100 {
			go listen(rest, fmt.Sprint("service", i))
		}
		want(mostFollowed, 1100+mostFollowed-1)
		leave()
		want(mostFollowed, 1100+mostFollowed)
		leaveAll()
		if synctest.Wait(); open.Load() != 0 || len(all.byTopic) != 0 {
			t.Errorf("%d requests and %d topics are left", open.Load(), len(all.byTopic))
		}
	})
}
