package ledger

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// nearby is a round trip within one site. A client whose node is that near measures no other.
	nearby = 10 * time.Millisecond
	// A longer distance is believed once so many round trips agree on it. The gaps between them grow by sampleGap.
	agreeing   = 3
	maxSamples = 10
	sampleGap  = 50 * time.Millisecond
	// unmeasured is the distance of a node until then.
	unmeasured = time.Duration(math.MaxInt64)
	// approachEvery spaces the tries for a nearer node that is down or behind.
	approachEvery = 10 * time.Second
	// shunnedFor keeps a client from going straight back to a near node that it had a reason to leave.
	shunnedFor = 30 * time.Second
)

// approach keeps the client's streams on one of the nearest sound nodes, so that what they carry crosses
// no long link that it need not. It starts when a stream is opened, and rests once it has succeeded.
func (c *Client) approach() {
	distances := slices.Repeat([]time.Duration{unmeasured}, len(c.nodes))
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-c.life.Done():
			return
		case <-c.opened:
		case <-again:
		}
		from := c.stay.Load()
		distance := c.measure(from.index, distances)
		again = nil
		if distance == unmeasured {
			again = time.After(approachEvery)
		}
		if distance == unmeasured || distance <= nearby {
			continue
		}
		var others sync.WaitGroup
		for index := range c.nodes {
			if index != from.index {
				others.Go(func() { c.measure(index, distances) })
			}
		}
		others.Wait()
		if !slices.Contains(distances, unmeasured) && asNear(distances[from.index], slices.Min(distances)) {
			continue
		}
		heights := c.probe(c.life, len(c.nodes))
		sound := func(index int) bool {
			return heights[index] >= max(0, c.believed(heights)-maxLagBlocks) && !c.shuns(index) &&
				!inLast(shunnedFor, c.nodes[index].left) && !inLast(faultShunnedFor, c.nodes[index].doubted)
		}
		c.moveTo(from, nearest(from.index, distances, sound), fmt.Errorf("round trips to the nodes are %v", distances))
		again = time.After(approachEvery)
	}
}

// measure returns a node's distance, and tries to find it out first if it is not known.
func (c *Client) measure(index int, distances []time.Duration) time.Duration {
	var samples []time.Duration
	for distances[index] == unmeasured && len(samples) < maxSamples {
		wake.Sleep(c.life, time.Duration(len(samples)+1)*sampleGap)
		ctx, cancel := context.WithTimeout(c.life, 2*patience)
		sent := time.Now()
		_, err := c.nodes[index].service.Info(ctx, &ledgerv1.InfoRequest{})
		cancel()
		if err != nil {
			break
		}
		samples = append(samples, time.Since(sent))
		distances[index] = distanceOf(samples)
	}
	return distances[index]
}

// distanceOf tells a long link from a busy machine. The first adds the same to every round trip, and the second does
// not.
func distanceOf(samples []time.Duration) time.Duration {
	slices.Sort(samples)
	if least := samples[0]; least <= nearby || len(samples) >= agreeing && samples[agreeing-1] <= least+least/8 {
		return least
	}
	return unmeasured
}

// asNear reports whether a node's distance differs too little from the least to matter.
func asNear(distance, least time.Duration) bool { return distance-least <= nearby+least/2 }

// nearest returns the node to use: the present one unless a sound one is much nearer, and otherwise the
// client's first choice among those that are about as near as any.
func nearest(current int, distances []time.Duration, sound func(index int) bool) int {
	least := distances[current]
	for index, distance := range distances {
		if sound(index) {
			least = min(least, distance)
		}
	}
	for step := range distances {
		if index := (current + step) % len(distances); (step == 0 || sound(index)) && asNear(distances[index], least) {
			return index
		}
	}
	return current
}
