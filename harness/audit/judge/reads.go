package judge

import (
	"cmp"
	"slices"
	"sort"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// checkReadings holds each status to the call's true stage at the height that it names, and the
// statuses of one key to each other.
func (j *court) checkReadings() {
	for k, readings := range j.readings {
		slices.SortFunc(readings, func(a, b *history.Reading) int { return cmp.Compare(a.Height, b.Height) })
		var furthest history.Reading
		for _, r := range readings {
			if r.Stage == ferryv1.Stage_STAGE_UNSPECIFIED {
				j.checkFailedReading(k, r)
				continue
			}
			j.Seen["readings"]++
			if r.Height < r.MinHeight {
				j.broken("look-ups", "an answer is older than was asked for: %+v", *r)
			}
			// A withdrawal or a cancel may report the middle of its block, so only later blocks count.
			if r.Height > furthest.Height &&
				(r.Stage < furthest.Stage || furthest.CancelSent && !r.CancelSent && r.Stage == furthest.Stage) {
				j.broken("look-ups", "a call went back from %+v to %+v", furthest, *r)
			}
			if r.Stage > furthest.Stage || r.Stage == furthest.Stage && r.CancelSent && !furthest.CancelSent {
				furthest = *r
			}
			j.checkReading(k, r)
		}
	}
}

// checkFailedReading allows only failures that say "try again". Only saved calls are cancelled.
func (j *court) checkFailedReading(k key, r *history.Reading) {
	switch r.Cause {
	case ferryv1.Cause_CAUSE_UNSPECIFIED, ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Cause_CAUSE_UNANSWERED,
		ferryv1.Cause_CAUSE_GATEWAY_FULL:
	case ferryv1.Cause_CAUSE_FORGOTTEN:
		j.checkUnfound(k, r)
	default:
		j.broken("answers", "a sound request failed with %v: %+v", r.Cause, *r)
	}
}

func (j *court) checkReading(k key, r *history.Reading) {
	c := j.keys[k]
	switch r.Stage {
	case ferryv1.Stage_STAGE_NOT_FOUND:
		if r.Method != history.Lookup || c != nil && c.locked.Height <= r.Height {
			j.broken("look-ups", "the key of %v was not found: %+v", c, *r)
		}
		return
	case ferryv1.Stage_STAGE_FORGOTTEN:
		j.checkUnfound(k, r)
		return
	case ferryv1.Stage_STAGE_WITHDRAWN:
		if c != nil || !j.asked(k, history.Withdraw) {
			j.broken("R7", "the key of %v was said to be barred: %+v", c, *r)
		}
		return
	}
	if c == nil {
		j.broken("P1", "a call that was seen saved is lost: %+v", *r)
		return
	}
	e, o := c.locked, c.outcome
	if r.Pair != e.Pair || r.Index != e.Index || r.SavedHeight != e.Height || r.SavedTime != e.Time ||
		r.Deadline != e.Deadline || r.Height < e.Height {
		j.broken("look-ups", "%v was saved as %+v, and read as %+v", c, *e, *r)
	}
	settled := o != nil && o.Height <= r.Height
	switch {
	case r.Stage == ferryv1.Stage_STAGE_SETTLED && (!settled || r.SettledHeight != o.Height || r.Waived != o.Waived),
		r.Stage != ferryv1.Stage_STAGE_SETTLED && settled && (r.Method == history.Lookup || o.Height < r.Height),
		r.Stage != ferryv1.Stage_STAGE_SAVED && o != nil && r.End != o.End:
		j.broken("look-ups", "%v ended as %+v, and was read as %+v", c, o, *r)
	}
	if r.CancelSent && !j.asked(k, history.Cancel) ||
		r.Method == history.Cancel && r.Stage == ferryv1.Stage_STAGE_SAVED && !r.CancelSent {
		j.broken("R4", "the cancel of %v is misreported: %+v", c, *r)
	}
}

// checkFreshness wants no read to be older than anything that the same gateway had said before it.
func (j *court) checkFreshness() {
	reads := slices.Clone(j.Queries)
	for _, r := range j.Readings {
		if r.Stage != ferryv1.Stage_STAGE_UNSPECIFIED {
			reads = append(reads, r.Exchange)
		}
	}
	for _, c := range j.Counters {
		reads = append(reads, c.Exchange)
	}
	said := map[string][]history.Exchange{}
	hear := func(x history.Exchange) { said[x.Gateway] = append(said[x.Gateway], x) }
	for _, x := range reads {
		hear(x)
	}
	for i := range j.Attempts {
		hear(j.Attempts[i].Exchange)
	}
	for _, ledger := range j.Ledgers {
		for _, b := range slices.Concat(ledger.Live.Outcomes.Blocks, ledger.Live.Verdicts.Blocks) {
			hear(history.Exchange{Gateway: b.Gateway, Ended: b.Heard, Height: b.Height})
		}
	}
	for _, answers := range said {
		slices.SortFunc(answers, func(a, b history.Exchange) int { return cmp.Compare(a.Ended, b.Ended) })
		for i := 1; i < len(answers); i++ {
			answers[i].Height = max(answers[i].Height, answers[i-1].Height)
		}
	}
	for _, x := range reads {
		answers := said[x.Gateway]
		before := sort.Search(len(answers), func(i int) bool { return answers[i].Ended >= x.Began })
		if before > 0 && x.Height < answers[before-1].Height {
			j.broken("fresh reads", "%s had spoken of block %d by %v, and then read %+v",
				x.Gateway, answers[before-1].Height, answers[before-1].Ended, x)
		}
	}
}

// checkCounters derives a source's counters at any height exactly. A destination's rollbacks leave
// no entry, so its counter is held between the executions before and after.
func (j *court) checkCounters() {
	rollbacks := map[escrow.Pair][]uint64{}
	type decision struct{ height, index uint64 }
	decided := map[escrow.Pair][]decision{}
	for pair, calls := range j.pairs {
		for _, c := range calls {
			if rolledBack(c) {
				rollbacks[pair] = append(rollbacks[pair], c.locked.Index)
			}
			if height, _, known := c.decided(); known {
				decided[pair] = append(decided[pair], decision{height, c.locked.Index})
			}
		}
	}
	lastRollback := func(pair escrow.Pair, through uint64) uint64 {
		if n, _ := slices.BinarySearch(rollbacks[pair], through+1); n > 0 {
			return rollbacks[pair][n-1]
		}
		return 0
	}

	counters := slices.SortedFunc(slices.Values(j.Counters), func(a, b history.Counters) int {
		return cmp.Compare(a.Height, b.Height)
	})
	inbound := map[escrow.Pair]uint64{}
	for _, got := range counters {
		j.Seen["counters"]++
		calls, want := j.pairs[got.Pair], got
		if got.Source {
			want.Outbound = uint64(sort.Search(len(calls), func(i int) bool {
				return calls[i].locked.Height > got.Height
			}))
			want.Callback = j.settledBy(got.Pair, got.Height)
			want.Rollback = lastRollback(got.Pair, want.Callback)
		} else {
			known, least, most := decided[got.Pair], inbound[got.Pair], uint64(len(calls))
			n := sort.Search(len(known), func(i int) bool { return known[i].height > got.Height })
			if n > 0 {
				least = max(least, known[n-1].index)
			}
			if n < len(known) {
				most = known[n].index - 1
			}
			if got.Final {
				least = uint64(len(calls))
			}
			want.Inbound = max(least, min(got.Inbound, most))
			want.Rollback = lastRollback(got.Pair, want.Inbound)
			inbound[got.Pair] = got.Inbound
		}
		if got != want {
			j.broken("R1", "counters are %+v, and the calls give %+v", got, want)
		}
	}
}
