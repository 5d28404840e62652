package judge

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// checkEnds holds each call to one outcome that both ledgers share and that the call gave cause for.
func (j *court) checkEnds() {
	for pair, calls := range j.pairs {
		to, service := history.Split(pair.To)
		// A call was decided no later than the next one whose time is known.
		var latest int64
		if blocks := j.Ledgers[to].Final.Outcomes.Blocks; len(blocks) > 0 {
			latest = blocks[len(blocks)-1].Time
		}
		for _, c := range slices.Backward(calls) {
			if _, at, known := c.decided(); known {
				latest = at
			}
			if c.outcome == nil {
				j.broken("P3", "%v has no outcome", c)
				continue
			}
			j.checkSource(c)
			j.checkDestination(c, service)
			j.checkReason(c, service, latest)
		}
	}
}

func (j *court) checkSource(c *call) {
	o, e, order := c.outcome, c.released, c.locked.Order
	if o.Key != c.locked.Key || o.SavedHeight != c.locked.Height {
		j.broken("P1", "%v was saved at %d under %q, and its outcome is %+v", c, c.locked.Height, c.locked.Key, *o)
	}
	if o.Waived {
		j.Seen["waivers"]++
		if e != nil || !slices.Contains(j.Waivers, history.Waiver{Pair: o.Pair, Index: o.Index}) {
			j.broken("R6", "%v is waived, though no admin asked or its handler ran", c)
		}
		return
	}
	if e == nil {
		j.broken("R6", "%v has an outcome, and its handler never succeeded", c)
		return
	}
	if (e.Step == escrow.Paid) != o.Executed() || ferryv1.Reason(e.Reason) != o.Reason || e.Result != o.Result ||
		e.Height != o.Height || e.Time != o.Time || e.Key != o.Key || e.Order != order {
		j.broken("P3", "the outcome of %v is %+v, and its handler saw %+v", c, *o, *e)
	}
}

func (j *court) checkDestination(c *call, service string) {
	o, e, v := c.outcome, c.executed, c.verdict
	switch {
	case o.Executed() != (o.Reason == ferryv1.Reason_REASON_UNSPECIFIED) || !o.Executed() && !rolledBack(c):
		j.broken("P3", "%v ended as %+v", c, o.End)
	case slices.Contains(history.Workers, service):
		if v == nil || v.End != o.End {
			j.broken("P3", "the source says %+v of %v, and the worker heard %+v", o.End, c, v)
		} else if v.Executed() && v.Sum != c.locked.Sum {
			j.broken("P4", "the worker got another payload for %v", c)
		}
	case o.Executed() != (e != nil):
		j.broken("P3", "the source says %+v of %v, and the destination's book has %+v", o.End, c, e)
	case e != nil && (e.Sum != c.locked.Sum || o.Result != e.Sum ||
		j.byClock(e.Pair.To, e.Height, e.Deadline) != j.deadline(c)):
		j.broken("P4", "%v changed on its way: sent %+v, executed %+v, result %q", c, *c.locked, *e, o.Result)
	}
}

// checkReason follows the table of R3. The call was decided at the destination's time latest or before.
func (j *court) checkReason(c *call, service string, latest int64) {
	act, reason := c.locked.Order.Act, c.outcome.Reason
	worker, open := slices.Contains(history.Workers, service), service != history.Vault && service != history.Missing
	late := latest > j.deadline(c).least
	if height, _, timed := c.decided(); timed {
		var surely bool
		if surely, late = j.overdue(c, height, latest); surely && reason != ferryv1.Reason_REASON_EXPIRED {
			j.broken("R3", "%v was decided at %d, past its deadline %d, as %v", c, latest, c.locked.Deadline, reason)
		}
	}
	promise, justified := "R3", false
	switch reason {
	case ferryv1.Reason_REASON_UNSPECIFIED:
		justified = open && act != escrow.Refuse && act != escrow.Stuck &&
			(worker || act != escrow.Panic && act != escrow.Oversize)
	case ferryv1.Reason_REASON_EXPIRED:
		promise, justified = "R4", late
	case ferryv1.Reason_REASON_CANCELLED:
		promise, justified = "R4", j.asked(key{c.locked.Pair.From, c.locked.Key}, history.Cancel)
	case ferryv1.Reason_REASON_UNKNOWN_SERVICE:
		justified = service == history.Missing
	case ferryv1.Reason_REASON_NOT_ALLOWED:
		justified = service == history.Vault
	case ferryv1.Reason_REASON_REFUSED:
		justified = open && (act == escrow.Refuse || act == escrow.Take)
	case ferryv1.Reason_REASON_FAILED:
		justified = open && !worker && (act == escrow.Panic || act == escrow.Oversize)
	case ferryv1.Reason_REASON_STALLED:
		// A forwarding call is not ready while the window back to its caller is full.
		promise, justified = "R5", open &&
			(worker || act == escrow.Stuck || act == escrow.Slow || act == escrow.Forward)
	}
	if !justified {
		j.broken(promise, "%v gave no cause to end as %+v", c, c.outcome.End)
	}
	if c.outcome.Executed() {
		j.Seen["executed"]++
	} else {
		j.Seen[reason.String()]++
	}
}

// checkAccounts derives each service's money from the outcomes alone.
func (j *court) checkAccounts() {
	want := map[string]*escrow.Account{}
	account := func(service string) *escrow.Account {
		if want[service] == nil {
			want[service] = &escrow.Account{}
		}
		return want[service]
	}
	for pair, calls := range j.pairs {
		from, to := account(pair.From), account(pair.To)
		for _, c := range calls {
			amount := c.locked.Order.Amount
			from.Calls++
			switch {
			case c.outcome == nil || c.outcome.Waived:
				from.Locked += amount
			case c.outcome.Executed():
				from.Paid += amount
			default:
				from.Refunded += amount
			}
			if c.outcome != nil && c.outcome.Executed() {
				to.Received += amount
			}
		}
	}
	for name, ledger := range j.Ledgers {
		for service, book := range ledger.Final.Books {
			expected := account(name + "/" + service)
			if expected.Entries = uint64(len(book.Entries)); book.Account != *expected {
				j.broken("R2", "the account of %s/%s is %+v, and its outcomes give %+v", name, service,
					book.Account, *expected)
			}
		}
	}
}

// checkViews holds what was read during the faults to what is read after them.
func (j *court) checkViews() {
	for name, ledger := range j.Ledgers {
		for service, live := range ledger.Live.Books {
			final := ledger.Final.Books[service].Entries
			for i, entry := range live.Entries {
				if i >= len(final) || final[i] != entry {
					j.broken("R11", "entry %d of %s/%s was read from a finalized block and is gone: %+v", i, name,
						service, entry)
					break
				}
			}
		}
		j.checkStream(name+"'s outcomes", ledger.Live.Outcomes, ledger.Final.Outcomes)
		j.checkStream(name+"'s verdicts", ledger.Live.Verdicts, ledger.Final.Verdicts)
		j.checkStream(name+"'s sales", ledger.Live.Sales, ledger.Final.Sales)
	}
}

func (j *court) checkStream(name string, live, final history.Stream) {
	j.Seen["stream resumptions"] += live.Resumes
	due := 0
	for i, e := range final.Events {
		if i > 0 && !final.Events[i-1].Before(e.Place) {
			j.broken("streams", "%s go from %+v to %+v", name, final.Events[i-1].Place, e.Place)
		}
		if e.Before(live.Next) {
			due++
		}
	}
	for i := range min(due, len(live.Events)) {
		if live.Events[i] != final.Events[i] {
			j.broken("streams", "event %d of %s was %+v, and is now %+v", i, name, live.Events[i], final.Events[i])
			break
		}
	}
	if len(live.Events) != due {
		j.broken("streams", "%s had %d events before %+v, and now have %d", name, len(live.Events), live.Next, due)
	}

	times := map[uint64]int64{}
	for i, b := range final.Blocks {
		if times[b.Height] = b.Time; i > 0 && b.Time < final.Blocks[i-1].Time {
			j.broken("block time", "in %s, time falls from %+v to %+v", name, final.Blocks[i-1], b)
		}
	}
	for _, b := range live.Blocks {
		if now, ok := times[b.Height]; ok && now != b.Time {
			j.broken("R11", "in %s, block %d had time %d and now has %d", name, b.Height, b.Time, now)
		}
	}
}
