package judge

import (
	"math"
	"sort"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

const (
	// late is less than the time for which a call must wait before anything may be called overloaded.
	late = 1500 * time.Millisecond
	// leastRoundTrip is the part of the time from saving to the outcome that is no waiting.
	leastRoundTrip = 500 * time.Millisecond
	// aftermath is how long refusals may go on after the last late call.
	aftermath = 20 * time.Second
)

// checkLoad wants a ground for each refusal for load: a window that is filling up, a disk or a handler that the
// refusal names, or a late call just before. That must be on the refusing ledger or, for backpressure, on its route.
// A refusal that names a callee may also have a late call to that callee.
func (j *court) checkLoad() {
	delays := j.delays()
	for i := range j.Attempts {
		a := &j.Attempts[i]
		from, _ := history.Split(a.Pair.From)
		to, _ := history.Split(a.Pair.To)
		grounds := delays[way{from, ""}].cover(a)
		switch a.Cause {
		case ferryv1.Cause_CAUSE_GATEWAY_FULL:
		case ferryv1.Cause_CAUSE_BACKPRESSURE:
			named := strings.Contains(a.Message, "short of disk") || strings.Contains(a.Message, "handler is slow")
			named = named || strings.HasPrefix(a.Message, a.Pair.To+" ") && delays[way{from, a.Pair.To}].cover(a)
			grounds = grounds || named || delays[way{from, to}].cover(a) || j.crowded(a)
		default:
			continue
		}
		j.Seen["refusals for load"]++
		if !grounds {
			j.broken("load", "nothing was late or nearly full: %+v", *a)
		}
	}
}

// way is from a ledger to another, or to one of its services, and back. With no second, it is the way into the first
// one's blocks.
type way struct{ from, to string }

// seconds has those of the run in which a refusal has a late call for its ground.
type seconds map[int]bool

func (s seconds) cover(a *history.Attempt) bool { return s[int(a.Ended/time.Second)] }

func (j *court) delays() map[way]seconds {
	delays := map[way]seconds{}
	wait := func(w way, began, ended time.Duration) {
		if ended-began < late {
			return
		}
		if delays[w] == nil {
			delays[w] = seconds{}
		}
		for at := began; at < ended+aftermath; at += time.Second {
			delays[w][int(at/time.Second)] = true
		}
	}
	for k, attempts := range j.attempts {
		from, _ := history.Split(k.service)
		c := j.keys[k]
		for _, a := range attempts {
			// One that waited for its outcome says nothing of its block.
			if a.Outcome == nil {
				wait(way{from, ""}, a.Began, a.Ended)
			}
			if a.Fate == ferryv1.Fate_FATE_SAVED && !a.Duplicate && c != nil && c.outcome != nil {
				ended := a.Ended + time.Duration(c.outcome.Time-c.locked.Time)*time.Millisecond - leastRoundTrip
				if wait(way{from, a.Pair.To}, a.Ended, ended); waitsForNothing(c) {
					to, _ := history.Split(a.Pair.To)
					wait(way{from, to}, a.Ended, ended)
				}
			}
		}
	}
	for name, ledger := range j.Ledgers {
		blocks := ledger.Live.Outcomes.Blocks
		for i := 1; i < len(blocks); i++ {
			wait(way{name, ""}, blocks[i-1].Heard, blocks[i].Heard)
		}
	}
	return delays
}

// waitsForNothing reports whether a call is on a pair that no handler holds up.
func waitsForNothing(c *call) bool {
	_, service := history.Split(c.locked.Pair.From)
	return service == history.Bulk || service == history.Pulse
}

// crowded reports whether the calls that were open around a refusal take much of one of its windows.
func (j *court) crowded(a *history.Attempt) bool {
	least, most := j.heightsOf(a)
	for w, limit := range j.windowsOf(a.Pair) {
		var open use
		for pair, calls := range j.pairs {
			if _, shares := j.windowsOf(pair)[w]; !shares {
				continue
			}
			for _, c := range calls[j.settledBy(pair, max(least, 1)-1):] {
				if c.locked.Height > most {
					break
				}
				open = use{open.calls + 1, open.bytes + c.locked.Size}
			}
		}
		// The refused call may itself be of the greatest size.
		if open.calls >= limit.calls/2 || open.bytes+escrow.MaxPayload >= limit.bytes*3/4 {
			return true
		}
	}
	return false
}

// heightsOf bounds the block that refused an attempt. If the answer names none, it lies between those that were heard
// before and well after.
func (j *court) heightsOf(a *history.Attempt) (least, most uint64) {
	if a.Height > 0 {
		return a.Height, a.Height
	}
	from, _ := history.Split(a.Pair.From)
	blocks := j.Ledgers[from].Live.Outcomes.Blocks
	heardBy := func(at time.Duration) int {
		return sort.Search(len(blocks), func(i int) bool { return blocks[i].Heard > at })
	}
	least, most = 0, math.MaxUint64
	if n := heardBy(a.Began); n > 0 {
		least = blocks[n-1].Height
	}
	if n := heardBy(a.Ended + late); n < len(blocks) {
		most = blocks[n].Height
	}
	return least, most
}
