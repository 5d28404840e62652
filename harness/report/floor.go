package report

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/netfile"
)

// never is the time of what did not happen.
const never = math.MaxInt64

// clock says when a ledger's blocks are cut and become final, in Unix microseconds. A simulated
// ledger goes by its plan, so that its own lateness counts against it. CometBFT has only what happened.
type clock struct {
	planned    *schedule.Schedule
	finalityUs int64
	intervalUs int64
	blocks     []record.Block
	// site is its number among the scenario's sites, or -1.
	site int
}

func newClocks(run *Run) []clock {
	var clocks []clock
	for _, l := range run.Network.Ledgers {
		c := clock{finalityUs: l.Finality().Microseconds(), intervalUs: l.Interval().Microseconds(), blocks: run.Record.Ledger(l.Name).Blocks}
		c.site = slices.IndexFunc(run.Plan.Sites, func(site scenario.Site) bool { return site.Name == l.Site })
		if l.Engine == netfile.Sim {
			c.planned = &schedule.Schedule{Seed: uint64(l.Seed), Interval: l.Interval(), Jitter: l.Jitter()}
		}
		clocks = append(clocks, c)
	}
	return clocks
}

// next is the first cut after a time.
func (c *clock) next(us int64) int64 {
	if c.planned != nil {
		return c.planned.Next(time.UnixMicro(us)).UnixMicro()
	}
	if i := sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].CutUs > us }); i < len(c.blocks) {
		return c.blocks[i].CutUs
	}
	return us + c.intervalUs
}

// final is when the block of a cut is attested. On CometBFT that takes the next block.
func (c *clock) final(cutUs int64) int64 {
	if c.planned != nil {
		return cutUs + c.finalityUs
	}
	return c.next(cutUs)
}

// cut is when the block at a height was cut, or never for height 0.
func (c *clock) cut(height uint32) int64 {
	if height == 0 {
		return never
	}
	return c.blocks[height-1].CutUs
}

// floor is a call's way with instant carriers and empty blocks.
type floor struct {
	// decidedUs is the cut of the destination's block, and endUs the finality of the source's last.
	decidedUs, endUs int64
	// made is set if the call really was in those three blocks.
	made bool
}

// floorOf allows distanceUs for each way between the ledgers. The floor itself allows none.
func floorOf(scheduledUs int64, trail record.Trail, from, to *clock, distanceUs int64) floor {
	saved := from.next(scheduledUs)
	decided := to.next(from.final(saved) + distanceUs)
	settled := from.next(to.final(decided) + distanceUs)
	return floor{decided, from.final(settled), from.cut(trail.Saved) <= saved && to.cut(trail.Decided) <= decided && from.cut(trail.Settled) <= settled}
}

var hopNames = [3]string{"client to source", "source to destination", "destination to source"}

// slackEdgesUs are the upper ends of the buckets of slack.
var slackEdgesUs = [...]int64{1000, 2000, 3000, 5000, 10_000, 20_000, 50_000, 100_000, 150_000, 200_000, 300_000, 500_000, never}

// hops counts, for each hop and bucket of slack, the calls and those that missed their block.
type hops [3][len(slackEdgesUs)]struct{ calls, missed uint64 }

// leg is one hop of a call: when it could start, the first cut after that, and the cut that it made.
type leg struct{ readyUs, firstUs, actualUs int64 }

// legs judges each hop from where the one before really left the call, so one miss is blamed on one
// hop. It ends after a hop that was never made.
func legs(scheduledUs int64, trail record.Trail, from, to *clock) iter.Seq2[int, leg] {
	return func(yield func(int, leg) bool) {
		readyUs, heights := scheduledUs, [3]uint32{trail.Saved, trail.Decided, trail.Settled}
		for hop, c := range [3]*clock{from, to, from} {
			actualUs := c.cut(heights[hop])
			if !yield(hop, leg{readyUs, c.next(readyUs), actualUs}) || actualUs == never {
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
	if h[hop][bucket].calls++; l.actualUs > l.firstUs {
		h[hop][bucket].missed++
	}
}
