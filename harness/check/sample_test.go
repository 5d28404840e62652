package check_test

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// The calls of the sample, by their index on its one pair.
const (
	plain = 1 + iota
	second
	refused
	expired
	withFollowOn
	waived
	last
	turnedAway
)

// sample is a sound record with a call of each sort, written out by hand and not by a broker.
type sample struct {
	*record.Record
	client      *record.Client
	port, bank  *record.Ledger
	followOnRun int
}

const timeoutMs = 60_000

func twoLedgers(pairs []contract.Pair) (r *record.Record, port, bank *record.Ledger) {
	r = record.New(pairs)
	for _, name := range []string{"port", "bank"} {
		ledger := &record.Ledger{Name: name, Horizon: 5}
		for height := range int64(5) {
			ledger.Blocks = append(ledger.Blocks, record.Block{TimeMs: 1000 * (height + 1)})
		}
		r.Ledgers = append(r.Ledgers, ledger)
	}
	return r, r.Ledgers[0], r.Ledgers[1]
}

// passage is one call's way through two ledgers.
type passage struct {
	id          app.ID
	spec        app.Spec
	pair, index uint32
	timeoutMs   uint32
	saved       uint32
	reason      contract.Reason
}

// write books the call on both ledgers and their ends, and returns its result.
func (p passage) write(source, destination *record.Ledger, from, to *record.End) []byte {
	sum, index, amount := app.Sum(app.AppendPayload(nil, p.id, p.spec)), uint64(p.index), p.id.Amount()
	run := record.Run{ID: p.id, Pair: p.pair, Index: p.index}
	logRun := func(ledger *record.Ledger, kind app.Kind, height, sum, detail uint32) {
		run.Kind, run.Height, run.Sum, run.Detail = kind, height, sum, detail
		ledger.Runs = append(ledger.Runs, run)
	}
	logRun(source, app.Sent, p.saved, sum, p.timeoutMs)
	from.Account.Locked += amount
	from.Outbound, from.Callback, to.Inbound = index, index, index
	result, handler, leaves := []byte("no"), app.RolledBack, &from.Account.Refunded
	if p.reason == contract.Executed {
		result, handler, leaves = app.AppendResult(nil, p.id, sum, p.spec.ResultBytes), app.CalledBack,
			&from.Account.Paid
		logRun(destination, app.Executed, p.saved+1, sum, app.Sum(result))
		to.Account.Paid += amount
		to.Account.Digest = app.Fold(to.Account.Digest, index, p.id)
	} else {
		from.Rollback, to.Rollback = index, index
	}
	waived := p.spec.Behaviour&app.CallbackFails != 0
	destination.Verdicts = append(destination.Verdicts,
		record.Verdict{Pair: p.pair, Index: p.index, Height: p.saved + 1, Reason: p.reason})
	source.Outcomes = append(source.Outcomes, record.Verdict{
		Pair: p.pair, Index: p.index, Height: p.saved + 2, Reason: p.reason, ResultSum: app.Sum(result), Waived: waived,
	})
	if !waived {
		logRun(source, handler, p.saved+2, app.Sum(result), uint32(p.reason))
		*leaves += amount
		from.Account.Digest = app.Fold(from.Account.Digest, index, p.id)
	}
	return result
}

func end(pair uint32, source bool) record.End {
	return record.End{Pair: pair, Source: source, AccountHeight: 5, CountersHeight: 5}
}

func portToBank(service string, lane uint8) contract.Pair {
	return contract.Pair{
		From: contract.Address{Ledger: "port", Service: service},
		To:   contract.Address{Ledger: "bank", Service: "pay"}, Lane: lane,
	}
}

func newSample() *sample {
	s := &sample{}
	s.Record, s.port, s.bank = twoLedgers([]contract.Pair{portToBank("gate", 0)})
	s.client = s.AddClient(7)
	s.port.Ends, s.bank.Ends = []record.End{end(0, true), end(1, false)}, []record.End{end(0, false), end(1, true)}
	for index := uint32(plain); index <= turnedAway; index++ {
		p := passage{spec: app.Spec{PayloadBytes: 40, ResultBytes: 8}, index: index, timeoutMs: timeoutMs, saved: 1}
		switch index {
		case refused:
			p.spec.Behaviour, p.reason = app.Refuse, contract.Refused
		case expired:
			p.timeoutMs, p.reason = 999, contract.Expired
		case withFollowOn:
			p.spec.Behaviour = app.FollowOn
		case waived:
			p.spec.Behaviour = app.CallbackFails
		}
		p.id = s.client.Add(record.Call{Spec: p.spec, TimeoutMs: p.timeoutMs})
		if index == turnedAway {
			s.client.Refused(p.id, true)
			continue
		}
		result := p.write(s.port, s.bank, &s.port.Ends[0], &s.bank.Ends[0])
		s.client.Heard(p.id, record.Outcome{Index: uint64(index), Reason: p.reason, Result: result, HeardUs: 1})
		if index == withFollowOn {
			s.followOnRun = len(s.bank.Runs)
			passage{id: p.id.FollowOn(), spec: app.FollowOnSpec, pair: 1, index: 1, timeoutMs: 600_000, saved: 2}.
				write(s.bank, s.port, &s.bank.Ends[1], &s.port.Ends[1])
		}
	}
	return s
}

func (s *sample) call(index uint32) *record.Call { return s.client.Call(index - 1) }

func (s *sample) id(index uint32) app.ID { return app.NewID(s.client.Origin, index-1) }

func (s *sample) run(ledger *record.Ledger, kind app.Kind, index uint32) *record.Run {
	at := slices.IndexFunc(ledger.Runs, func(run record.Run) bool {
		return run.Pair == 0 && run.Kind == kind && run.Index == index
	})
	return &ledger.Runs[at]
}

// erase removes from a ledger's tables all about one index of the pair, or only runs of the given kinds.
func erase(ledger *record.Ledger, index uint32, kinds ...app.Kind) {
	ledger.Runs = slices.DeleteFunc(ledger.Runs, func(run record.Run) bool {
		return run.Pair == 0 && run.Index == index && (kinds == nil || slices.Contains(kinds, run.Kind))
	})
	if kinds == nil {
		match := func(verdict record.Verdict) bool { return verdict.Pair == 0 && verdict.Index == index }
		ledger.Verdicts, ledger.Outcomes = slices.DeleteFunc(ledger.Verdicts, match),
			slices.DeleteFunc(ledger.Outcomes, match)
	}
}

// wide is a sound record of calls dealt evenly to pairs.
func wide(pairs, calls int) *record.Record {
	list := make([]contract.Pair, pairs)
	for i := range list {
		list[i] = portToBank(fmt.Sprint("gate-", i>>8), uint8(i))
	}
	r, port, bank := twoLedgers(list)
	for pair := range uint32(pairs) {
		port.Ends, bank.Ends = append(port.Ends, end(pair, true)), append(bank.Ends, end(pair, false))
	}
	client := r.AddClient(1)
	for i := range calls {
		p := passage{
			spec: app.Spec{PayloadBytes: 300, ResultBytes: 32}, pair: uint32(i % pairs), index: uint32(i/pairs + 1),
			timeoutMs: timeoutMs, saved: 1,
		}
		p.id = client.Add(record.Call{Spec: p.spec, Pair: p.pair, TimeoutMs: timeoutMs})
		result := p.write(port, bank, &port.Ends[p.pair], &bank.Ends[p.pair])
		client.Heard(p.id, record.Outcome{Index: uint64(p.index), Result: result, HeardUs: 1})
	}
	return r
}
