package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// leastStreak rollbacks in a row are rare even for a service that refuses a third of its calls.
	leastStreak = 10
	// leastUnvoted calls in a row that wait for a worker in vain take fewer, since one at work answers every call.
	leastUnvoted = 3
	// A flow is slow if late calls have ended in so many sixths of the last minute, which one outage does not cause,
	// and were at least one in lateShare.
	leastLateSlots, lateShare = 3, 20
)

// rollbackAdvice has the next step for each reason. CALLEE is the service, and PEER the ledger that calls it.
var rollbackAdvice = map[string]string{
	"refused":         "read the text, which is the word of CALLEE itself, and ask whoever runs that",
	"not allowed":     "have its admin run `ferry admin caller add CALLEE PEER/SERVICE`, or resume the peer",
	"unknown service": "correct the name, or have its admin run `ferry admin service add`",
	"expired": "have whoever runs CALLEE see that it answers; or give the calls a longer timeout, and compare " +
		"the ledgers' clocks",
	"stalled": "have whoever runs CALLEE start its worker, or give its contract what it waits for",
	"failed":  "have whoever runs CALLEE correct its contract",
}

// documentAdvice takes its place for the broker's codes about attachments.
var documentAdvice = map[string]string{
	"no_attachments":  "send them without attachments, or have the contract of CALLEE set ReadsAttachments",
	"has_attachments": "have the worker of CALLEE run, and say that it reads attachments",
	"no_store":        "have whoever runs CALLEE start its gateways with --documents",
	"over_quota":      "have the admin of CALLEE erase some of PEER's documents, or run `ferry admin document-quota`",
	"document_erased": "upload the document again, since a member takes back none that it has erased",
}

func seconds(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(100 * time.Millisecond)
}

// outcomes finds the calls that end badly or late on routes that move. It comes last, since it leaves out whatever an
// earlier finding explains.
func (v *visit) outcomes() {
	explained, callees := map[[2]string]bool{}, map[[2]string]bool{}
	for _, f := range v.Findings {
		if f.Pair != (Pair{}) {
			callees[[2]string{f.From, f.Pair.To}] = true
		} else if f.To != "" && !f.hearsay && f.Kind != OverdueCalls && f.Kind != ExpiringRoot {
			explained[[2]string{f.From, f.To}], explained[[2]string{f.To, f.From}] = true, true
		}
	}
	// A slow service's pairs are not stalled until they have waited for longer than is usual there.
	usual := map[[2]string]int64{}
	for i := range v.snapshot.Routes {
		r := &v.snapshot.Routes[i]
		if explained[[2]string{r.From, r.To}] || v.Stopped[r.From] != "" || v.Stopped[r.To] != "" {
			continue
		}
		named := map[string]bool{}
		for _, flow := range r.bothEndsFlows() {
			callee := r.To + "/" + flow.Callee
			if flow.isFailing() && !callees[[2]string{r.From, callee}] && !named[callee] {
				named[callee] = true
				v.add(rolledBack(r, callee, flow))
			}
		}
		for _, flow := range r.Recent().Flows {
			callee := r.To + "/" + flow.Callee
			held := callees[[2]string{r.From, callee}]
			if !named[callee] && flow.isSlow() && (!held || 2*flow.Minute.RolledBack < flow.Minute.Calls) {
				v.add(slow(r, callee, flow))
				usual[[2]string{r.From, callee}] = 2 * flow.Minute.LongestMS
			}
		}
		if r.Destination == nil && r.Source != nil {
			v.unansweredPairs(r)
		}
	}
	v.Findings = slices.DeleteFunc(v.Findings, func(f Finding) bool {
		return f.waitedMS > 0 && f.waitedMS < usual[[2]string{f.From, f.Pair.To}]
	})
}

// Recent is what the source has counted if it was read, or else the destination.
func (r *Route) Recent() *Recent {
	if r.Source != nil && r.Source.Recent != nil {
		return r.Source.Recent
	}
	if r.Destination != nil && r.Destination.Recent != nil {
		return r.Destination.Recent
	}
	return new(Recent)
}

// bothEndsFlows begins with those that a worker has not voted on, which only the destination knows. Only the source
// knows a contract's text.
func (r *Route) bothEndsFlows() []Flow {
	var decided []Flow
	if r.Destination != nil && r.Destination.Recent != nil {
		decided = r.Destination.Recent.Flows
	}
	unvoted := slices.DeleteFunc(slices.Clone(decided), func(f Flow) bool { return f.Unvoted < leastUnvoted })
	return slices.Concat(unvoted, r.Recent().Flows, decided)
}

func (f *Flow) isFailing() bool { return f.Streak >= leastStreak || f.Unvoted >= leastUnvoted }

func (f *Flow) isSlow() bool {
	return f.lateSlots >= leastLateSlots && lateShare*f.Minute.Late >= f.Minute.Timed
}

func flowFinding(kind Kind, r *Route, callee, problem, next string) Finding {
	f := routeFinding(kind, r, problem, next)
	f.Subject = r.From + " -> " + callee
	return f
}

func workerFinding(kind Kind, r *Route, callee, problem, next string) Finding {
	f := flowFinding(kind, r, callee, problem, next)
	f.blamesWorker = true
	return f
}

func rolledBack(r *Route, callee string, flow Flow) Finding {
	const clears = "; this clears with the next call that executes, or after ten minutes with none"
	if flow.Unvoted >= leastUnvoted {
		return workerFinding(RolledBackCalls, r, callee,
			fmt.Sprintf("its last %d calls waited for a worker's vote until they were rolled back, the latest %v ago "+
				"as %s", flow.Unvoted, seconds(flow.AgoMS).Round(time.Second), flow.Reason),
			fmt.Sprintf("start the worker of %s, or read its log", callee)+clears)
	}
	problem := fmt.Sprintf("its last %d calls were all rolled back, the latest %v ago as %s", flow.Streak,
		seconds(flow.AgoMS).Round(time.Second), flow.Reason)
	if len(flow.Text) > 0 {
		problem += ": " + quote(string(flow.Text))
	}
	advice := rollbackAdvice[flow.Reason]
	if flow.Reason != "refused" {
		advice = cmp.Or(documentAdvice[string(flow.Text)], advice)
	}
	next := fill(advice, "CALLEE", callee, "PEER", r.From)
	return flowFinding(RolledBackCalls, r, callee, problem, next+clears)
}

// slow names the step that takes the time, as far as the ends that were read can tell.
func slow(r *Route, callee string, flow Flow) Finding {
	m, target := flow.Minute, seconds(r.Recent().TargetMS)
	problem := fmt.Sprintf("%d of %d calls in the last minute took over %v, and the slowest %v", m.Late, m.Timed,
		target, seconds(m.LongestMS))
	if at := r.Destination; at != nil && at.Recent != nil {
		if i := slices.IndexFunc(at.Recent.Flows, func(f Flow) bool { return f.Callee == flow.Callee }); i >= 0 {
			if wait := at.Recent.Flows[i].Minute; m.DelayedBy(&wait) {
				return workerFinding(SlowWorker, r, callee,
					fmt.Sprintf("%s; they waited up to %v for its worker's verdict", problem, seconds(wait.LongestMS)),
					fmt.Sprintf("find out what the worker of %s waits for, or run more copies of it", callee))
			}
		}
	}
	next := "see whether the ledgers' blocks are late or full, and whether a relay carries the route well"
	if m.Split != nil {
		problem += fmt.Sprintf("; on average %v passed until %s decided, and %v after that", seconds(m.Split.ThereMS),
			r.To, seconds(m.Split.BackMS))
	}
	if m.Split != nil && r.Destination == nil && m.Split.ThereMS > 3*m.Split.BackMS {
		next = fmt.Sprintf("the way back is quick, so %s is likely to have a slow worker or a backlog: ask the admin "+
			"of %s to run `ferry doctor`", callee, r.To)
	}
	return flowFinding(SlowCalls, r, callee, problem, next)
}

// unansweredPairs finds what is stalled at another member's ledger while the route's other calls go on.
func (v *visit) unansweredPairs(r *Route) {
	stuck := slices.DeleteFunc(slices.Clone(r.Recent().Unanswered), func(open Unanswered) bool {
		return v.mayBeDraining(r, open)
	})
	// The route's own finding has its time first.
	if w := v.waiting[waitKey{UnansweredRoute, r.String()}]; w != nil && w.since.Equal(v.first) {
		return
	}
	for _, call := range r.Source.PastDeadline {
		if waited := seconds(call.WaitedMS); waited >= v.roundTrip(r) {
			v.add(Finding{
				Kind: UnansweredPair, Subject: call.Pair.String(), From: r.From, To: r.To, Pair: call.Pair,
				Problem: fmt.Sprintf("index %d is still pending %v after its deadline", call.Index, waited),
				Next: fmt.Sprintf("the Abandon handler of %s is likely to fail, or its ledger's clock to be behind: "+
					"ask the admin of %s to run `ferry doctor`", call.Pair.To, r.To),
			})
		}
	}
	for _, open := range stuck {
		isCallee := func(f Flow) bool { return r.To+"/"+f.Callee == open.Pair.To }
		if waited := seconds(open.WaitedMS); waited >= v.patience(r, isCallee) {
			v.add(Finding{
				Kind: UnansweredPair, Subject: open.Pair.String(), From: r.From, To: r.To, Pair: open.Pair,
				waitedMS: open.WaitedMS,
				Problem: fmt.Sprintf("index %d has had no receipt for %v; waiting behind it: %d", open.Index, waited,
					open.Calls-1),
				Next: fmt.Sprintf("%s is likely to have a worker that is slow or down, or to be not ready: "+
					"ask the admin of %s to run `ferry status %s`", open.Pair.To, r.To, open.Pair.arguments()),
			})
		}
	}
}
