package check

import (
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// sortCommits deals the workers' stores to the pairs' histories, and holds each worker to its tickets.
func (c *checker) sortCommits(report *Report, ledger *record.Ledger) {
	type ticket struct{ service, number uint32 }
	type call struct{ pair, index uint32 }
	given := map[ticket]call{}
	for i, commit := range ledger.Commits {
		if commit.Pair == record.NoPair || c.homes[c.Pairs[commit.Pair].To] != ledger {
			report.violate(Altered, name(ledger.Name),
				"a worker committed index %d of a pair that no client used to call it", commit.Index)
			continue
		}
		history := &c.histories[commit.Pair]
		history.commits = append(history.commits, uint32(i))
		if commit.WasPending {
			continue // It drew no ticket.
		}
		if t := (ticket{c.Pairs[commit.Pair].To, commit.Ticket}); commit.Reason == contract.Executed {
			if holder, taken := given[t]; taken && holder != (call{commit.Pair, commit.Index}) {
				report.violate(Oversold, c.place(commit.Pair, commit.Index), "another call has ticket %d too", t.number)
			}
			given[t] = call{commit.Pair, commit.Index}
		}
	}
}

// judgeCopies holds the stores of a worker's copies to the one with the most commits on the pair, and returns those.
func (j *pairJudge) judgeCopies(positions []uint32) []uint32 {
	copies, commits := j.destination.Copies[j.Pair(j.pair).To.Service], j.destination.Commits
	if copies < 2 {
		return positions
	}
	stores := make([][]uint32, copies)
	for number := range stores {
		stores[number] = slices.DeleteFunc(slices.Clone(positions),
			func(position uint32) bool { return int(j.destination.Committers[position]) != number })
	}
	fullest := slices.MaxFunc(stores, func(a, b []uint32) int { return len(a) - len(b) })
	for number, store := range stores {
		for i, position := range fullest {
			switch want := commits[position]; {
			case i < len(store) && commits[store[i]].Entry != want.Entry:
				j.violate(Split, want.Index, "the worker's copy %d committed something else than another", number)
			case i >= len(store) && want.Height <= j.due:
				j.violate(Split, want.Index, "the store of the worker's copy %d does not have it", number)
			}
		}
	}
	return fullest
}

// sortOffers deals what the workers were offered to the pairs' histories.
func (c *checker) sortOffers(report *Report, ledger *record.Ledger) {
	for i, offer := range ledger.Offers {
		if offer.Pair == record.NoPair || c.homes[c.Pairs[offer.Pair].To] != ledger {
			report.violate(Misheard, name(ledger.Name),
				"a worker was offered index %d of a pair that no client used to call it", offer.Index)
			continue
		}
		c.histories[offer.Pair].offers = append(c.histories[offer.Pair].offers, uint32(i))
	}
}

// judgeOffers needs each call that a worker was shown to be one that was saved, whatever became of the vote.
func (j *pairJudge) judgeOffers(positions []uint32) {
	for _, position := range positions {
		offer := j.destination.Offers[position]
		if int(offer.Index-1) >= len(j.slots) || j.slots[offer.Index-1].send == nil {
			j.violate(Misheard, offer.Index, "the worker was offered a call that nobody made")
		} else if j.slots[offer.Index-1].send.Sum != offer.PayloadSum {
			j.violate(Misheard, offer.Index, "the worker was offered another payload than the one saved")
		}
	}
}

// judgeCommit holds a worker's store to the verdict. What it committed as executed then stands for the
// call's execution. It returns false if the worker had no time to commit the call.
func (j *pairJudge) judgeCommit(index uint32, s *slot) bool {
	commit := s.commit
	switch {
	case commit == nil && s.verdict != nil && s.verdict.Height > j.due:
		return false
	case commit == nil && s.verdict != nil:
		j.violate(Split, index, "%s at height %d, and the worker's store does not have it", s.verdict.Reason,
			s.verdict.Height)
		return false
	case commit == nil:
		return true
	case s.verdict == nil:
		j.violate(Split, index, "the worker committed it as %s, and the destination never decided it", commit.Reason)
	case commit.Reason != s.verdict.Reason || commit.Height != s.verdict.Height:
		j.violate(Split, index, "%s at height %d, and in the worker's store %s at height %d", s.verdict.Reason,
			s.verdict.Height, commit.Reason, commit.Height)
	}
	if commit.Reason == contract.Executed {
		s.execution = &record.Run{
			Kind: app.Executed, ID: commit.ID, Pair: j.pair, Index: index, Height: commit.Height,
			Sum: commit.PayloadSum, Detail: commit.ResultSum,
		}
	}
	return true
}
