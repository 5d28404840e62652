// Package room learns how much work a ledger can put in a block without making the block slow.
//
// A block's turn, from its cut to its attestation, takes a fixed time and a time for each byte of work. The room is the
// work that fills a turn of an interval and a quarter, or of three times the fixed time if that is longer. So a slow
// bucket or a long link costs a busy ledger about a third of its time at most. Short turns serve only the routes that
// are not behind, so three becomes six as more of them fall behind. See journal/bounded-blocks.md.
package room

import (
	"slices"
	"time"
)

const (
	// leastTurn leaves a ledger with short blocks the time to take an ordinary rush in one.
	leastTurn = 250 * time.Millisecond
	// A full block's turn is at least so many times its fixed time, and so many more once mostBehind of the routes
	// are behind.
	turnTimes, behindTimes, mostBehind = 3, 3, 1.0 / 3
	// Least is the smallest room. A quarter of it still holds a relay's largest piece.
	Least = 2 << 20

	// firstRate is the bytes a second that a node assumes until it has seen a heavy block.
	firstRate = 32e6
	// Beyond that rate and the last heavy block's, the room is at most so many times that block.
	mostGrowth = 2

	// mostAhead is the share of a room that may be taken before its block's cut.
	mostAhead = 7.0 / 8

	// Full blocks cannot show which of the two times has changed. So a full ledger may have a light one, with a part of
	// the room, at one height in so many. That is a prime, so that proposers take turns.
	lightParts, lightEvery = 4, 17
	// It does if so many times the fixed time would set its turn, or work seems that much slower than at the last.
	slowdown = 1.25
	// It has one at once if either time seems to have changed by so many times.
	surprise = 2
	// So many of the last light and heavy blocks count. A pause in a few of them changes nothing.
	lightKept, heavyKept = 3, 5
	// Either time counts for at least one part in so many of a turn.
	leastParts = 8
)

// A Gauge takes the fixed time from light blocks, and the time for work from heavy ones. It has no clock, and is not
// safe for concurrent use. The zero value has seen no block.
type Gauge struct {
	// fixedTimes are what the last light blocks have shown, in seconds.
	fixedTimes []float64
	heavy      []block
	// fixed is in seconds, and perByte in seconds a byte.
	fixed, perByte float64
	// perByteThen is what that was at the last light block.
	perByteThen float64
	behind      float64
	// lightAt is the height of the last light block that was planned.
	lightAt uint64
}

type block struct{ work, seconds float64 }

// Learn takes a block of a ledger with this interval, its work, and the length of its turn.
func (g *Gauge) Learn(height uint64, interval time.Duration, work int, turn time.Duration) {
	b := block{float64(work), turn.Seconds()}
	// One that was quick leads to a larger room, whichever time was short.
	full := work >= g.Room(interval)*7/8 && b.seconds >= leastAim(interval)*7/8
	switch usual := g.usual(interval); {
	case b.work <= usual*2/5:
		g.fixedTimes, g.perByteThen = keep(g.fixedTimes, b.beyond(g.perByte*b.work), lightKept), g.perByte
	case b.work >= usual*3/5:
		g.heavy = keep(g.heavy, b, heavyKept)
	}
	if len(g.fixedTimes) == lightKept {
		for i := range g.fixedTimes {
			g.fixedTimes[i] = min(g.fixedTimes[i], b.seconds)
		}
		g.fixed = median(g.fixedTimes)
	}
	if len(g.heavy) > 0 {
		times := make([]float64, len(g.heavy))
		for i, b := range g.heavy {
			times[i] = b.beyond(g.fixed) / b.work
		}
		g.perByte = median(times)
	}
	// The next block may have been begun.
	if soon := height + 2; full && g.lightAt <= height && g.needsLight(soon, interval) {
		g.lightAt = soon
	}
}

func (g *Gauge) needsLight(height uint64, interval time.Duration) bool {
	if len(g.fixedTimes) < lightKept {
		return true
	}
	matters := func(fixed float64) bool { return slowdown*g.times()*fixed > leastAim(interval) }
	newest := g.fixedTimes[lightKept-1]
	differ := func(a, b float64) bool { return max(a, b) > surprise*min(a, b) }
	if g.perByte > surprise*g.perByteThen ||
		matters(max(newest, g.fixed)) && (differ(newest, g.fixed) || differ(g.perByte, g.perByteThen)) {
		return true
	}
	return height%lightEvery == 0 && (matters(g.fixed) || g.perByte > slowdown*g.perByteThen)
}

// SetBehind takes the share of the ledger's busy routes that are behind.
func (g *Gauge) SetBehind(share float64) { g.behind = share }

// beyond is what one of the two times leaves of a turn for the other. The first may be out of date.
func (b block) beyond(seconds float64) float64 { return max(b.seconds-seconds, b.seconds/leastParts) }

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func keep[T any](last []T, next T, most int) []T {
	return append(last[max(0, len(last)+1-most):], next)
}

// usual is the work by which a block counts as light or heavy.
func (g *Gauge) usual(interval time.Duration) float64 {
	return min(float64(g.Room(interval)), g.lastHeavy())
}

func (g *Gauge) lastHeavy() float64 {
	if len(g.heavy) == 0 {
		return Least
	}
	return max(Least, g.heavy[len(g.heavy)-1].work)
}

func (g *Gauge) times() float64 { return turnTimes + behindTimes*min(1, g.behind/mostBehind) }

func leastAim(interval time.Duration) float64 { return max(interval+interval/4, leastTurn).Seconds() }

// aim is the seconds that a full block's turn should take.
func (g *Gauge) aim(interval time.Duration) float64 {
	return max(leastAim(interval), g.times()*g.fixed)
}

// Room is the work of a full block, on a ledger with this interval.
func (g *Gauge) Room(interval time.Duration) int {
	room := max(leastAim(interval)*firstRate, mostGrowth*g.lastHeavy())
	if len(g.heavy) > 0 {
		last := g.heavy[len(g.heavy)-1]
		room = max(room, last.work*leastAim(interval)/last.seconds)
		room = min(room, (g.aim(interval)-g.fixed)/g.perByte)
	}
	return max(Least, int(room))
}

// RoomAt is the work that the block at a height may have.
func (g *Gauge) RoomAt(height uint64, interval time.Duration) int {
	if height == g.lightAt {
		return int(g.usual(interval)) / lightParts
	}
	return g.Room(interval)
}

// RoomAhead is the part of RoomAt that may be taken before the block's cut, so long after the last block's. It grows as
// calls arrive, or a backlog would have the room of those that come late, and they would then make the block longer.
func (g *Gauge) RoomAhead(height uint64, interval, since time.Duration) int {
	share := min(since.Seconds()/g.aim(interval), mostAhead)
	return max(1, int(share*float64(g.RoomAt(height, interval))))
}
