package report

import (
	"iter"
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/network/netfile"
)

// never is the time of what did not happen.
const never = math.MaxInt64

// clock says when a ledger's blocks are cut and become final, in Unix microseconds. It goes by the
// ledger's plan, so that the ledger's own lateness counts against it.
type clock struct {
	// planned is nil on CometBFT, whose slots come phaseUs after each multiple of intervalUs.
	planned             *schedule.Schedule
	intervalUs, phaseUs int64
	// finalityUs is 0 on CometBFT: a block counts as final at its slot.
	finalityUs int64
	blocks     []record.Block
	// budget is set for a CometBFT ledger that makes no empty blocks.
	budget *budget
	// site is its number among the scenario's sites, or -1.
	site int
	// votes is set in the view of a call that a worker decides.
	votes bool
}

func newClocks(run *Run) []clock {
	var clocks []clock
	for _, l := range run.Network.Ledgers {
		c := clock{intervalUs: l.Interval().Microseconds(), blocks: run.Record.Ledger(l.Name).Blocks}
		c.site = slices.IndexFunc(run.Plan.Sites, func(site scenario.Site) bool { return site.Name == l.Site })
		if l.Engine == netfile.Sim {
			c.planned = &schedule.Schedule{Seed: uint64(l.Seed), Interval: l.Interval(), Jitter: l.Jitter()}
			c.finalityUs = l.Finality().Microseconds()
		} else if l.Traits().Attached {
			// Such a chain plans no slots, so any phase is as good. Its next block attests this one.
			c.finalityUs = c.intervalUs
		} else if l.PhaseMS != nil {
			c.phaseUs = int64(*l.PhaseMS) * 1000
		} else {
			c.phaseUs = usualPhase(c.blocks, c.intervalUs)
		}
		clocks = append(clocks, c)
	}
	return clocks
}

// usualPhase finds the phase of a ledger that chose its own: the start of the twentieth of an interval in which it cut
// the most blocks.
func usualPhase(blocks []record.Block, intervalUs int64) (phaseUs int64) {
	var cuts []int64
	for _, block := range blocks {
		cuts = append(cuts, block.CutUs%intervalUs, block.CutUs%intervalUs+intervalUs)
	}
	slices.Sort(cuts)
	most := 0
	for first, us := range cuts[:len(blocks)] {
		if end, _ := slices.BinarySearch(cuts, us+intervalUs/20); end-first > most {
			most, phaseUs = end-first, us
		}
	}
	return phaseUs
}

// next is the first planned cut after a time.
func (c *clock) next(us int64) int64 {
	if c.planned != nil {
		return c.planned.Next(time.UnixMicro(us)).UnixMicro()
	}
	if c.budget != nil {
		return c.budget.next(us)
	}
	return c.slotAfter(us)
}

func (c *clock) slotAfter(us int64) int64 { return us + c.intervalUs - (us-c.phaseUs)%c.intervalUs }

// grace is how long after its first chance a call may be in a block, and not have missed one. A block that is cut on
// demand waits for its call, so it always comes a little later than with instant carriers.
func (c *clock) grace() int64 {
	if c.budget == nil {
		return 0
	}
	return c.intervalUs / 4
}

// decides is the first planned cut that can decide a call which is ready at a time. A worker is shown
// the call once its block is final, so the vote takes another.
func (c *clock) decides(us int64) int64 {
	if c.votes {
		us = c.final(c.next(us))
	}
	return c.next(us)
}

// final is when the block of a planned cut counts as final.
func (c *clock) final(cutUs int64) int64 { return cutUs + c.finalityUs }

// cut is the planned cut of the block at a height, or never for height 0. A CometBFT block belongs to
// the last slot before its proposer cut it, allowing a quarter of an interval for a clock that is behind.
func (c *clock) cut(height uint32) int64 {
	switch {
	case height == 0:
		return never
	case c.planned != nil:
		return c.blocks[height-1].CutUs
	case c.budget != nil:
		return c.budget.dueUs[height-1] + c.lostSlots(height)*c.intervalUs
	}
	return c.next(c.blocks[height-1].CutUs+c.intervalUs/4) - c.intervalUs
}

// lostSlots counts the intervals for which a block of a ledger with a budget was overdue.
func (c *clock) lostSlots(height uint32) int64 {
	return max(0, c.blocks[height-1].CutUs+c.grace()-c.budget.dueUs[height-1]) / c.intervalUs
}

// floor is a call's way with instant carriers, and with a block at each chance that its ledgers' plans gave it.
type floor struct {
	// decidedUs is the cut of the destination's block, and endUs the finality of the source's last.
	decidedUs, endUs int64
	// made is set if the call really was in those three blocks.
	made bool
}

// floorOf allows distanceUs for each way between the ledgers. The floor itself allows none.
func floorOf(scheduledUs int64, trail record.Trail, from, to *clock, distanceUs int64) floor {
	saved := from.next(scheduledUs)
	decided := to.decides(from.final(saved) + distanceUs)
	settled := from.next(to.final(decided) + distanceUs)
	return floor{
		decided, from.final(settled), from.cut(trail.Saved) <= saved+from.grace() &&
			to.cut(trail.Decided) <= decided+to.grace() && from.cut(trail.Settled) <= settled+from.grace(),
	}
}

// excessByHop divides a call's excess, up to the finality of its last block, among its hops. Each is
// charged with how far its miss moved the earliest time at which the call could still end.
func excessByHop(floorEndUs int64, trail record.Trail, from, to *clock) [3]int64 {
	afterDecided := func(decidedUs int64) int64 { return from.final(from.next(to.final(decidedUs))) }
	saved := afterDecided(to.decides(from.final(from.cut(trail.Saved))))
	decided := afterDecided(to.cut(trail.Decided))
	settled := from.final(from.cut(trail.Settled))
	return [3]int64{saved - floorEndUs, decided - saved, settled - decided}
}

var hopNames = [3]string{"client to source", "source to destination", "destination to source"}

// slackEdgesUs are the upper ends of the buckets of slack.
var slackEdgesUs = [...]int64{
	1000, 2000, 3000, 5000, 10_000, 20_000, 50_000, 100_000, 150_000, 200_000, 300_000, 500_000, never,
}

// hops counts, for each hop and bucket of slack, the calls and those that missed their block.
type hops [3][len(slackEdgesUs)]struct{ calls, missed uint64 }

// leg is one hop of a call: when it could start, the first cut after that, and the cut that it made.
type leg struct {
	readyUs, firstUs, actualUs int64
	missed                     bool
}

// legs judges each hop from where the one before really left the call, so one miss is blamed on one
// hop. It ends after a hop that was never made.
func legs(scheduledUs int64, trail record.Trail, from, to *clock) iter.Seq2[int, leg] {
	return func(yield func(int, leg) bool) {
		readyUs, heights := scheduledUs, [3]uint32{trail.Saved, trail.Decided, trail.Settled}
		for hop, c := range [3]*clock{from, to, from} {
			firstUs, actualUs := c.decides(readyUs), c.cut(heights[hop])
			if !yield(hop, leg{readyUs, firstUs, actualUs, actualUs > firstUs+c.grace()}) || actualUs == never {
				return
			}
			readyUs = c.final(actualUs)
		}
	}
}

func (h *hops) add(hop int, l leg) {
	bucket := 0
	for l.firstUs-l.readyUs >= slackEdgesUs[bucket] {
		bucket++
	}
	if h[hop][bucket].calls++; l.missed {
		h[hop][bucket].missed++
	}
}
