package check_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/record"
)

func swap[T any](a, b *T) { *a, *b = *b, *a }

func TestSoundRecord(t *testing.T) {
	got := check.Check(newSample().Record)
	want := &check.Report{
		Offered: 8, Saved: 7, Refused: 1, Executed: 5, RolledBack: 2, Expired: 1, Waived: 1, FollowOns: 1,
	}
	if !reflect.DeepEqual(got, want) || got.Err() != nil {
		t.Fatalf("got %+v\nwant %+v", got, want)
	}
}

func TestBrokenRecords(t *testing.T) {
	tests := []struct {
		name   string
		want   check.Kind
		damage func(*sample)
	}{
		{"double execution", check.Repeated, func(s *sample) {
			s.bank.Runs = append(s.bank.Runs, *s.run(s.bank, app.Executed, last))
		}},
		{"double verdict", check.Repeated, func(s *sample) {
			s.bank.Verdicts = append(s.bank.Verdicts, s.bank.Verdicts[0])
		}},
		{"double callback", check.Repeated, func(s *sample) {
			s.port.Runs = append(s.port.Runs, *s.run(s.port, app.CalledBack, plain))
		}},
		{"index given twice", check.Repeated, func(s *sample) { s.run(s.port, app.Sent, second).Index = plain }},
		{"gap in verdicts", check.Gap, func(s *sample) { erase(s.bank, second) }},
		{"gap in outcomes", check.Gap, func(s *sample) { s.port.Outcomes = slices.Delete(s.port.Outcomes, 1, 2) }},
		{"wild index", check.Gap, func(s *sample) { s.bank.Verdicts[0].Index = 1 << 31 }},
		{"swapped executions", check.Swapped, func(s *sample) {
			swap(s.run(s.bank, app.Executed, plain), s.run(s.bank, app.Executed, second))
		}},
		{"swapped callbacks", check.Swapped, func(s *sample) {
			swap(s.run(s.port, app.CalledBack, plain), s.run(s.port, app.CalledBack, second))
		}},
		{"swapped outcomes", check.Swapped, func(s *sample) { swap(&s.port.Outcomes[0], &s.port.Outcomes[1]) }},
		{"refunded and executed", check.Split, func(s *sample) {
			handler := s.run(s.port, app.CalledBack, plain)
			s.port.Outcomes[0].Reason, handler.Kind, handler.Detail = contract.Expired, app.RolledBack,
				uint32(contract.Expired)
		}},
		{"wrong handler", check.Split, func(s *sample) { s.run(s.port, app.CalledBack, plain).Kind = app.RolledBack }},
		{"settled and never decided", check.Split, func(s *sample) { erase(s.bank, last) }},
		{"dropped callback", check.Split, func(s *sample) { erase(s.port, plain, app.CalledBack) }},
		{"dropped execution", check.Split, func(s *sample) { erase(s.bank, plain, app.Executed) }},
		{"waived handler ran", check.Split, func(s *sample) { s.port.Outcomes[0].Waived = true }},
		{"writes of a refusal kept", check.Split, func(s *sample) {
			s.run(s.bank, app.Executed, second).Index = refused
		}},
		{"writes of a failed callback kept", check.Split, func(s *sample) {
			s.call(plain).Spec.Behaviour = app.CallbackFails
		}},
		{"client told two outcomes", check.Split, func(s *sample) {
			s.client.Heard(s.id(plain), record.Outcome{Index: plain, Reason: contract.Expired, HeardUs: 2})
		}},
		{"lost call", check.Lost, func(s *sample) { erase(s.port, last); erase(s.bank, last) }},
		{"executed and never saved", check.Unsaved, func(s *sample) { erase(s.port, last) }},
		{"refused call ran", check.RefusedButSaved, func(s *sample) { s.client.Refused(s.id(plain), false) }},
		{"withdrawn call ran", check.RefusedButSaved, func(s *sample) { s.client.Mark(s.id(plain), record.Withdrawn) }},
		{"one key saved twice", check.SavedTwice, func(s *sample) { s.run(s.port, app.Sent, second).ID = s.id(plain) }},
		{"client told two indices", check.SavedTwice, func(s *sample) { s.client.Saved(s.id(plain), second) }},
		{"client told another index", check.Misheard, func(s *sample) { s.call(plain).Index = second }},
		{"client told another verdict", check.Misheard, func(s *sample) { s.call(plain).Reason = contract.Refused }},
		{"client told another result", check.Misheard, func(s *sample) { s.call(plain).ResultSum++ }},
		{"look-up denies an outcome", check.Misheard, func(s *sample) { s.client.Mark(s.id(plain), record.Denied) }},
		{"expired at its deadline", check.WrongExpiry, func(s *sample) {
			s.call(expired).TimeoutMs, s.run(s.port, app.Sent, expired).Detail = 1000, 1000
		}},
		{"executed past its deadline", check.WrongExpiry, func(s *sample) {
			s.call(plain).TimeoutMs, s.run(s.port, app.Sent, plain).Detail = 999, 999
		}},
		{"cancelled unasked", check.WrongVerdict, func(s *sample) {
			s.bank.Verdicts[refused-1].Reason = contract.Cancelled
		}},
		{"stalled without a stall", check.WrongVerdict, func(s *sample) {
			s.bank.Verdicts[refused-1].Reason = contract.Stalled
		}},
		{"payload altered before the source", check.Altered, func(s *sample) { s.call(plain).Spec.PayloadBytes++ }},
		{"payload altered on the route", check.Altered, func(s *sample) { s.run(s.bank, app.Executed, plain).Sum++ }},
		{"result altered on the route", check.Altered, func(s *sample) {
			s.port.Outcomes[0].ResultSum, s.run(s.port, app.CalledBack, plain).Sum, s.call(plain).ResultSum = 1, 1, 1
		}},
		{"timeout altered", check.Altered, func(s *sample) { s.call(plain).TimeoutMs++ }},
		{"saved on another pair", check.Altered, func(s *sample) { s.call(plain).Pair = 1 }},
		{"call that nobody sent", check.Altered, func(s *sample) { s.run(s.port, app.Sent, plain).ID = s.id(99) }},
		{"run on an unknown pair", check.Altered, func(s *sample) {
			s.run(s.bank, app.Executed, plain).Pair = record.NoPair
		}},
		{"receipt applied to another call", check.Altered, func(s *sample) {
			s.run(s.port, app.CalledBack, plain).ID = s.id(second)
		}},
		{"executed on the source", check.Altered, func(s *sample) {
			s.port.Runs = append(s.port.Runs, *s.run(s.bank, app.Executed, plain))
		}},
		{"follow-on call lost", check.NotAtomic, func(s *sample) {
			s.bank.Runs = slices.Delete(s.bank.Runs, s.followOnRun, s.followOnRun+1)
		}},
		{"follow-on call of a refused call", check.NotAtomic, func(s *sample) {
			s.bank.Runs[s.followOnRun].ID = s.id(refused).FollowOn()
		}},
		{"escrow locked twice", check.WrongAccount, func(s *sample) {
			s.port.Ends[0].Account.Locked += s.id(plain).Amount()
		}},
		{"escrow not refunded", check.WrongAccount, func(s *sample) { s.port.Ends[0].Account.Refunded-- }},
		{"destination digest", check.WrongAccount, func(s *sample) { s.bank.Ends[0].Account.Digest++ }},
		{"outbound reset", check.WrongCounters, func(s *sample) { s.port.Ends[0].Outbound = 0 }},
		{"callback behind", check.WrongCounters, func(s *sample) { s.port.Ends[0].Callback-- }},
		{"inbound ahead", check.WrongCounters, func(s *sample) { s.bank.Ends[0].Inbound++ }},
		{"rollback behind", check.WrongCounters, func(s *sample) { s.bank.Ends[0].Rollback = refused }},
		{"honest peer frozen", check.Frozen, func(s *sample) { s.port.Frozen = map[string]string{"bank": "fork"} }},
		{"clock ran back", check.ClockRanBack, func(s *sample) { s.port.Blocks[4].TimeMs = 0 }},
		{"ledger missing", check.IncompleteRecord, func(s *sample) { s.Ledgers = s.Ledgers[:1] }},
		{"state missing", check.IncompleteRecord, func(s *sample) { s.bank.Ends = nil }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			s := newSample()
			test.damage(s)
			if report := check.Check(s.Record); report.ByKind[test.want] == 0 || report.Err() == nil {
				t.Fatalf("no violation of kind %q among %v", test.want, report.Examples)
			}
		})
	}
}

// unsettle takes back the last call's outcome, as if the run had ended sooner.
func (s *sample) unsettle() {
	erase(s.port, last, app.CalledBack)
	s.port.Outcomes = s.port.Outcomes[:last-1]
	s.port.Ends[0].AccountHeight, s.port.Ends[0].CountersHeight = 2, 2
	s.port.Ends[0].Account = app.Account{Locked: s.port.Ends[0].Account.Locked}
	s.port.Ends[0].Callback, s.port.Ends[0].Rollback = 0, 0
	s.call(last).HeardUs = 0
}

func TestUnfinishedCallsAreUnresolvedAndNoViolation(t *testing.T) {
	for name, change := range map[string]func(*sample){
		"decided and not settled": (*sample).unsettle,
		"did not hear":            func(s *sample) { s.call(plain).HeardUs = 0 },
		"neither saved nor":       func(s *sample) { s.client.Resent(s.id(turnedAway)) },
	} {
		s := newSample()
		change(s)
		if report := check.Check(s.Record); report.Violations != 0 || report.Unresolved != 1 ||
			!strings.Contains(report.Err().Error(), name) {
			t.Errorf("%s: got %+v", name, report)
		}
	}
}

func TestRefusalAnswersOneAttempt(t *testing.T) {
	s := newSample()
	s.client.Resent(s.id(plain))
	s.client.Refused(s.id(plain), true)
	if err := check.Check(s.Record).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestCauseMayBeMissingOnlyPastTheHorizon(t *testing.T) {
	s := newSample()
	s.bank.Verdicts = append(s.bank.Verdicts, record.Verdict{Index: last + 1, Height: 5, Reason: contract.Expired})
	s.bank.Ends[0].CountersHeight = 4
	if report := check.Check(s.Record); report.ByKind[check.Unsaved] != 1 {
		t.Errorf("within the horizon: %v", report.Examples)
	}
	s.bank.Horizon = 4
	if err := check.Check(s.Record).Err(); err != nil {
		t.Errorf("past the horizon: %v", err)
	}
}

func TestCallsOfAnEarlierRunAreHeldToTheLedgersPromises(t *testing.T) {
	s := newSample()
	s.Clients = nil
	if report := check.Check(s.Record); report.Err() != nil || report.Saved != 0 {
		t.Errorf("sound: %+v", report)
	}
	erase(s.bank, second)
	if report := check.Check(s.Record); report.ByKind[check.Gap] != 1 {
		t.Errorf("with a gap: %v", report.Examples)
	}
}

func TestEveryViolationIsCountedAndFewAreListed(t *testing.T) {
	r := wide(1000, 70_000)
	for _, call := range r.Clients[0].All() {
		call.ResultSum++
	}
	report := check.Check(r)
	if report.Violations != 70_000 || report.ByKind[check.Misheard] != 70_000 || len(report.Examples) != 5 {
		t.Fatalf("%d violations, %v, %d examples", report.Violations, report.ByKind, len(report.Examples))
	}
}

// Run it with -benchtime 25000000x for the size of the largest runs.
func BenchmarkCheck(b *testing.B) {
	r := wide(min(b.N, 200_000), b.N)
	b.ResetTimer()
	if err := check.Check(r).Err(); err != nil {
		b.Fatal(err)
	}
}
