package inspect

import (
	"fmt"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Deal is what one ledger has heard of a deal's legs.
type Deal struct {
	ID         string `json:"id"`
	Legs       []Leg  `json:"legs"`
	Committing bool   `json:"committing,omitempty"`
	InDoubt    bool   `json:"in_doubt,omitempty"`
}

// Leg is one ledger's part of a deal.
type Leg struct {
	Pair  Pair   `json:"pair"`
	Index uint64 `json:"index"`
	// State is "prepared", "committed" or "rolled back", once the leg has been heard from.
	State string `json:"state,omitempty"`
}

// DealOf returns nil for nil.
func DealOf(d *ferryv1.Deal) *Deal {
	if d == nil {
		return nil
	}
	deal := &Deal{ID: d.Id, Committing: d.Committing, InDoubt: d.InDoubt}
	for _, leg := range d.Legs {
		state := strings.TrimSuffix(strings.TrimPrefix(words(leg.State), "state "), "unspecified")
		deal.Legs = append(deal.Legs, Leg{pairOf(leg.Pair), leg.Index, state})
	}
	return deal
}

// explainDeal needs only the source's record, which has each leg's last word.
func (t *Trace) explainDeal() {
	call, source := &t.Call, t.Call.Pair.Source()
	// A deal that has its verdict hears no more, so what it lacks then stays unknown.
	unheard := Waiting
	if call.Verdict != "" {
		unheard = Unknown
	}
	var awaited []string
	step := func(name, ledger string, done bool, otherwise State) {
		if done {
			otherwise = Done
		} else if otherwise == Waiting && ledger != source {
			awaited = append(awaited, ledger)
		}
		t.Steps = append(t.Steps, Step{Name: name, Ledger: ledger, State: otherwise})
	}
	step("saved", source, true, Done)
	for _, leg := range call.Deal.Legs {
		name := "prepared"
		if leg.State == "rolled back" {
			name = "refused"
		}
		step(name, leg.Pair.Destination(), leg.State != "", unheard)
	}
	step("decided", source, call.Deal.Committing || call.Verdict != "", Waiting)
	for _, leg := range call.Deal.Legs {
		if call.Deal.Committing || call.Verdict == "executed" {
			step("committed", leg.Pair.Destination(), leg.State == "committed", unheard)
		}
	}
	step("settled", source, call.Stage == "settled", Waiting)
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
	}
}

func inDoubt(r *Route) Finding {
	return routeFinding(DealsInDoubt, r,
		fmt.Sprintf("legs between %s and %s whose deals are open past their deadlines: %d", r.From, r.To,
			r.Destination.InDoubt),
		"`ferry pending` and `ferry trace` name each deal's ledgers; they end once those can all reach each other")
}
