// Package check judges a record against Ferry's promises.
//
// It shares no logic with the broker. It has four witnesses to each call: the client, the app's
// handlers or its worker's store, the brokers' announcements and the final state. It works out from the promises what
// each should say, and reports where they differ. A call that is merely unfinished is unresolved, which is
// not a violation.
package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// Check judges the record on all processors. It does not change it.
func Check(evidence *record.Record) *Report {
	c := &checker{Record: evidence, facts: map[uint32][]atomic.Uint32{}}
	for _, client := range evidence.Clients {
		c.facts[client.Origin] = make([]atomic.Uint32, client.Len())
	}
	for _, service := range evidence.Services {
		c.homes = append(c.homes, evidence.Ledger(service.Ledger))
	}
	c.histories = make([]history, len(evidence.Pairs))

	report := &Report{}
	inParallel(report, len(evidence.Ledgers), 1, func(part *Report, from, _ int) {
		c.sortLedger(part, evidence.Ledgers[from])
		c.sortCommits(part, evidence.Ledgers[from])
		c.sortOffers(part, evidence.Ledgers[from])
	})
	inParallel(report, len(evidence.Pairs), 64, func(part *Report, from, to int) {
		judge := pairJudge{checker: c, report: part}
		for pair := from; pair < to; pair++ {
			judge.judge(uint32(pair))
		}
	})
	for _, client := range evidence.Clients {
		inParallel(report, int(client.Len()), 1<<16, func(part *Report, from, to int) {
			for number := from; number < to; number++ {
				c.judgeCall(part, client, uint32(number))
			}
		})
	}
	return report
}

type checker struct {
	*record.Record
	// homes is each service's ledger, or nil if that was not collected.
	homes     []*record.Ledger
	histories []history
	// facts is, by origin and number, what the pairs' histories showed of each client's call.
	facts map[uint32][]atomic.Uint32
}

const (
	factSaved = 1 << iota
	factExecuted
	factSettled
	factFollowOnSaved
)

// inParallel splits [0, total) into spans. Their reports are added in order, so a record always
// gets the same report.
func inParallel(report *Report, total, span int, work func(part *Report, from, to int)) {
	parts := make([]Report, (total+span-1)/span)
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(parts)) {
		group.Go(func() {
			for i := int(next.Add(1) - 1); i < len(parts); i = int(next.Add(1) - 1) {
				work(&parts[i], i*span, min((i+1)*span, total))
			}
		})
	}
	group.Wait()
	for i := range parts {
		report.add(&parts[i])
	}
}

// history is one pair's share of its two ledgers' tables, as positions in them.
type history struct {
	sends, handlers, outcomes     []uint32
	executions, verdicts, commits []uint32
	arrivals, offers              []uint32
	source, destination           *record.End
}

// sortLedger deals a ledger's tables to the pairs' histories. Each half of a history is written by
// one ledger only.
func (c *checker) sortLedger(report *Report, ledger *record.Ledger) {
	where := name(ledger.Name)
	for i := 1; i < len(ledger.Blocks); i++ {
		if ledger.Blocks[i].TimeMs < ledger.Blocks[i-1].TimeMs {
			report.violate(ClockRanBack, where, "at height %d", i+1)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(ledger.Frozen)) {
		report.violate(Frozen, where, "%q, because %q", peer, ledger.Frozen[peer])
	}
	owns := func(pair uint32, source bool) bool {
		service := c.Pairs[pair].To
		if source {
			service = c.Pairs[pair].From
		}
		if c.homes[service] != ledger {
			report.violate(Altered, where, "acted as the wrong end of %s", c.place(pair, 0))
		}
		return c.homes[service] == ledger
	}
	for i, run := range ledger.Runs {
		if run.Pair == record.NoPair {
			report.violate(Altered, where, "call %x was %s on a pair that no client used", run.ID, run.Kind)
			continue
		}
		switch history := &c.histories[run.Pair]; {
		case !owns(run.Pair, run.Kind != app.Executed):
		case run.Kind == app.Sent:
			history.sends = append(history.sends, uint32(i))
		case run.Kind == app.Executed:
			history.executions = append(history.executions, uint32(i))
		default:
			history.handlers = append(history.handlers, uint32(i))
		}
	}
	for i, verdict := range ledger.Verdicts {
		if history := &c.histories[verdict.Pair]; owns(verdict.Pair, false) {
			history.verdicts = append(history.verdicts, uint32(i))
		}
	}
	for i, arrival := range ledger.Arrivals {
		if history := &c.histories[arrival.Pair]; owns(arrival.Pair, false) {
			history.arrivals = append(history.arrivals, uint32(i))
		}
	}
	for i, outcome := range ledger.Outcomes {
		if history := &c.histories[outcome.Pair]; owns(outcome.Pair, true) {
			history.outcomes = append(history.outcomes, uint32(i))
		}
	}
	for i := range ledger.Ends {
		switch end := &ledger.Ends[i]; {
		case !owns(end.Pair, end.Source):
		case end.Source:
			c.histories[end.Pair].source = end
		default:
			c.histories[end.Pair].destination = end
		}
	}
}

// judgeCall covers what a pair's history cannot show: calls that are missing from it.
func (c *checker) judgeCall(report *Report, client *record.Client, number uint32) {
	call, facts := client.Call(number), c.facts[client.Origin][number].Load()
	where := func() fmt.Stringer {
		key := app.Key(app.NewID(client.Origin, number), call.Spec)
		return name(fmt.Sprintf("%s key ending in %s", c.place(call.Pair, call.Index), key))
	}
	report.Offered++
	saved := facts&factSaved != 0
	if call.Marks&record.TwoIndices != 0 {
		report.violate(SavedTwice, where(), "the client was told two indices")
	}
	if call.Marks&record.TwoOutcomes != 0 {
		report.violate(Split, where(), "the client was told two outcomes")
	}
	if call.Marks&record.Denied != 0 {
		report.violate(Misheard, where(), "a look-up denied the outcome that the client had heard")
	}
	switch {
	case !saved && (call.Index != 0 || call.HeardUs != 0):
		report.violate(Lost, where(), "the client was told that it was saved, and no finalized block saved it")
	case saved && call.Refused():
		report.violate(RefusedButSaved, where(), "the client was told that it would never be saved")
	case call.Refused():
		report.Refused++
	case !saved:
		report.leaveOpen(where(), "neither saved nor refused")
	case facts&factSettled != 0 && call.HeardUs == 0:
		report.leaveOpen(where(), "settled, and the client did not hear it")
	}
	wanted := facts&factExecuted != 0 && call.Spec.Behaviour&app.FollowOn != 0
	if made := facts&factFollowOnSaved != 0; made != wanted {
		report.violate(NotAtomic, where(), "follow-on call due: %t, saved: %t", wanted, made)
	}
}

type name string

func (n name) String() string { return string(n) }

// place is a pair, and an index on it unless that is 0.
type place struct {
	contract.Pair
	index uint32
}

func (c *checker) place(pair, index uint32) place { return place{c.Pair(pair), index} }

func (p place) String() string {
	text := fmt.Sprintf("%s -> %s lane %d", p.From, p.To, p.Lane)
	if p.index != 0 {
		text += fmt.Sprintf(" index %d", p.index)
	}
	return text
}
