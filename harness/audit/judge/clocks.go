package judge

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/harness/audit/history"
)

// A deadline passes between ledgers by their clocks, and contracts are shown it in block time (R24). The two differ
// by a ledger's lead, which is zero unless whoever caused the faults says that its clock was set back.

const (
	// probation is how long a ledger doubts a jump of its clock, and so also the jump that puts it right.
	probation = 20 * time.Second
	// hearing is how long after that a block may be heard of.
	hearing = 5 * time.Second
)

// leads are those of the blocks that the setback can have reached.
type leads struct {
	first, last uint64
	// shown has the leads that calls show, and heights its keys in order.
	shown   map[uint64]int64
	heights []uint64
}

// bounds are in milliseconds.
type bounds struct{ least, most int64 }

// gatherLeads reads each block's lead from one call. The checks then hold all of the block's calls to it.
func (j *court) gatherLeads() {
	s := j.Setback
	if j.Ledgers[s.Ledger] == nil {
		return
	}
	l := &j.leads
	l.first, l.last, l.shown = 1, math.MaxUint64, map[uint64]int64{}
	for _, b := range j.Ledgers[s.Ledger].Live.Outcomes.Blocks {
		if b.Heard < s.From {
			l.first = b.Height + 1
		} else if b.Heard > s.Until+probation+hearing {
			l.last = min(l.last, b.Height)
		}
	}
	show := func(ledger string, height uint64, lead int64) {
		if j.mayLead(ledger, height) {
			l.shown[height] = lead
		}
	}
	for pair, calls := range j.pairs {
		from, _ := history.Split(pair.From)
		to, _ := history.Split(pair.To)
		for _, c := range calls {
			if e := c.executed; e != nil {
				show(from, c.locked.Height, c.locked.Deadline-e.Deadline)
				show(to, e.Height, e.Deadline-c.locked.Deadline)
			}
		}
	}
	for _, o := range j.Offers {
		if c := j.at(o.Pair, o.Index); c != nil {
			from, _ := history.Split(o.Pair.From)
			show(from, c.locked.Height, c.locked.Deadline-o.Deadline)
		}
	}
	l.heights = slices.Sorted(maps.Keys(l.shown))
}

// checkLeads wants a lead to begin once, at no more than the clock fell by, and then only to shrink.
func (j *court) checkLeads() {
	most, began := j.Setback.By.Milliseconds(), false
	for _, height := range j.leads.heights {
		lead := j.leads.shown[height]
		if lead < 0 || lead > most {
			j.broken("R24", "block %d of %s is %d ms ahead of its clock, and may be %d", height, j.Setback.Ledger,
				lead, most)
		}
		if began = began || lead > 0; began {
			most = min(most, lead)
		}
		if lead > 0 {
			j.Seen["blocks ahead of their clock"]++
		}
	}
}

func (j *court) mayLead(ledger string, height uint64) bool {
	return ledger == j.Setback.Ledger && j.leads.first <= height && height <= j.leads.last
}

// lead is that of a block on a service's ledger. If no call shows it, those of the blocks around it bound it.
func (j *court) lead(service string, height uint64) bounds {
	if ledger, _ := history.Split(service); !j.mayLead(ledger, height) {
		return bounds{}
	}
	l := &j.leads
	var before, after int64
	n, exact := slices.BinarySearch(l.heights, height)
	if n > 0 {
		before = l.shown[l.heights[n-1]]
	}
	if n < len(l.heights) {
		after = l.shown[l.heights[n]]
	}
	switch {
	case exact:
		return bounds{after, after}
	case after > before:
		return bounds{0, j.Setback.By.Milliseconds()}
	}
	return bounds{after, before}
}

// byClock converts a time of a block on a service's ledger.
func (j *court) byClock(service string, height uint64, time int64) bounds {
	lead := j.lead(service, height)
	return bounds{time - lead.most, time - lead.least}
}

// deadline is the one that the call carries.
func (j *court) deadline(c *call) bounds {
	return j.byClock(c.locked.Pair.From, c.locked.Height, c.locked.Deadline)
}

// overdue reports whether a block of the call's destination is past its deadline.
func (j *court) overdue(c *call, height uint64, time int64) (surely, possibly bool) {
	clock, deadline := j.byClock(c.locked.Pair.To, height, time), j.deadline(c)
	return clock.least > deadline.most, clock.most > deadline.least
}
