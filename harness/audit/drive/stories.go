package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

const (
	storyLanes = 16
	shopLanes  = 3
	stallLane  = 98
	floodLane  = 99
	// maxStories bounds the callers that wait on one ledger while it is away.
	maxStories = 2000
)

// A story is what one caller does about one call.
type story func(l *ledger, ctx context.Context, c call)

// stories are taken in turn, so that a short run has them all.
var stories = []story{
	(*ledger).follow, (*ledger).resend, (*ledger).conflict, (*ledger).withdraw, (*ledger).cancel,
	(*ledger).hurry, (*ledger).chain, (*ledger).follow, (*ledger).resend, (*ledger).withdraw, (*ledger).follow,
}

// acts are taken in turn too. Their number and that of the stories have no common factor.
var acts = []escrow.Act{
	escrow.Plain, escrow.Refuse, escrow.Forward, escrow.Plain, escrow.Slow, escrow.Again, escrow.Plain,
	escrow.Panic, escrow.Flaky, escrow.Plain, escrow.Deny, escrow.Forward, escrow.Plain, escrow.Oversize,
	escrow.Plain, escrow.Refuse, escrow.Again, escrow.Plain, escrow.Stuck, escrow.Plain, escrow.Plain,
	escrow.Plain, escrow.Plain,
}

// call starts callers until starting ends. Those that have begun go on until ctx ends.
func (l *ledger) call(ctx, starting context.Context, group *sync.WaitGroup) {
	every := func(gap time.Duration, run func(n int)) {
		group.Go(func() {
			slots := make(chan struct{}, maxStories)
			ticker := time.NewTicker(gap)
			defer ticker.Stop()
			for n := 0; ; n++ {
				select {
				case slots <- struct{}{}:
					group.Go(func() { run(n); <-slots })
				default:
				}
				select {
				case <-ticker.C:
				case <-starting.Done():
					return
				}
			}
		})
	}
	every(time.Second/time.Duration(l.Stories), func(n int) { stories[n%len(stories)](l, ctx, l.invent(n)) })
	every(200*time.Millisecond, func(n int) { errands[n%len(errands)](l, ctx, l.inventErrand(n)) })
	every(50*time.Millisecond, func(n int) { l.trade(ctx, n) })
	every(time.Second, func(n int) { l.outlive(ctx, starting, n) })
	every(3*time.Second, func(n int) { l.crowd(ctx, starting, n) })
	every(40*time.Second, func(n int) { l.linger(ctx, starting, n) })
	every(15*time.Second, func(n int) { l.waive(ctx, n) })
	every(3*time.Second, func(n int) { l.stall(starting, n) })
	for _, peer := range l.peers() {
		every(time.Second, func(n int) { l.pulse(ctx, peer, n) })
		if peer.narrow() {
			every(7*time.Second, func(n int) { l.flood(ctx, peer, n) })
			every(11*time.Second, func(n int) { l.swamp(ctx, peer, n) })
		}
	}
	l.pipelines(ctx, starting, group)
	group.Go(func() { l.unfinished("rotating "+l.Name, l.rotate(ctx, starting)) })
}

// narrow reports whether one batch can fill a window of the ledger.
func (l *ledger) narrow() bool { return l.Terms.PairCalls < 1000 }

func (l *ledger) plain(from, to string, lane uint32, key string) call {
	return call{pair: escrow.Pair{From: l.service(from), To: to, Lane: lane}, key: key,
		order: escrow.Order{Act: escrow.Plain, ID: l.Name + ":" + key, Amount: 1 + rand.Uint64N(1000)}}
}

func (l *ledger) invent(n int) call {
	peers := l.peers()
	service := history.Till
	switch draw := rand.IntN(20); {
	case draw < 5:
		service = history.Desk
	case draw == 5:
		service = history.Vault
	case draw == 6:
		service = history.Missing
	}
	// Every ledger uses the same keys, which are unique only within a service.
	c := l.plain(history.Till, peers[rand.IntN(len(peers))].service(service), rand.Uint32N(storyLanes),
		"s"+strconv.Itoa(n))
	c.order.Act = acts[n%len(acts)]
	switch c.order.Act {
	case escrow.Slow:
		c.order.N = rand.Uint64N(1200)
	case escrow.Flaky:
		c.order.N = rand.Uint64N(8)
	case escrow.Stuck:
		// Each holds its pair for the stall limit, so their number must not grow with the rate.
		if rand.IntN(l.Stories) >= 20 {
			c.order.Act = escrow.Plain
		}
	}
	if c.size = rand.IntN(400); n%500 == 0 {
		c.size = escrow.MaxPayload
	}
	return c
}

// together runs the parts at once, each after a delay of up to a block.
func together(ctx context.Context, parts ...func()) {
	var group sync.WaitGroup
	for _, part := range parts {
		group.Go(func() {
			pause(ctx, rand.N(500*time.Millisecond))
			part()
		})
	}
	group.Wait()
}

// follow looks a call up while it is sent and then until it settles, at any gateway.
func (l *ledger) follow(ctx context.Context, c call) {
	var seen uint64
	together(ctx, func() { seen = l.save(ctx, c) }, func() { l.read(ctx, l.pick(), history.Lookup, c, 0) })
	for n, gap := 0, 100*time.Millisecond; seen > 0 && n < 8; n, gap = n+1, gap*3/2 {
		r := l.read(ctx, l.pick(), history.Lookup, c, seen*uint64(n%2))
		if r.Stage == ferryv1.Stage_STAGE_SETTLED || !pause(ctx, gap) {
			return
		}
		seen = max(seen, r.Height)
	}
}

// resend sends one call through every gateway at once, and again when it is saved.
func (l *ledger) resend(ctx context.Context, c call) {
	parts := []func(){func() { l.save(ctx, c) }}
	for _, g := range l.gateways {
		parts = append(parts, func() { l.attempt(ctx, g, c) })
	}
	together(ctx, parts...)
	l.attempt(ctx, l.pick(), c)
}

// conflict races two contents for one key.
func (l *ledger) conflict(ctx context.Context, c call) {
	rival := c
	if rand.IntN(2) == 0 {
		rival.order.ID += "'"
	} else {
		rival.pair.Lane = (c.pair.Lane + 1) % storyLanes
	}
	together(ctx, func() { l.save(ctx, c) }, func() { l.save(ctx, rival) })
}

// withdraw races a call with the withdrawal of its key, and sends it again after both.
func (l *ledger) withdraw(ctx context.Context, c call) {
	var r history.Reading
	together(ctx, func() { l.attempt(ctx, l.pick(), c) }, func() { r = l.hear(ctx, history.Withdraw, c, 0) })
	l.attempt(ctx, l.pick(), c)
	l.read(ctx, l.pick(), history.Lookup, c, r.Height)
}

// cancel asks twice for a call to be cancelled, having made it slow if it was plain.
func (l *ledger) cancel(ctx context.Context, c call) {
	if c.order.Act == escrow.Plain && rand.IntN(l.Stories) < 20 {
		c.order.Act, c.order.N = escrow.Slow, 1500
	}
	if l.save(ctx, c) > 0 {
		once := func() { l.read(ctx, l.pick(), history.Cancel, c, 0) }
		together(ctx, once, once)
	}
}

// hurry gives a call about the time that it needs to reach its destination.
func (l *ledger) hurry(ctx context.Context, c call) {
	c.timeoutMs = 1 + rand.Uint32N(1200)
	l.follow(ctx, c)
}

// chain sends three calls at once that each name the one before. The last may name another pair's.
func (l *ledger) chain(ctx context.Context, c call) {
	var parts []func()
	for i := range 3 {
		link := c
		parts = append(parts, func() { l.save(ctx, link) })
		c.after, c.key = c.key, c.key+">"
		c.order.ID, c.order.Act, c.size = c.order.ID+">", escrow.Plain, 0
		if i == 1 && rand.IntN(4) == 0 {
			c.pair.Lane = (c.pair.Lane + 1) % storyLanes
		}
	}
	together(ctx, parts...)
}

// pulse insists on a plain call, by which the judge tells whether a route moves.
func (l *ledger) pulse(ctx context.Context, peer *ledger, n int) {
	l.save(ctx, l.plain(history.Pulse, peer.service(history.Pulse), uint32(n%4), fmt.Sprintf("%s:%d", peer.Name, n)))
}

// flood sends more than a pair's window in one batch, of calls whose callbacks call again.
func (l *ledger) flood(ctx context.Context, peer *ledger, n int) {
	calls := make([]call, peer.Terms.PairCalls+8)
	for i := range calls {
		calls[i] = l.plain(history.Till, peer.service(history.Till), floodLane,
			fmt.Sprintf("f%s:%d:%d", peer.Name, n, i))
		calls[i].order.Act = escrow.Again
	}
	var group sync.WaitGroup
	for i, a := range l.batch(ctx, l.pick(), calls...) {
		if a.Fate != ferryv1.Fate_FATE_SAVED {
			group.Go(func() { l.save(ctx, calls[i]) })
		}
	}
	group.Wait()
}

// swamp sends large calls in one batch, to fill a pair's window in bytes, then the rest of the
// caller's half of the route, whose reserve takes a third callee, and then the rest of the callee's.
// The reserve is closed to a callee that has calls open, and the till's own half is often full. So the annex,
// which is otherwise idle, takes whatever room the desk and the till have had to leave.
func (l *ledger) swamp(ctx context.Context, peer *ledger, n int) {
	var calls []call
	for _, run := range []struct {
		from, to string
		count    int
	}{
		{history.Bulk, history.Bulk, 6}, {history.Bulk, history.Till, 4}, {history.Bulk, history.Desk, 1},
		{history.Bulk, history.Annex, 2}, {history.Till, history.Bulk, 4}, {history.Annex, history.Bulk, 4},
	} {
		for range run.count {
			c := l.plain(run.from, peer.service(run.to), floodLane, fmt.Sprintf("b%s:%d:%d", peer.Name, n, len(calls)))
			c.size = int(peer.Terms.PairBytes * 2 / 11)
			calls = append(calls, c)
		}
	}
	l.batch(ctx, l.pick(), calls...)
}

// stall sends a call that is never ready between two plain ones, whose verdicts time it, and watches
// the destination's counters until it is gone.
func (l *ledger) stall(ctx context.Context, n int) {
	peers := l.peers()
	peer, service := peers[n/2%len(peers)], []string{history.Till, history.Desk}[n%2]
	calls := make([]call, 3)
	for i := range calls {
		calls[i] = l.plain(history.Till, peer.service(service), stallLane, fmt.Sprintf("t%d:%d", n, i))
	}
	calls[1].order.Act = escrow.Stuck
	l.batch(ctx, l.pick(), calls...)
	watching, cancel := context.WithTimeout(ctx, 3*history.StallLimitMs*time.Millisecond)
	defer cancel()
	for pause(watching, 250*time.Millisecond) {
		_ = peer.readCounters(watching, []escrow.Pair{calls[1].pair}, false)
	}
}
