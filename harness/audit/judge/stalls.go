package judge

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// checkShortStalls wants each stalled call to have had its whole limit. A contract's rollback leaves
// no time, so the verdicts around it bound it. After an expiry, a worker's pair may give up the calls
// whose deadlines are within a stall limit of it (W4).
func (j *court) checkShortStalls() {
	for pair, calls := range j.pairs {
		_, service := history.Split(pair.To)
		var since, stalls, givenUpBefore int64
		for _, c := range calls {
			if c.outcome != nil && c.outcome.Reason == ferryv1.Reason_REASON_STALLED &&
				j.deadline(c).least >= givenUpBefore {
				stalls++
			}
			height, at, known := c.decided()
			if !known {
				continue
			}
			if c.verdict != nil && c.verdict.Reason == ferryv1.Reason_REASON_EXPIRED &&
				slices.Contains(history.Workers, service) {
				givenUpBefore = j.byClock(pair.To, height, at).most + history.StallLimitMs
			}
			if since > 0 && stalls > 0 {
				if j.Seen["stalls timed"]++; at-since < stalls*history.StallLimitMs {
					j.broken("R5", "%d calls stalled in the %d ms up to the verdict on %v", stalls, at-since, c)
				}
			}
			since, stalls = at, 0
		}
	}
}

// mostPassedOver is how many full blocks in a row may give a pair no turn. Held pairs claim twice the steps that they
// last took, so that is enough for a hundred that come free at once.
const mostPassedOver = 9

// checkLongStalls wants no call at the head of its pair past the stall limit or its deadline, by the
// destination's own block times. It allows a block for the first try, and one for the last. Pairs take turns in a
// full block (R5), so it looks past a few of those. A worker's call has one limit more for each renewal (W6).
func (j *court) checkLongStalls() {
	times, outages, full := map[string]map[uint64]int64{}, map[string]lostTime{}, j.fullBlocks(3)
	// A block is crowded at three quarters (W6), and a third of its steps may be ones that the audit cannot see.
	excuses, crowded := map[string]lostTime{}, j.fullBlocks(2)
	for name, ledger := range j.Ledgers {
		times[name] = map[uint64]int64{}
		for _, b := range slices.Concat(ledger.Live.Outcomes.Blocks, ledger.Final.Outcomes.Blocks) {
			times[name][b.Height] = b.Time
		}
		outages[name] = outagesOf(times[name])
		excuses[name] = excusedTimeOf(times[name], func(height uint64) bool { return crowded[block{name, height}] })
	}
	// These are the least heights at which a call was seen at the head, and with its stall limit running.
	first, timed := map[slot]uint64{}, map[spell]uint64{}
	for _, seen := range j.Counters {
		s := spell{slot{seen.Pair, seen.Inbound + 1}, seen.Renewals}
		if seen.Waiting && (first[s.slot] == 0 || seen.Height < first[s.slot]) {
			first[s.slot] = seen.Height
		}
		// Only the shop's worker states its concurrency, so only its calls may wait their turn (W6).
		_, service := history.Split(seen.Pair.To)
		if seen.Waiting && (service != history.Shop || seen.HandedOver) && (timed[s] == 0 || seen.Height < timed[s]) {
			timed[s] = seen.Height
		}
		if seen.Renewals > mostRenewals || seen.Renewals > 0 && !slices.Contains(history.Workers, service) {
			j.broken("R5", "the stall limit of %+v began again %d times", s.slot, seen.Renewals)
		}
	}
	for _, seen := range j.Counters {
		to, service := history.Split(seen.Pair.To)
		c := j.at(seen.Pair, seen.Inbound+1)
		s := spell{slot{seen.Pair, seen.Inbound + 1}, seen.Renewals}
		tried, retried, isTimed := first[s.slot]+1, seen.Height-1, timed[s] > 0 && timed[s] < seen.Height
		if isTimed {
			tried = timed[s] + 1
		}
		for n := 0; n < mostPassedOver && full[block{to, tried}]; n++ {
			tried++
		}
		// The block in which it was seen gave it a turn too, unless that was full.
		for n := 0; n < mostPassedOver && full[block{to, retried}] && full[block{to, retried + 1}]; n++ {
			retried--
		}
		began, last := times[to][tried], times[to][retried]
		if !seen.Waiting || c == nil || retried < tried || began == 0 {
			continue
		}
		overdue, _ := j.overdue(c, retried, last)
		lost := outages[to]
		if slices.Contains(history.Workers, service) && (!seen.HandedOver || seen.Renewals == mostRenewals) {
			lost = excuses[to]
		}
		ranMs := last - began - lost.between(tried, retried)
		if j.Seen["stalls watched"]++; isTimed && ranMs > history.StallLimitMs || overdue {
			j.broken("R5", "%v still held its pair in block %d, after %d ms, with %d ms to its deadline",
				c, seen.Height, last-began, c.locked.Deadline-last)
		}
	}
}

const mostRenewals = 3

// A spell is a call's time at the head of its pair between two renewals.
type spell struct {
	slot
	renewals uint32
}

type block struct {
	ledger string
	height uint64
}

// fullBlocks counts the steps that the audit can see: saved calls, verdicts, outcomes and refusals. Votes, cancels,
// resends and answers that were lost take steps too. It returns the blocks of which those fill so many quarters.
func (j *court) fullBlocks(quarters int) map[block]bool {
	steps, full := map[block]int{}, map[block]bool{}
	for name, ledger := range j.Ledgers {
		for _, listing := range [][]history.Event{ledger.Sent, ledger.Received} {
			for i := range listing {
				steps[block{name, listing[i].Height}]++
			}
		}
	}
	for pair, calls := range j.pairs {
		from, _ := history.Split(pair.From)
		for _, c := range calls {
			steps[block{from, c.locked.Height}]++
		}
	}
	for i := range j.Attempts {
		if a := &j.Attempts[i]; a.Fate == ferryv1.Fate_FATE_REFUSED {
			from, _ := history.Split(a.Pair.From)
			steps[block{from, a.Height}]++
		}
	}
	for b, taken := range steps {
		ledger := j.Ledgers[b.ledger]
		full[b] = ledger != nil && ledger.BlockSteps > 0 && 4*taken >= quarters*ledger.BlockSteps
	}
	return full
}
