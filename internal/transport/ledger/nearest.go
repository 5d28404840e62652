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
	toQuorum := make([]time.Duration, len(c.nodes))
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-c.life.Done():
			return
		case <-c.opened:
		case <-again:
		}
		from := c.stay.Load()
		distance := c.measure(from.index, distances, toQuorum)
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
				others.Go(func() { c.measure(index, distances, toQuorum) })
			}
		}
		others.Wait()
		// A node that is passed over for its quorum's distance is asked again, since that may change.
		if ways := withDetours(distances, toQuorum); !slices.Contains(distances, unmeasured) &&
			asNear(ways[from.index], slices.Min(distances)) {
			continue
		}
		heights := slices.Repeat([]int64{-1}, len(c.nodes))
		for index, info := range poll(c.life, c, len(c.nodes), service.Info, &ledgerv1.InfoRequest{}) {
			if info != nil {
				heights[index], toQuorum[index] = signed(info.GetHeight()), quorumTripOf(info)
			}
		}
		sound := func(index int) bool {
			return heights[index] >= max(0, c.believed(heights)-maxLagBlocks) && !c.shuns(index) &&
				!inLast(shunnedFor, c.nodes[index].left) && !inLast(faultShunnedFor, c.nodes[index].doubted)
		}
		c.moveTo(from, nearest(from.index, withDetours(distances, toQuorum), sound),
			fmt.Errorf("round trips to the nodes are %v, and from them to a quorum %v", distances, toQuorum))
		again = time.After(approachEvery)
	}
}

// measure returns a node's distance, and tries to find it out first if it is not known.
func (c *Client) measure(index int, distances, toQuorum []time.Duration) time.Duration {
	var samples []time.Duration
	for distances[index] == unmeasured && len(samples) < maxSamples {
		wake.Sleep(c.life, time.Duration(len(samples)+1)*sampleGap)
		ctx, cancel := context.WithTimeout(c.life, 2*patience)
		sent := time.Now()
		info, err := c.nodes[index].service.Info(ctx, &ledgerv1.InfoRequest{})
		cancel()
		if err != nil {
			break
		}
		samples = append(samples, time.Since(sent))
		distances[index], toQuorum[index] = distanceOf(samples), quorumTripOf(info)
	}
	return distances[index]
}

func quorumTripOf(untrusted *ledgerv1.InfoResponse) time.Duration {
	return time.Duration(min(max(untrusted.GetQuorumTripUs(), 0), time.Minute.Microseconds())) * time.Microsecond
}

// withDetours lengthens the way to a node that is further from a quorum than most. It counts twice, since such a node
// sends each transaction that far once for each sibling, and is the last to have each block. Clients at its own site
// keep it, since its links to its siblings are always warm. A liar can only lengthen the way to itself.
// See journal/many-members.md.
func withDetours(distances, toQuorum []time.Duration) []time.Duration {
	ways, usual := slices.Clone(distances), slices.Sorted(slices.Values(toQuorum))[len(toQuorum)/2]
	for index, way := range ways {
		if way > nearby && way != unmeasured {
			ways[index] += 2 * max(toQuorum[index]-usual, 0)
		}
	}
	return ways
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

// successors returns the other nodes, in the order in which to try them when one fails.
func (c *Client) successors(failed int) []int {
	trips := make([]time.Duration, len(c.nodes))
	for index, n := range c.nodes {
		trips[index] = n.link.Mux.Trip()
	}
	return nearFirst(failed, trips, func(index int) bool {
		return !c.shuns(index) && !inLast(shunnedFor, c.nodes[index].left)
	})
}

// nearFirst keeps the client's own order, unless the next node is known to be much further than a sound one, which then
// goes first. A round trip that is not known is zero. A node that has just failed is not sound, so far ones get a turn.
func nearFirst(failed int, trips []time.Duration, sound func(index int) bool) (order []int) {
	for step := 1; step < len(trips); step++ {
		order = append(order, (failed+step)%len(trips))
	}
	for at, index := range order {
		if trips[index] > 0 && sound(index) && !asNear(trips[order[0]], trips[index]) {
			order[0], order[at] = index, order[0]
		}
	}
	return order
}
