package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// excerptMs is how much of a ledger's time an excerpt covers.
const excerptMs = 2000

// excerpt is a listing of one service's calls that ended in a past stretch of time, made while faults were under way.
type excerpt struct {
	since int64
	calls []history.Event
}

// browse lists a random stretch of the past every second, so that an archive is read while it is harmed and not only
// once it is whole again. A listing may fail, but one that is complete must be right.
func (l *ledger) browse(ctx context.Context) {
	for pause(ctx, time.Second) {
		e := excerpt{since: l.began.Add(rand.N(l.now())).UnixMilli()}
		g := l.pick()
		request := &ferryv1.ListCallsRequest{
			Service: history.Till, SinceUnixMs: e.since, UntilUnixMs: e.since + excerptMs,
		}
		for {
			page, err := within(ctx, g.ListCalls, request)
			if err != nil {
				break
			}
			e.calls = append(e.calls, eventsOf(page)...)
			if request.Cursor = page.Next; page.Next != nil {
				continue
			}
			if page.TimeUnixMs >= request.UntilUnixMs {
				l.excerpts = append(l.excerpts, e)
			}
			break
		}
	}
}

// checkExcerpts holds each to the whole listing, which is read after the faults and is judged itself.
func (l *ledger) checkExcerpts() {
	for _, e := range l.excerpts {
		var want []history.Event
		for _, c := range l.record.Sent {
			if c.Pair.From == l.service(history.Till) && e.since <= c.Time && c.Time < e.since+excerptMs {
				want = append(want, c)
			}
		}
		wanted := fmt.Sprint(len(want), " calls")
		got := wanted
		if !slices.Equal(e.calls, want) {
			got = fmt.Sprint(len(e.calls), " other calls")
		}
		l.found("listings", fmt.Sprint("the excerpt from ", e.since), wanted, got)
	}
}
