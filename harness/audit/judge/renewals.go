package judge

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// A reign is the blocks in which one shift of a desk is known to have had the baton and the only stream. It lasts from
// the first verdict by its vote to its last offer.
type reign struct {
	from, to uint64
	// restarts has its offers that restart a pair, each of which may renew that pair's first call.
	restarts []history.Offer
}

// reigns returns those of each desk, by the shift's name.
func (j *court) reigns() map[string]map[uint64]*reign {
	reigns := map[string]map[uint64]*reign{}
	for _, offer := range j.Offers {
		desk, name := offer.Pair.To, offer.Round>>32
		if reigns[desk] == nil {
			reigns[desk] = map[uint64]*reign{}
		}
		r := cmp.Or(reigns[desk][name], &reign{})
		if reigns[desk][name], r.to = r, max(r.to, offer.Height); offer.Restart {
			r.restarts = append(r.restarts, offer)
		}
	}
	for _, vote := range j.Votes {
		r, c := reigns[vote.Pair.To][vote.Round>>32], j.at(vote.Pair, vote.Index)
		if r != nil && c != nil && c.verdict != nil && c.verdict.Result == vote.Result {
			r.from = min(cmp.Or(r.from, c.verdict.Height), c.verdict.Height)
		}
	}
	return reigns
}

// checkRenewals wants a cause for each renewal of a call that came to the head of its pair within a reign (W6). At
// other times, and at the shop, the cause may be an offer that no worker heard. A wait for an ack begins a new hold.
func (j *court) checkRenewals() {
	reigns := j.reigns()
	// cameAfter has a height at which a call was not yet at the head, and first its first reading there.
	last, cameAfter, first := map[escrow.Pair]history.Counters{}, map[slot]uint64{}, map[slot]history.Counters{}
	byHeight := func(a, b history.Counters) int { return cmp.Compare(a.Height, b.Height) }
	for _, seen := range slices.SortedStableFunc(slices.Values(j.Counters), byHeight) {
		if seen.Source {
			continue
		}
		s, before := slot{seen.Pair, seen.Inbound + 1}, last[seen.Pair]
		if last[seen.Pair] = seen; before.Inbound < seen.Inbound || !before.Waiting && before.HeldSince == 0 {
			cameAfter[s] = before.Height
		}
		began := first[s]
		if !began.Waiting || !seen.Waiting || began.HeldSince != seen.HeldSince {
			first[s] = seen
			continue
		}
		for _, r := range reigns[seen.Pair.To] {
			if r.from == 0 || cameAfter[s] < r.from || seen.Height > r.to {
				continue
			}
			j.Seen["stalls under one shift"]++
			if seen.Renewals > began.Renewals+r.causes(s, cameAfter[s], seen.Height) {
				j.broken("R5", "the stall limit of %+v began again by block %d, with no cause", s, seen.Height)
			}
		}
	}
}

// causes counts the restarts of a call's pair that were read between two blocks, and may have had it at the head.
func (r *reign) causes(s slot, from, to uint64) (count uint32) {
	for _, offer := range r.restarts {
		if offer.Pair == s.pair && offer.Index >= s.index && from <= offer.Height && offer.Height <= to {
			count++
		}
	}
	return count
}
