package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

const floodCallBytes = 40_000

// narrowLink is a route from b to a that moves so many bytes in each block. Acks come back at once.
type narrowLink struct {
	star
	// credit is what it has moved of the next segment.
	credit int
	// urgentMs has how long each urgent call took.
	urgentMs []int64
	heard    int
}

func newNarrowLink(t *testing.T, delay uint64) *narrowLink {
	l := &narrowLink{star: newStar(t, 1, 20*starBlockCalls, 32<<20, delay, 0)}
	for range 10 {
		l.tick(1, 1<<20)
	}
	return l
}

func (l *narrowLink) onLane(lane uint8, count, size int) []txn.Op {
	ops := l.callsTo("a", "app", count, size)
	for i := range ops {
		ops[i].Lane = lane
	}
	return ops
}

// tick saves some calls on one pair and then an urgent one on another, and returns the bytes that the link has moved.
func (l *narrowLink) tick(flood, rate int) (moved int) {
	calls := append(l.onLane(0, flood, floodCallBytes), l.onLane(1, 1, 100)...)
	l.b.Step(append(l.arrived(l.a, l.b), l.b.Sign("gateway", calls...))...)
	waiting, count := l.arrived(l.b, l.a), 0
	for l.credit += rate; count < len(waiting) && len(waiting[count]) <= l.credit; count++ {
		l.credit, moved = l.credit-len(waiting[count]), moved+len(waiting[count])
	}
	if count == len(waiting) {
		l.credit = 0
	}
	l.a.Step(waiting[:count]...)
	for _, outcome := range l.b.Outcomes()[l.heard:] {
		if l.heard++; outcome.Pair.Lane == 1 {
			l.urgentMs = append(l.urgentMs, outcome.AgeMs)
		}
	}
	return moved
}

func TestR27ASourceSealsOnlyWhatItsLinkMoves(t *testing.T) {
	for name, c := range map[string]struct {
		rate  int
		delay uint64
		// lateBlocks is what an urgent call may lose. Acks show little of a link that moves so few segments.
		lateBlocks int64
	}{
		"near": {1500 << 10, 0, 2}, "far": {1500 << 10, 1, 2}, "fast": {4 << 20, 1, 2},
		"a segment for each block": {600 << 10, 0, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const settling, blocks = 30, 25
			l := newNarrowLink(t, c.delay)
			calmMs, flood, moved := slices.Max(l.urgentMs), 3*c.rate/2/floodCallBytes, 0
			for range settling {
				l.tick(flood, c.rate)
			}
			l.urgentMs = nil
			for range blocks {
				moved += l.tick(flood, c.rate)
			}
			t.Logf("urgent calls took %v ms, against %d in calm, and the link was %d%% busy", l.urgentMs, calmMs,
				100*moved/(blocks*c.rate))
			l.equal(slices.Max(l.urgentMs) <= calmMs+c.lateBlocks*time.Second.Milliseconds(), true)
			l.equal(moved >= blocks*c.rate*9/10, true)

			// Once the link is wide, the backlog takes a few blocks.
			for range 10 {
				l.tick(0, 32<<20)
			}
			l.equal(l.b.View().Routes()[0].Unsealed, uint64(0))
		})
	}
}

func TestR27ABacklogThatDrainsIsNotLimited(t *testing.T) {
	const rate = 3 << 20
	l := newNarrowLink(t, 0)
	for block := range 12 {
		l.tick(2<<20/floodCallBytes, min(max(block-1, 0), 1)*rate)
		l.equal(l.b.View().Routes()[0].Unsealed, uint64(0))
	}
}

func TestR9LightPairsGoFirstInABulkyBlock(t *testing.T) {
	l := newNarrowLink(t, 0)
	calmMs := slices.Max(l.urgentMs)
	l.urgentMs = nil
	l.tick(10<<20/floodCallBytes, 1<<20)
	l.tick(0, 1<<20)
	l.equal(l.urgentMs, []int64{calmMs, calmMs})
}
