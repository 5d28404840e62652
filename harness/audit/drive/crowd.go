package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

const (
	crowdLane  = 97
	crowdCalls = 40
	lingerLane = 96
)

// crowd sends many calls on one pair under dated keys, behind two that are slow, so that all are open together and
// settle in three blocks. It cancels and looks up some in their midst, and resends them all until they are forgotten.
func (l *ledger) crowd(ctx, starting context.Context, n int) {
	g := l.pick()
	info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{})
	if err != nil {
		return
	}
	wide := slices.DeleteFunc(l.peers(), (*ledger).narrow)
	calls := make([]call, crowdCalls)
	for i := range calls {
		// Three seconds, of which the last has not begun.
		key := fmt.Sprintf("~t%d.c%d.%d", info.TimeUnixMs/1000+int64(i%3)-1, n, i)
		calls[i] = l.plain(history.Till, wide[n%len(wide)].service(history.Till), crowdLane, key)
	}
	for _, i := range []int{rand.IntN(crowdCalls / 4), crowdCalls/2 + rand.IntN(crowdCalls/4)} {
		calls[i].order.Act, calls[i].order.N = escrow.Slow, 400+uint64(i)*40
	}
	var requests []func()
	for i, a := range l.batch(ctx, g, calls...) {
		if a.Fate == ferryv1.Fate_FATE_SAVED && rand.IntN(4) == 0 {
			method := []history.Method{history.Cancel, history.Lookup}[i%2]
			requests = append(requests, func() { l.read(ctx, l.pick(), method, calls[i], 0) })
		}
	}
	together(ctx, requests...)
	l.outlast(ctx, starting, calls)
}

// linger sends calls under dated keys that stall one after another, so that the last are still open when the other
// keys of their second are forgotten. They would hold up the end of a short run, which therefore has none.
func (l *ledger) linger(ctx, starting context.Context, n int) {
	g := l.pick()
	info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{})
	if n < 2 || err != nil {
		return
	}
	peers := l.peers()
	calls := make([]call, history.KeyWindowMs/history.StallLimitMs+2)
	for i := range calls {
		key := fmt.Sprintf("~t%d.l%d.%d", info.TimeUnixMs/1000, n, i)
		calls[i] = l.plain(history.Till, peers[n%len(peers)].service(history.Till), lingerLane, key)
		calls[i].order.Act = escrow.Stuck
	}
	l.outlast(ctx, starting, l.remembered(ctx, calls))
}

// outlast resends calls until their keys are forgotten.
func (l *ledger) outlast(ctx, starting context.Context, calls []call) {
	for len(calls) > 0 && pause(starting, 2*time.Second+rand.N(2*time.Second)) {
		calls = l.remembered(ctx, calls)
	}
}

// remembered resends calls, and returns those whose keys the ledger has not said that it has forgotten.
func (l *ledger) remembered(ctx context.Context, calls []call) (kept []call) {
	g := l.pick()
	attempts := l.batch(ctx, g, calls...)
	// This read is no older than the answers.
	info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{})
	for i, c := range calls {
		if err != nil || attempts[i].Cause != ferryv1.Cause_CAUSE_FORGOTTEN {
			kept = append(kept, c)
			continue
		}
		note(l.driver, &l.history.Forgotten, history.Forgotten{Service: c.pair.From, Key: c.key, Time: info.TimeUnixMs})
	}
	return kept
}
