package ledger

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// nearby is a round trip within one site. A client whose node is that near measures no other.
	nearby = 10 * time.Millisecond
	// A distance is the least of so many round trips, since handshakes and busy machines only add.
	distanceSamples = 3
	sampleGap       = 100 * time.Millisecond
	// unmeasured is the distance of a node that has never answered.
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
		if again = nil; c.measure(from.index, distances) <= nearby {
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
		heights := c.probe(c.life)
		sound := func(index int) bool {
			left := c.nodes[index].left.Load()
			return heights[index] >= max(0, believed(heights)-maxLagBlocks) && (left == nil || time.Since(*left) > shunnedFor)
		}
		c.moveTo(from, nearest(from.index, distances, sound), fmt.Errorf("round trips to the nodes are %v", distances))
		again = time.After(approachEvery)
	}
}

// measure returns a node's distance, and finds it out first if it is not known.
func (c *Client) measure(index int, distances []time.Duration) time.Duration {
	if distances[index] != unmeasured {
		return distances[index]
	}
	for sample := 0; sample < distanceSamples && distances[index] > nearby; sample++ {
		// The first gap leaves the connection to the stream that has just opened it.
		select {
		case <-c.life.Done():
		case <-time.After(sampleGap):
		}
		ctx, cancel := context.WithTimeout(c.life, 2*patience)
		sent := time.Now()
		if _, err := c.nodes[index].service.Info(ctx, &ledgerv1.InfoRequest{}); err == nil {
			distances[index] = min(distances[index], time.Since(sent))
		}
		cancel()
	}
	return distances[index]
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
