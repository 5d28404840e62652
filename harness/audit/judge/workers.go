package judge

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// checkWorkers wants true offers in order, and each verdict to rest on a vote that was not void.
func (j *court) checkWorkers() {
	offered := map[slot][]uint64{} // the rounds that each call was offered in
	for _, o := range j.Offers {
		c := j.at(o.Pair, o.Index)
		switch {
		case c == nil || c.locked.Sum != o.Sum || j.deadline(c) != bounds{o.Deadline, o.Deadline}:
			j.broken("P4", "a worker was offered %+v, and the call there is %v", o, c)
		case c.verdict != nil && c.verdict.Height <= o.Height:
			j.broken("workers", "%v was decided in block %d, and offered as %+v", c, c.verdict.Height, o)
		case o.Follows == 0 || o.Index != o.Follows+1:
			if o.Index <= o.Follows || j.skipsLiveCall(o) {
				j.broken("workers", "an offer is out of order: %+v", o)
			}
		}
		offered[slot{o.Pair, o.Index}] = append(offered[slot{o.Pair, o.Index}], o.Round)
	}
	votes := map[slot][]history.Vote{}
	for _, v := range j.Votes {
		votes[slot{v.Pair, v.Index}] = append(votes[slot{v.Pair, v.Index}], v)
		offered[slot{v.Pair, v.Index}] = append(offered[slot{v.Pair, v.Index}], v.Round)
	}
	for pair, calls := range j.pairs {
		over := map[uint64]bool{} // the rounds that are known to have ended
		var current *uint64
		var reached []uint64 // the rounds of this call and the earlier ones
		for _, c := range calls {
			if c.verdict == nil {
				continue
			}
			j.Seen["workers' verdicts"]++
			s, refused := slot{pair, c.locked.Index}, c.verdict.Reason == ferryv1.Reason_REASON_REFUSED
			for _, round := range offered[s] {
				if !slices.Contains(reached, round) {
					reached = append(reached, round)
				}
			}
			if !c.verdict.Executed() && !refused {
				for _, round := range offered[s] {
					if !over[round] && !slices.ContainsFunc(votes[s], func(v history.Vote) bool {
						return v.Refuse && v.Round == round
					}) {
						j.Seen["new rounds"]++
						over[round] = true
					}
				}
				continue
			}
			n := slices.IndexFunc(votes[s], func(v history.Vote) bool {
				return v.Refuse == refused && v.Result == c.verdict.Result
			})
			if n < 0 || over[votes[s][n].Round] ||
				slices.ContainsFunc(reached, func(round uint64) bool { return follows(round, votes[s][n].Round) }) {
				j.broken("workers", "%v ended as %+v on no vote that counted, and the votes were %+v", c,
					c.verdict.End, votes[s])
				continue
			}
			if current != nil && *current != votes[s][n].Round {
				over[*current] = true
			}
			current = &votes[s][n].Round
		}
	}
}

// checkFloors wants no vote to count if another shift's vote had decided a call since its own shift began (W2).
// A shift began no later than its first offer.
func (j *court) checkFloors() {
	type shift struct {
		service string
		name    uint64
	}
	type ballot struct {
		slot
		result string
	}
	began, cast := map[shift]uint64{}, map[ballot]shift{}
	for _, v := range j.Votes {
		s := shift{v.Pair.To, v.Round >> 32}
		if height, seen := began[s]; !seen || v.Height < height {
			began[s] = v.Height
		}
		cast[ballot{slot{v.Pair, v.Index}, v.Result}] = s
	}
	for _, ledger := range j.Ledgers {
		for _, verdicts := range [][]history.Event{ledger.Final.Verdicts.Events, ledger.Final.Sales.Events} {
			var holder shift
			var decided uint64
			for _, e := range verdicts {
				s, voted := cast[ballot{slot{e.Pair, e.Index}, e.Result}]
				if !voted {
					continue
				}
				if s != holder {
					if j.Seen["changes of shift"]++; began[s] < decided {
						j.broken("workers",
							"a shift that began by block %d decided %+v, after another decided in block %d",
							began[s], e, decided)
					}
				}
				holder, decided = s, e.Height
			}
		}
	}
}

// follows reports whether one round is a later one of the same shift as another.
func follows(round, earlier uint64) bool { return round>>32 == earlier>>32 && round > earlier }

// skipsLiveCall reports whether an offer passes over an undecided call that was not sure to be rolled back.
// A call that stalls was sure to only if the pair gave it up, shortly before its deadline (W3, W4).
func (j *court) skipsLiveCall(o history.Offer) bool {
	for index := o.Index - 1; index > o.Follows; index-- {
		c := j.at(o.Pair, index)
		if c == nil || c.verdict == nil || c.verdict.Height <= o.Height {
			break
		}
		starved := c.verdict.Reason == ferryv1.Reason_REASON_STALLED &&
			j.deadline(c).least > c.verdict.Time+history.StallLimitMs
		if starved || c.verdict.Executed() || c.verdict.Reason == ferryv1.Reason_REASON_REFUSED {
			return true
		}
	}
	return false
}
