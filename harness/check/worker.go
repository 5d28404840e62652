package check

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// sortCommits deals the workers' stores to the pairs' histories, and holds each worker to its tickets.
func (c *checker) sortCommits(report *Report, ledger *record.Ledger) {
	type ticket struct{ service, number uint32 }
	given := map[ticket]bool{}
	for i, commit := range ledger.Commits {
		if commit.Pair == record.NoPair || c.homes[c.Pairs[commit.Pair].To] != ledger {
			report.violate(Altered, name(ledger.Name),
				"a worker committed index %d of a pair that no client used to call it", commit.Index)
			continue
		}
		history := &c.histories[commit.Pair]
		history.commits = append(history.commits, uint32(i))
		if t := (ticket{c.Pairs[commit.Pair].To, commit.Ticket}); commit.Reason == contract.Executed {
			if given[t] {
				report.violate(Oversold, c.place(commit.Pair, commit.Index), "another call has ticket %d too", t.number)
			}
			given[t] = true
		}
	}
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
