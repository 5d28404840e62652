// Package judge holds a history to the promises in docs/review/promises.md.
//
// The books read at the end say which calls were saved, and the outcome streams replayed at the end
// say how they ended. Everything that anyone heard earlier must agree with those two, at the height
// that it was said at, and they must agree with each other and with what was sent.
package judge

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// examples bounds the violations of one promise that a report spells out.
const examples = 4

// Report is the judgement on one history.
type Report struct {
	// Violations describes each breach, by promise.
	Violations map[string][]string
	// Seen counts what the history holds, so that a run that tried nothing does not pass.
	Seen map[string]int
	// LongestWait is the longest that a plain call waited while both its ledgers made blocks.
	LongestWait time.Duration
	WaitedOn    string
	// Silences are the times when a ledger was not heard to make blocks, to compare with the faults.
	Silences []string
}

// A history must hold all of these for a pass to mean something. The load provokes the first kind by chance, and the
// audit waits for the second or reads it at the end.
var (
	provoked = []string{
		"executed", "REASON_REFUSED", "REASON_EXPIRED", "REASON_CANCELLED", "REASON_STALLED", "REASON_UNKNOWN_SERVICE",
		"REASON_NOT_ALLOWED", "REASON_FAILED", "CAUSE_BACKPRESSURE", "CAUSE_CONFLICT", "CAUSE_WITHDRAWN",
		"CAUSE_OUT_OF_ORDER", "CAUSE_CONTRACT", "duplicates", "unknown fates", "waivers", "handlers' calls",
		"workers' verdicts", "new rounds", "readings", "counters", "pulses", "stalls timed", "stalls watched",
		"a pair full of bytes", "a caller's half full of bytes", "a callee's half full of bytes", "deliveries decoded",
		"lies found invalid", "lies: replayed", "lies: reordered", "lies: misaddressed", "errands saved",
		"errands refused", "keys forgotten", "forgotten calls found", "sales", "refused sales", "changes of shift",
		"KiB overheard",
	}
	awaited = []string{"proofs", "probes", "rotations proven", "freezes", "lies: pardoned evidence", "calls listed"}
)

// Unprovoked lists what the load has yet to bring about.
func (r *Report) Unprovoked() []string { return r.unseen(provoked) }

func (r *Report) unseen(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r.Seen[name] > 0 })
}

// Err is nil if no promise was broken and every kind of event took place.
func (r *Report) Err() error {
	var errs []error
	if len(r.Violations) > 0 {
		errs = append(errs, fmt.Errorf("broken: %s", strings.Join(slices.Sorted(maps.Keys(r.Violations)), ", ")))
	}
	for _, name := range r.unseen(slices.Concat(provoked, awaited)) {
		errs = append(errs, fmt.Errorf("the run was too short or too light to include %s", name))
	}
	return errors.Join(errs...)
}

func (r *Report) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Seen)) {
		fmt.Fprintf(&text, "%9d  %s\n", r.Seen[name], name)
	}
	for _, silence := range slices.Sorted(slices.Values(r.Silences)) {
		fmt.Fprintln(&text, silence)
	}
	fmt.Fprintf(&text, "longest wait between two working ledgers: %v (%s)\n",
		r.LongestWait.Round(time.Millisecond), r.WaitedOn)
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		all := r.Violations[promise]
		fmt.Fprintf(&text, "BROKEN %s, %d times\n    %s\n", promise, len(all),
			strings.Join(all[:min(len(all), examples)], "\n    "))
	}
	fmt.Fprintf(&text, "%d promises broken\n", len(r.Violations))
	return text.String()
}

// call is all that the ledgers finally say of one saved call.
type call struct {
	locked             *escrow.Entry
	executed, released *escrow.Entry
	outcome, verdict   *history.Event
}

func (c *call) String() string {
	return fmt.Sprintf("%v #%d (%s, %s)", c.locked.Pair, c.locked.Index, c.locked.Order.ID, c.locked.Order.Act)
}

// fromHandler reports whether a handler made the call.
func (c *call) fromHandler() bool {
	return strings.HasPrefix(c.locked.Key, "~") && !dated(c.locked.Key)
}

// decided returns the destination's block that decided the call, if a book or a worker's stream tells.
func (c *call) decided() (height uint64, time int64, known bool) {
	switch {
	case c.executed != nil:
		return c.executed.Height, c.executed.Time, true
	case c.verdict != nil:
		return c.verdict.Height, c.verdict.Time, true
	}
	return 0, 0, false
}

type key struct{ service, key string }

type slot struct {
	pair  escrow.Pair
	index uint64
}

type court struct {
	*history.History
	*Report
	pairs    map[escrow.Pair][]*call // in index order, from 1
	keys     map[key]*call
	orders   map[string]*call
	attempts map[key][]*history.Attempt
	readings map[key][]*history.Reading
	leads    leads
}

// Judge checks a history.
func Judge(h *history.History) *Report {
	j := &court{
		History: h,
		Report:  &Report{Violations: map[string][]string{}, Seen: map[string]int{}},
		pairs:   map[escrow.Pair][]*call{}, keys: map[key]*call{}, orders: map[string]*call{},
		attempts: map[key][]*history.Attempt{}, readings: map[key][]*history.Reading{},
	}
	for i := range h.Attempts {
		a := &h.Attempts[i]
		j.attempts[key{a.Pair.From, a.Key}] = append(j.attempts[key{a.Pair.From, a.Key}], a)
	}
	for i := range h.Readings {
		r := &h.Readings[i]
		j.readings[key{r.Service, r.Key}] = append(j.readings[key{r.Service, r.Key}], r)
	}
	j.gatherCalls()
	j.gatherEnds()
	j.gatherLeads()
	for _, check := range []func(){
		j.checkViews, j.checkEnds, j.checkAccounts, j.checkOrigins, j.checkAttempts, j.checkWindows, j.checkReadings,
		j.checkFreshness, j.checkCounters, j.checkWorkers, j.checkProofs, j.checkProgress, j.checkShortStalls,
		j.checkLongStalls, j.checkRenewals,
		j.checkRoutes, j.checkLies, j.checkTaps, j.checkErrands, j.checkForgotten, j.checkShops, j.checkFloors,
		j.checkListings, j.checkLoad, j.checkLeads,
	} {
		check()
	}
	return j.Report
}

func (j *court) broken(promise, format string, args ...any) {
	j.Violations[promise] = append(j.Violations[promise], fmt.Sprintf(format, args...))
}

func (j *court) at(pair escrow.Pair, index uint64) *call {
	if calls := j.pairs[pair]; index >= 1 && index <= uint64(len(calls)) {
		return calls[index-1]
	}
	return nil
}

// asked reports whether anyone sent the method for a key, whatever the answer.
func (j *court) asked(k key, method history.Method) bool {
	return slices.ContainsFunc(j.readings[k], func(r *history.Reading) bool { return r.Method == method })
}

// eachEntry visits every final book in its own order.
func (j *court) eachEntry(visit func(service string, entry *escrow.Entry)) {
	for name, ledger := range j.Ledgers {
		for service, book := range ledger.Final.Books {
			service = name + "/" + service
			for i := range book.Entries {
				visit(service, &book.Entries[i])
			}
		}
	}
}

func (j *court) gatherCalls() {
	j.eachEntry(func(service string, e *escrow.Entry) {
		if e.Step != escrow.Locked {
			return
		}
		c, k := &call{locked: e}, key{service, e.Key}
		if e.Pair.From != service {
			j.broken("R2", "%s made %v under another name", service, c)
		}
		if other := j.keys[k]; other != nil {
			j.broken("P6", "key %q saved both %v and %v", e.Key, other, c)
		}
		if e.Index != uint64(len(j.pairs[e.Pair]))+1 {
			j.broken("P2", "%v was saved after index %d", c, len(j.pairs[e.Pair]))
			return
		}
		if other := j.orders[e.Order.ID]; other != nil {
			j.broken("P6", "one order was saved as %v and as %v", other, c)
		}
		j.pairs[e.Pair], j.keys[k], j.orders[e.Order.ID] = append(j.pairs[e.Pair], c), c, c
		j.Seen["calls saved"]++
	})
}

// gatherEnds gives each call its handlers' runs and its events, which must come in index order.
func (j *court) gatherEnds() {
	type sequence struct {
		pair escrow.Pair
		what string
	}
	last := map[sequence]uint64{}
	next := func(what string, pair escrow.Pair, index uint64, gapless bool) *call {
		c, before := j.at(pair, index), last[sequence{pair, what}]
		if c == nil {
			j.broken("P4", "%s of %v #%d, which was never saved", what, pair, index)
			return &call{}
		}
		if index <= before || gapless && index != before+1 {
			j.broken("P2", "%s of %v came after that of index %d", what, c, before)
		}
		last[sequence{pair, what}] = index
		return c
	}
	j.eachEntry(func(service string, e *escrow.Entry) {
		switch e.Step {
		case escrow.Executed:
			next("execution", e.Pair, e.Index, false).executed = e
			if e.Pair.To != service {
				j.broken("P4", "%s executed a call on %v", service, e.Pair)
			}
		case escrow.Paid, escrow.Refunded:
			next("handler", e.Pair, e.Index, false).released = e
		case escrow.Doomed:
			j.broken("R3", "%s kept the write of a handler that failed: %+v", service, *e)
		}
	})
	for _, ledger := range j.Ledgers {
		for i := range ledger.Final.Outcomes.Events {
			e := &ledger.Final.Outcomes.Events[i]
			next("outcome", e.Pair, e.Index, true).outcome = e
		}
		for _, events := range [][]history.Event{ledger.Final.Verdicts.Events, ledger.Final.Sales.Events} {
			for i := range events {
				next("verdict", events[i].Pair, events[i].Index, true).verdict = &events[i]
			}
		}
	}
}

func (j *court) checkProofs() {
	rotations := map[string]int{}
	for _, p := range j.Proofs {
		j.Seen["proofs"]++
		c := j.keys[key{p.Service, p.Key}]
		if c == nil || c.outcome == nil {
			j.broken("proofs", "%s has a proof for %q, which has no outcome", p.Service, p.Key)
			continue
		}
		from, _ := history.Split(p.Service)
		j.Seen["rotations proven"] += max(0, p.Rotations-rotations[from])
		rotations[from] = max(rotations[from], p.Rotations)
		want := *c.outcome
		want.Place, want.Time = history.Place{}, 0
		if !p.Verified || p.Stated != want {
			j.broken("proofs", "the proof of %v states %+v and verifies: %t; the outcome is %+v", c, p.Stated,
				p.Verified, want)
		}
		if len(p.Forgeries) > 0 {
			j.broken("P4", "the proof of %v verifies with another %v", c, p.Forgeries)
		}
	}
	for _, p := range j.Probes {
		if j.Seen["probes"]++; p.Promise == "members" {
			j.Seen["probes of guests"]++
		} else if p.Promise == "listings" {
			j.Seen["excerpts of the past"]++
		}
		if p.Got != p.Want {
			j.broken(p.Promise, "%s: got %s, want %s", p.Name, p.Got, p.Want)
		}
	}
}

func rolledBack(c *call) bool {
	return c.outcome != nil && c.outcome.Verdict == ferryv1.Verdict_VERDICT_ROLLED_BACK
}
