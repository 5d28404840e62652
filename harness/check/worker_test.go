package check_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/worker"
)

// served is a sound record of two pairs with three calls each, whose worker gives the calls these tickets.
func served(tickets ...uint32) (r *record.Record, bank *record.Ledger) {
	r = wide(2, 6)
	port, bank, client := r.Ledgers[0], r.Ledgers[1], r.Clients[0]
	store := record.Store{Ledger: "bank", Service: "pay", Due: 5}
	for i, run := range bank.Runs {
		sum := app.Sum(worker.AppendTicket(app.AppendResult(nil, run.ID, run.Sum, 32), tickets[i]))
		store.Entries = append(store.Entries, worker.Entry{
			Tag: app.TagOf(r.Pair(run.Pair)), Index: run.Index, Height: run.Height, ID: run.ID, PayloadSum: run.Sum,
			ResultSum: sum, Ticket: tickets[i],
		})
		store.Offers = append(store.Offers,
			worker.Offer{Tag: app.TagOf(r.Pair(run.Pair)), Index: run.Index, PayloadSum: run.Sum})
		port.Outcomes[i].ResultSum, port.Runs[2*i+1].Sum, client.Call(uint32(i)).ResultSum = sum, sum, sum
	}
	bank.Runs, bank.Ends[0].Account, bank.Ends[1].Account = nil, app.Account{}, app.Account{}
	r.AddStore(store)
	return r, bank
}

func TestAWorkersStoreIsHeldToTheVerdicts(t *testing.T) {
	sound := []uint32{1, 2, 3, 4, 7, 9}
	for _, test := range []struct {
		name    string
		want    check.Kind
		tickets []uint32
		damage  func(*record.Ledger)
	}{
		{"sound", "", sound, func(*record.Ledger) {}},
		{"no time to commit", "", sound, func(l *record.Ledger) { l.Commits, l.Workers["pay"] = nil, 1 }},
		{"one ticket on two pairs", check.Oversold, []uint32{1, 2, 3, 3, 7, 9}, func(*record.Ledger) {}},
		{"last commit lost", check.Split, sound, func(l *record.Ledger) { l.Commits = l.Commits[:5] }},
		{"commit skipped", check.Gap, sound, func(l *record.Ledger) { l.Commits = slices.Delete(l.Commits, 2, 3) }},
		{"committed twice", check.Repeated, sound, func(l *record.Ledger) {
			l.Commits = append(l.Commits, l.Commits[5])
		}},
		{"committed out of order", check.Swapped, sound, func(l *record.Ledger) { swap(&l.Commits[0], &l.Commits[2]) }},
		{"two copies agree", "", sound, addCopy},
		{"a copy lost a commit", check.Split, sound, func(l *record.Ledger) { addCopy(l); l.Commits = l.Commits[:11] }},
		{"a copy has no commit", check.Split, sound, func(l *record.Ledger) { addCopy(l); l.Commits = l.Commits[:6] }},
		{"copies differ", check.Split, sound, func(l *record.Ledger) { addCopy(l); l.Commits[6].ResultSum++ }},
		{"another verdict", check.Split, sound, func(l *record.Ledger) { l.Commits[0].Reason = contract.Expired }},
		{"never decided", check.Split, sound, func(l *record.Ledger) { l.Verdicts = l.Verdicts[:5] }},
		{"another payload", check.Altered, sound, func(l *record.Ledger) { l.Commits[0].PayloadSum++ }},
		{"another result", check.Altered, sound, func(l *record.Ledger) { l.Commits[0].ResultSum++ }},
		{"offered twice", "", sound, func(l *record.Ledger) { l.Offers = append(l.Offers, l.Offers...) }},
		{"offered another payload", check.Misheard, sound, func(l *record.Ledger) { l.Offers[0].PayloadSum++ }},
		{"offered a call that nobody made", check.Misheard, sound, func(l *record.Ledger) { l.Offers[0].Index = 4 }},
		{"offered on an unknown pair", check.Misheard, sound, func(l *record.Ledger) {
			l.Offers[0].Pair = record.NoPair
		}},
		{"unknown pair", check.Altered, sound, func(l *record.Ledger) { l.Commits[0].Pair = record.NoPair }},
	} {
		r, bank := served(test.tickets...)
		test.damage(bank)
		if got := check.Check(r); (got.Err() == nil) != (test.want == "") ||
			test.want != "" && got.ByKind[test.want] == 0 {
			t.Errorf("%s: got %v, want %q", test.name, got.Examples, test.want)
		}
	}
}

// addCopy gives the worker a second copy, which has committed the same.
func addCopy(l *record.Ledger) {
	l.Copies = map[string]int{"pay": 2}
	l.Committers = append(make([]uint8, len(l.Commits)), slices.Repeat([]uint8{1}, len(l.Commits))...)
	l.Commits = slices.Repeat(l.Commits, 2)
}
