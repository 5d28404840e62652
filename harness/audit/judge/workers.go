package judge

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// checkWorkers wants true offers in order, and each verdict to rest on a vote that was not void.
func (j *court) checkWorkers() {
	offered := map[slot]uint64{} // the latest round that each call was offered in
	for _, o := range j.Offers {
		c := j.at(o.Pair, o.Index)
		switch {
		case c == nil || c.locked.Sum != o.Sum || c.locked.Deadline != o.Deadline:
			j.broken("P4", "a worker was offered %+v, and the call there is %v", o, c)
		case c.verdict != nil && c.verdict.Height <= o.Height:
			j.broken("workers", "%v was decided in block %d, and offered as %+v", c, c.verdict.Height, o)
		case o.Follows == 0 || o.Index != o.Follows+1:
			// An offer may skip only calls that are decided.
			before := j.at(o.Pair, o.Index-1)
			if o.Index <= o.Follows || before != nil && before.verdict != nil && before.verdict.Height > o.Height {
				j.broken("workers", "an offer is out of order: %+v", o)
			}
		}
		offered[slot{o.Pair, o.Index}] = max(offered[slot{o.Pair, o.Index}], o.Round)
	}
	votes := map[slot][]history.Vote{}
	for _, v := range j.Votes {
		votes[slot{v.Pair, v.Index}] = append(votes[slot{v.Pair, v.Index}], v)
	}
	for pair, calls := range j.pairs {
		var round uint64 // the least that the pair's round can be
		for _, c := range calls {
			if c.verdict == nil {
				continue
			}
			j.Seen["workers' verdicts"]++
			s, refused := slot{pair, c.locked.Index}, c.verdict.Reason == ferryv1.Reason_REASON_REFUSED
			round = max(round, offered[s])
			if !c.verdict.Executed() && !refused {
				if !slices.ContainsFunc(votes[s], func(v history.Vote) bool { return v.Refuse }) {
					j.Seen["new rounds"]++
					round++
				}
				continue
			}
			n := slices.IndexFunc(votes[s], func(v history.Vote) bool { return v.Refuse == refused && v.Result == c.verdict.Result })
			if n < 0 || votes[s][n].Round < round {
				j.broken("workers", "%v ended as %+v in round %d or later, and the votes were %+v", c, c.verdict.End, round, votes[s])
				continue
			}
			round = votes[s][n].Round
		}
	}
}
