package check

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// The final state is derived from the brokers' announcements and not from the app's logs, so that
// escrow is held to the verdicts: what the source paid out is what the destination credited.

func (j *pairJudge) judgeSource(end *record.End) {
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
		if s.outcome == nil {
			continue
		}
		executed := s.outcome.Reason == contract.Executed
		if s.outcome.Height <= end.CountersHeight {
			want.Callback = index
			if !executed {
				want.Rollback = index
			}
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

func (j *pairJudge) judgeDestination(end *record.End) {
	if end == nil {
		if len(j.slots) > 0 && j.slots[0].verdict != nil && j.slots[0].verdict.Height <= j.destination.Horizon {
			j.violate(IncompleteRecord, 0, "the destination's state was not collected")
		}
		return
	}
	want := record.End{}
	for i := range j.slots {
		s, index := &j.slots[i], uint64(i+1)
		if s.verdict == nil {
			continue
		}
		executed := s.verdict.Reason == contract.Executed
		if s.verdict.Height <= end.CountersHeight {
			want.Inbound = index
			if !executed {
				want.Rollback = index
			}
		}
		if s.verdict.Height <= end.AccountHeight && executed && !j.served {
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
