package inspect

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"tidewater.example/ferry/contract"
)

// readLegs asks each leg's ledger that can be read. The source hears no more once the deal has its verdict.
func (in *Inspector) readLegs(ctx context.Context, call *Call) []farCall {
	legs := make([]farCall, len(call.Deal.Legs))
	var reading sync.WaitGroup
	for i, leg := range call.Deal.Legs {
		reading.Go(func() {
			if legs[i] = in.farStageOf(ctx, leg.Pair, leg.Index); legs[i].stage == farEnded {
				ctx, cancel := context.WithTimeout(ctx, ReadTimeout/2)
				defer cancel()
				in.findVerdicts(ctx, &legs[i], leg.Pair, leg.Index, call.Saved, call.Settled)
			}
		})
	}
	reading.Wait()
	return legs
}

// explainDeal has each leg's steps from its own ledger, or else from the last word that the source had of it.
func (t *Trace) explainDeal(far []farCall) {
	call, source := &t.Call, t.Call.Pair.Source()
	own := func(name string, done bool) Step {
		if done {
			return Step{Name: name, Ledger: source, State: Done}
		}
		return Step{Name: name, Ledger: source, State: Waiting}
	}
	var ends []Step
	var awaited []string
	t.Steps = []Step{own("saved", true)}
	for i, leg := range call.Deal.Legs {
		vote := far[i].vote(call, i)
		if vote.Name == "prepared" && (call.Deal.Committing || call.Verdict != "") {
			ends = append(ends, far[i].ending(call, leg))
		}
		if vote.State == Unknown {
			vote.Name = "vote"
		}
		t.Steps = append(t.Steps, vote)
		if leg.State == "" || call.Deal.Committing && leg.State != "committed" {
			awaited = append(awaited, leg.Pair.Destination())
		}
	}
	t.Steps = append(t.Steps, own("decided", call.Deal.Committing || call.Verdict != ""))
	t.Steps = append(append(t.Steps, ends...), own("settled", call.Stage == "settled"))
	switch ledgers := strings.Join(awaited, ", "); {
	case call.Stage == "settled":
	case call.Verdict != "":
		t.WaitsFor, t.Next = "its handler", "if it does not move, run `ferry doctor`"
	case call.Deal.InDoubt:
		t.WaitsFor = fmt.Sprintf("word from %s, and is in doubt: every leg has prepared, so none may give up", ledgers)
		t.Next = "run `ferry doctor`, and bring back whichever of the deal's ledgers is out of reach"
	case call.Deal.Committing:
		t.WaitsFor = fmt.Sprintf("word that %s committed, which needs every leg's ledger to hear the others", ledgers)
		t.Next = "if it does not move, run `ferry doctor`"
	default:
		t.WaitsFor = "the vote of " + ledgers
		t.Next = "wait for that or the deal's deadline, or ask for a rollback with `ferry cancel`"
		for _, leg := range far {
			if leg.end != nil && leg.end.Hold == HoldDocument {
				t.waitOnPair(leg.end, "")
			}
		}
	}
}

// unheard is the state of a step of which the source has had no word.
func unheard(call *Call) State {
	if call.Verdict != "" {
		return Unknown
	}
	return Waiting
}

// vote is the step in which a leg prepares, or else is rolled back for the reason that names the step.
func (far *farCall) vote(call *Call, position int) Step {
	leg, last := call.Deal.Legs[position], far.last
	step := Step{Name: "prepared", Ledger: leg.Pair.Destination(), State: Done}
	calledOff := last != nil && (last.reason == contract.Cancelled || last.wasPending && last.reason == contract.Failed)
	listed := DealOf(far.listed.GetDeal())
	switch {
	case last != nil && last.reason != contract.Executed && !calledOff:
		step.Name, step.Time = last.reason.String(), last.time
	case leg.State == "rolled back" && !calledOff:
		step.Name = cmp.Or(call.Reason, leg.State)
	case leg.State == "prepared", leg.State == "committed":
	case last != nil && last.reason != contract.Cancelled:
	case listed != nil && position < len(listed.Legs) && listed.Legs[position].State == "prepared":
	default:
		step.State = unheard(call)
	}
	return step
}

// ending is the step in which a leg that has not refused commits or aborts.
func (far *farCall) ending(call *Call, leg Leg) Step {
	executed, state, at := call.Verdict != "rolled back", unheard(call), time.Time{}
	switch {
	case far.last != nil:
		executed, state, at = far.last.reason == contract.Executed, Done, far.last.time
	case leg.State == "committed", far.stage == farEnded && call.Verdict != "":
		state = Done
	case far.stage == farUndecided, far.stage == farPending:
		state = Waiting
	}
	if executed {
		return Step{"committed", leg.Pair.Destination(), state, at}
	}
	return Step{"aborted", leg.Pair.Destination(), state, at}
}
