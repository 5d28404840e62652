package check

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// splitVerdicts parts the verdicts that were made in the pair's order from the second ones of pending calls.
func (j *pairJudge) splitVerdicts(all []uint32) (inOrder, second []uint32) {
	for _, position := range all {
		if j.destination.Verdicts[position].Long {
			second = append(second, position)
		} else {
			inOrder = append(inOrder, position)
		}
	}
	return inOrder, second
}

// dealSecondVerdicts leaves each slot with only a final verdict, and holds long calls to L2.
func (j *pairJudge) dealSecondVerdicts(positions []uint32) {
	for i := range j.slots {
		if s := &j.slots[i]; s.verdict != nil && s.verdict.Reason == contract.Pending {
			s.deferral, s.verdict = s.verdict, nil
		}
	}
	for _, position := range positions {
		second := &j.destination.Verdicts[position]
		switch at := int(second.Index) - 1; {
		case at < 0 || at >= len(j.slots) || j.slots[at].deferral == nil || second.Height < j.slots[at].deferral.Height:
			j.violate(Split, second.Index, "ended as a pending call, and was not pending")
		case j.slots[at].verdict != nil:
			j.violate(Repeated, second.Index, "ended twice")
		default:
			j.slots[at].verdict = second
		}
	}
}

// turn is the verdict that the call got in its pair's order.
func (s *slot) turn() *record.Verdict {
	if s.deferral != nil {
		return s.deferral
	}
	return s.verdict
}

// judgeDeferral takes the place of R3's rule on expiry. A completion may come between the deadline and its turn (L3).
func (j *pairJudge) judgeDeferral(index uint32, s *slot, spec *app.Spec, deadlineMs int64) {
	deferredMs, endedMs := j.blockTimeMs(s.deferral.Height), j.blockTimeMs(s.verdict.Height)
	switch reason := s.verdict.Reason; {
	case deferredMs > deadlineMs || reason == contract.Expired && endedMs <= deadlineMs:
		j.violate(WrongExpiry, index, "deferred at %d and %s at %d, and the deadline is %d", deferredMs, reason,
			endedMs, deadlineMs)
	case spec != nil && spec.Behaviour&app.Defer == 0 || reason > contract.Cancelled:
		j.violate(WrongVerdict, index, "deferred and %s, for a call with %+v", reason, spec)
	case !j.served && reason <= contract.Refused && endedMs-deferredMs < s.send.ID.Deferral().Milliseconds():
		j.violate(WrongVerdict, index, "its timer of %v fired after %d ms", s.send.ID.Deferral(), endedMs-deferredMs)
	}
}

// judgePendingCommits holds a worker's store to the verdicts that were Pending, and returns its other commits.
func (j *pairJudge) judgePendingCommits(positions []uint32) (others []uint32) {
	stored := map[uint32]bool{}
	for _, position := range positions {
		commit := &j.destination.Commits[position]
		switch at := int(commit.Index) - 1; {
		case commit.Reason != contract.Pending:
			others = append(others, position)
		case at < 0 || at >= len(j.slots) || j.slots[at].deferral == nil || stored[commit.Index]:
			j.violate(Split, commit.Index, "the worker committed it as pending once more than it was deferred")
		default:
			stored[commit.Index] = true
		}
		if commit.WasPending && !stored[commit.Index] {
			j.violate(Split, commit.Index, "the worker committed its second verdict without the first")
		}
	}
	return others
}
