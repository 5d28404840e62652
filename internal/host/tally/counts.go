package tally

import (
	"slices"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/contract"
)

// boundsMs end the buckets of times. They include the usual targets, of 5 and 10 s.
var boundsMs = [...]int64{100, 250, 500, 1000, 1500, 2000, 3000, 5000, 7500, 10_000, 20_000, 60_000, 300_000}

// counts is tallyv1.Counts as a plain value. What nearly every call changes is at its start.
type counts struct {
	split                               uint64
	totalMs, thereMs, backMs, longestMs int64
	reasons                             [contract.Pending]uint64
	times                               [len(boundsMs) + 1]uint64
}

// call is what is counted of one. One that is pending may have a time, and has not ended.
type call struct {
	reason       contract.Reason
	timed, split bool
	bucket       int
	ms, backMs   int64
	// unvoted says that it waited for a worker until it was rolled back for that.
	unvoted bool
}

func (c *call) took(ms int64) {
	for c.timed, c.ms = true, ms; c.bucket < len(boundsMs) && ms > boundsMs[c.bucket]; {
		c.bucket++
	}
}

func (c *counts) count(one *call) {
	if one.reason < contract.Pending {
		c.reasons[one.reason]++
	}
	if one.timed {
		c.times[one.bucket]++
		c.totalMs, c.longestMs = c.totalMs+one.ms, max(c.longestMs, one.ms)
	}
	if one.split {
		c.split, c.thereMs, c.backMs = c.split+1, c.thereMs+one.ms-one.backMs, c.backMs+one.backMs
	}
}

func (c *counts) add(more *counts) {
	for i, count := range more.reasons {
		c.reasons[i] += count
	}
	for i, count := range more.times {
		c.times[i] += count
	}
	c.split, c.totalMs, c.longestMs = c.split+more.split, c.totalMs+more.totalMs, max(c.longestMs, more.longestMs)
	c.thereMs, c.backMs = c.thereMs+more.thereMs, c.backMs+more.backMs
}

func (c *counts) calls() (total uint64) {
	for _, count := range c.reasons {
		total += count
	}
	return total
}

func (c *counts) message() *tallyv1.Counts {
	return &tallyv1.Counts{
		Reasons: c.reasons[:], Times: c.times[:], Split: c.split, ThereMs: c.thereMs, BackMs: c.backMs,
		LongestMs: c.longestMs,
	}
}

// A span is a recent time, cut in equal slots.
type span struct{ slots, slotMs int64 }

var hour, minute = span{60, 60_000}, span{6, 10_000}

// window has those slots of a span in which a call ended, oldest first.
type window []slot

type slot struct {
	number int64
	counts
}

// at returns the counts of the slot that a time falls in, or of the last if that is later.
func (w *window) at(s span, timeMs int64, past *counts) *counts {
	if len(*w) == 0 || ((*w)[len(*w)-1].number+1)*s.slotMs <= timeMs {
		w.trim(s, timeMs, past)
		*w = append(*w, slot{number: timeMs / s.slotMs})
	}
	return &(*w)[len(*w)-1].counts
}

// trim drops the slots that have left the span, and adds them to past if that is not nil.
func (w *window) trim(s span, nowMs int64, past *counts) {
	old := 0
	for ; old < len(*w) && (*w)[old].number <= nowMs/s.slotMs-s.slots; old++ {
		if past != nil {
			past.add(&(*w)[old].counts)
		}
	}
	*w = slices.Delete(*w, 0, old)
}

func (w window) sum() *counts {
	total := new(counts)
	for i := range w {
		total.add(&w[i].counts)
	}
	return total
}
