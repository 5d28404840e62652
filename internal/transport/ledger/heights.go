package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// lagTolerance is how long the node in use may lack a block that others have published.
	lagTolerance = 75 * time.Millisecond
)

// Highest returns the greatest height that any node reports in time, or zero if none does.
func (c *Client) Highest(ctx context.Context) uint64 {
	return uint64(max(0, slices.Max(c.probe(ctx, len(c.nodes)))))
}

// Reaches reports whether nodes with a quorum's seats say in time that they have a block. That proves nothing.
func (c *Client) Reaches(ctx context.Context, height uint64) bool {
	heights := c.probe(ctx, c.working())
	return c.count(func(node int) bool { return heights[node] >= signed(height) }) >= c.working()
}

// tolerance is how long to wait for a node before leaving it. Leaving twice in quick succession suggests
// that the nodes are sound and the wait too short, so that doubles it for a while.
type tolerance struct {
	doublings      int
	left, extended time.Time
}

const (
	quickSuccession = 3 * time.Second
	extendedFor     = 30 * time.Second
	// maxDoublings make hours of the shortest wait, so that the largest block can cross the slowest link.
	maxDoublings = 18
)

func (t *tolerance) of(usual time.Duration) time.Duration {
	if time.Since(t.extended) > extendedFor+2*usual<<t.doublings {
		t.doublings = 0
	}
	return usual << t.doublings
}

// exceeded notes that a node was left after the given wait.
func (t *tolerance) exceeded(waited time.Duration) {
	if time.Since(t.left) < quickSuccession+waited {
		t.doublings, t.extended = min(t.doublings+1, maxDoublings), time.Now()
	}
	t.left = time.Now()
}

// published says that a node has a block.
type published struct {
	node   int
	height int64
}

// KeepUp hears of every block from every node, and leaves a node that is late with one, whether it is
// dead, paused, cut off or slow. It calls moved each time, and returns when ctx ends. It is for members.
func (c *Client) KeepUp(ctx context.Context, moved func()) {
	if len(c.nodes) == 1 {
		return
	}
	c.pulse.listening.Store(true)
	defer c.pulse.listening.Store(false)
	// With no patience every node is asked at once, and the client stays with the nearest.
	_, _ = callWithin(ctx, c, 0, service.Info, &ledgerv1.InfoRequest{})
	news := make(chan published)
	var listeners sync.WaitGroup
	defer listeners.Wait()
	for index := range c.nodes {
		listeners.Go(func() { c.listen(ctx, index, news) })
	}

	heights := slices.Repeat([]int64{-1}, len(c.nodes))
	// reported orders the nodes by when each told its height. The earliest is likely to be the nearest.
	reported, count := make([]int, len(c.nodes)), 0
	var patience tolerance
	// While overdue is set, the node of stay has yet to report the height owed.
	var overdue <-chan time.Time
	var stay *stay
	var owed int64
	reviewed := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-news:
			count++
			heights[p.node], reported[p.node] = p.height, count
			c.pulse.reach(c.believed(heights))
			if time.Since(reviewed) > light.ReviewEvery {
				reviewed = time.Now()
				listeners.Go(func() { c.trust.Review(ctx, c.sources) })
			}
		case <-overdue:
			best := -1
			for index, height := range heights {
				if height >= c.believed(heights) && !c.shuns(index) && (best < 0 || reported[index] < reported[best]) {
					best = index
				}
			}
			if best >= 0 && c.stay.Load() == stay {
				c.moveTo(stay, best, fmt.Errorf("heights of the nodes are %v", heights))
				patience.exceeded(patience.of(lagTolerance))
				moved()
			}
			overdue = nil
		}
		if now := c.stay.Load(); overdue == nil || now != stay || heights[now.index] >= owed {
			stay, owed, overdue = now, c.believed(heights), nil
			if heights[now.index] < owed {
				overdue = time.After(patience.of(lagTolerance) + c.costOfMoving())
			}
		}
	}
}

// listen follows one node's blocks, without their events.
func (c *Client) listen(ctx context.Context, index int, news chan<- published) {
	for ctx.Err() == nil {
		if stream, err := c.nodes[index].service.Follow(ctx, &ledgerv1.FollowRequest{}); err == nil {
			var met route.TrustRoot
			for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
				if root := c.trust.Set().Root; !root.Equal(met) {
					met = root
					c.meet(ctx, index)
				}
				c.pulse.hear(index, response)
				select {
				case news <- published{index, signed(response.GetBlock().GetHeight())}:
				case <-ctx.Done():
				}
			}
			_ = stream.Close()
		}
		wake.Sleep(ctx, lastRetry)
	}
}
