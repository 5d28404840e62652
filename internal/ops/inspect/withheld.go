package inspect

import (
	"context"
	"fmt"
)

// Waitlisted counts the calls that handlers have saved, and that are not yet in the route's window.
func (s *RouteSource) Waitlisted() uint64 { return s.Saved - min(s.Saved, s.Settled+s.Window.Calls) }

// withholds reports whether a source keeps one of its calls back (R6).
func (e *PairEnd) withholds(index uint64) bool { return index+e.Withheld > e.Outbound }

// withheld says why a route's source keeps calls back. It is false if that has no cause to.
func withheld(s *Snapshot, r *Route) (Finding, bool) {
	var cause, next string
	switch back := s.Route(r.To, r.From).Destination; {
	case r.Source == nil:
		return Finding{}, false
	case back != nil && back.Frozen == gone:
		cause, next = "has settled with", "the ledger rolls them back once all of the settlement is applied: "+
			fmt.Sprintf("`ferry admin settlement draft %s %s FILE` lists what is left", r.From, r.To)
	case back != nil && back.Frozen != "":
		cause, next = "has frozen", "they are sent once the frozen route is thawed"
	case r.Source.Suspended:
		cause, next = "has suspended", fmt.Sprintf("send them with `ferry admin peer resume %s %s`; "+
			"if %[2]s has left for good, settle with it, which rolls them back", r.From, r.To)
	default:
		return Finding{}, false
	}
	problem := fmt.Sprintf("%s %s %s, and calls that its handlers made wait unsent, even past their deadlines: %d",
		r.From, cause, r.To, r.Source.Waitlisted())
	return routeFinding(WithheldCalls, r, problem, next), true
}

// withheld finds such calls once they stand still, and names those of their pairs that have waited longest.
func (v *visit) withheld(r *Route) {
	f, found := withheld(v.snapshot, r)
	if !found || r.Source.Waitlisted() == 0 {
		return
	}
	if !v.watch(waitKey{WithheldCalls, r.String()}, r.Source.Saved-r.Source.Waitlisted(), v.leg(r.From)+slack).late {
		return
	}
	for _, open := range r.Recent().Unanswered {
		f.Problem += fmt.Sprintf("; %s has no receipt from index %d on", open.Pair, open.Index)
	}
	v.add(f)
}

// blameWithheld names what keeps a pair's withheld call back, unless that is over.
func (t *Trace) blameWithheld(s *Snapshot, pair Pair) {
	if f, found := withheld(s, new(s.Route(pair.Source(), pair.Destination()))); found {
		t.blame(f)
	}
}

// blameWithheldLeg looks for a leg that has not voted because it has not been sent.
func (in *Inspector) blameWithheldLeg(ctx context.Context, t *Trace) {
	if t.Call.Verdict != "" || t.Call.Deal.Committing {
		return
	}
	source := t.Call.Pair.Source()
	s := in.Snapshot(ctx, source)
	for _, leg := range t.Call.Deal.Legs {
		if end, _ := in.pairEnd(ctx, leg.Pair, s.Ledger(source)); end != nil && end.withholds(leg.Index) {
			t.blameWithheld(s, leg.Pair)
		}
	}
}
