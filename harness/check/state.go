package check

import (
	"iter"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// The final state is derived from the brokers' announcements and not from the app's logs, so that
// escrow is held to the verdicts: what the source paid out is what the destination credited.

func (j *pairJudge) judgeSource(end *record.End, outcomes []uint32) {
	if end == nil {
		if len(j.slots) > 0 && j.slots[0].send != nil && j.slots[0].send.Height <= j.source.Horizon {
			j.violate(IncompleteRecord, 0, "the source's state was not collected")
		}
		return
	}
	want := record.End{}
	for i := range j.slots {
		s, index := &j.slots[i], uint64(i+1)
		if s.send != nil && s.send.Height <= end.CountersHeight {
			want.Outbound = index
		}
		if s.send != nil && s.send.Height <= end.AccountHeight {
			want.Account.Locked += s.id().Amount()
		}
		// No event says when the source passed over a pending call.
		if s.deferral != nil && index <= end.Callback {
			want.Callback = index
		}
	}
	for index, s := range j.inOrderOf(j.source.Outcomes, outcomes, func(s *slot) *record.Verdict { return s.outcome }) {
		executed := s.outcome.Reason == contract.Executed
		if s.outcome.Height <= end.CountersHeight && s.deferral == nil {
			want.Callback = max(want.Callback, index)
		}
		if s.countsAsRollback(s.outcome, end, j.source) {
			want.Rollback = max(want.Rollback, index)
		}
		// A waived handler never runs, so its call's escrow stays locked.
		if s.outcome.Height <= end.AccountHeight && !s.outcome.Waived {
			want.Account.Digest = app.Fold(want.Account.Digest, index, s.id())
			if executed {
				want.Account.Paid += s.id().Amount()
			} else {
				want.Account.Refunded += s.id().Amount()
			}
		}
	}
	if end.Outbound != want.Outbound || end.Callback != want.Callback || end.Rollback != want.Rollback {
		j.violate(WrongCounters, 0, "the source has outbound %d, callback %d, rollback %d; its blocks give %d, %d, %d",
			end.Outbound, end.Callback, end.Rollback, want.Outbound, want.Callback, want.Rollback)
	}
	if end.Account != want.Account {
		j.violate(WrongAccount, 0, "the source has %+v; its outcomes give %+v", end.Account, want.Account)
	}
}

func (j *pairJudge) judgeDestination(end *record.End, verdicts []uint32) {
	if end == nil {
		if len(j.slots) > 0 && j.slots[0].verdict != nil && j.slots[0].verdict.Height <= j.destination.Horizon {
			j.violate(IncompleteRecord, 0, "the destination's state was not collected")
		}
		return
	}
	want := record.End{}
	for i := range j.slots {
		s, index := &j.slots[i], uint64(i+1)
		if turn := s.turn(); turn != nil && turn.Height <= end.CountersHeight {
			want.Inbound = index
		}
		if s.countsAsRollback(s.verdict, end, j.destination) {
			want.Rollback = index
		}
	}
	last := func(s *slot) *record.Verdict { return s.verdict }
	for index, s := range j.inOrderOf(j.destination.Verdicts, verdicts, last) {
		if s.verdict.Height <= end.AccountHeight && s.verdict.Reason == contract.Executed && !j.served {
			want.Account.Digest = app.Fold(want.Account.Digest, index, s.id())
			want.Account.Paid += s.id().Amount()
		}
	}
	if end.Inbound != want.Inbound || end.Rollback != want.Rollback {
		j.violate(WrongCounters, 0, "the destination has inbound %d, rollback %d; its blocks give %d, %d",
			end.Inbound, end.Rollback, want.Inbound, want.Rollback)
	}
	if end.Account != want.Account {
		j.violate(WrongAccount, 0, "the destination has %+v; its verdicts give %+v", end.Account, want.Account)
	}
}

// countsAsRollback takes the call's last verdict or its outcome, whichever the end has.
func (s *slot) countsAsRollback(last *record.Verdict, end *record.End, ledger *record.Ledger) bool {
	return last != nil && last.Reason != contract.Executed && last.Height <= end.CountersHeight &&
		(s.deferral == nil || last.Height > ledger.LastUnmended)
}

// inOrderOf yields the slots in the order of their verdicts or outcomes. Calls that were deferred leave index order.
func (j *pairJudge) inOrderOf(
	table []record.Verdict, positions []uint32, dealt func(*slot) *record.Verdict,
) iter.Seq2[uint64, *slot] {
	return func(yield func(uint64, *slot) bool) {
		for _, position := range positions {
			event := &table[position]
			if at := int(event.Index) - 1; at >= 0 && at < len(j.slots) && dealt(&j.slots[at]) == event &&
				!yield(uint64(event.Index), &j.slots[at]) {
				return
			}
		}
	}
}
