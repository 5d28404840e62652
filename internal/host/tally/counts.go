package tally

import (
	"slices"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/contract"
)

// boundsMs end the buckets of times. They include the usual targets, of 5 and 10 s.
var boundsMs = [...]int64{100, 250, 500, 1000, 1500, 2000, 3000, 5000, 7500, 10_000, 20_000, 60_000, 300_000}

// counts is tallyv1.Counts as a plain value.
type counts struct {
	reasons                             [contract.Pending]uint64
	times                               [len(boundsMs) + 1]uint64
	split                               uint64
	totalMs, thereMs, backMs, longestMs int64
}

func (c *counts) time(ms int64) {
	bucket := 0
	for bucket < len(boundsMs) && ms > boundsMs[bucket] {
		bucket++
	}
	c.times[bucket]++
	c.totalMs, c.longestMs = c.totalMs+ms, max(c.longestMs, ms)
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

func (w *window) add(s span, timeMs int64, more *counts) {
	if number := timeMs / s.slotMs; len(*w) == 0 || (*w)[len(*w)-1].number < number {
		w.trim(s, timeMs)
		*w = append(*w, slot{number: number})
	}
	(*w)[len(*w)-1].add(more)
}

func (w *window) trim(s span, nowMs int64) {
	*w = slices.DeleteFunc(*w, func(old slot) bool { return old.number <= nowMs/s.slotMs-s.slots })
}

func (w window) sum() *counts {
	total := new(counts)
	for i := range w {
		total.add(&w[i].counts)
	}
	return total
}
