package admin

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestARefundOfWhatWasExecutedStandsOnlyIfTheLedgerTookItForALeg(t *testing.T) {
	refund := &registry.Agreed{Reason: contract.Cancelled}
	deal := &ferryv1.Deal{Legs: []*ferryv1.LegStatus{
		{Pair: &ferryv1.Pair{To: "mint/gate"}},
		{Pair: &ferryv1.Pair{To: "port/gate"}, State: ferryv1.LegState_LEG_STATE_COMMITTED},
	}}
	executed := func(deal *ferryv1.Deal, agreed bool) *ferryv1.CallStatus {
		return &ferryv1.CallStatus{
			Stage: ferryv1.Stage_STAGE_SETTLED, Verdict: ferryv1.Verdict_VERDICT_EXECUTED, Deal: deal, Agreed: agreed,
		}
	}
	open := &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_SAVED, Deal: deal}
	for name, c := range map[string]struct {
		earlier *registry.Agreed
		status  *ferryv1.CallStatus
		stands  bool
	}{
		"a call that was passed over before": {refund, executed(nil, false), false},
		"a deal that was passed over before": {refund, executed(deal, false), false},
		"an added leg of a settled deal":     {nil, executed(deal, true), false},
		"an added leg of an open deal":       {nil, open, false},
		"a deal that its other legs ended":   {refund, executed(deal, true), true},
		"a deal that waits for those":        {refund, open, true},
	} {
		call := endedCall{SettledCall{To: "gate", Outcome: outcomeRolledBack}, "port", c.earlier}
		if err := call.compare(c.status); (err == nil) != c.stands {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnOpenLegKeepsTheOutcomeThatAnEarlierSettlementGaveIt(t *testing.T) {
	s := openCalls(1)
	made := []registry.Agreed{{From: "a", To: "b", First: 1, Count: 1, Reason: contract.Executed}}
	for outcome, stands := range map[string]bool{"executed": true, outcomeRolledBack: false} {
		s.Calls[0].Outcome = outcome
		if err := s.checkOpen(made, openCalls(1)); (err == nil) != stands || s.checkOpen(nil, openCalls(1)) != nil {
			t.Errorf("%s: %v", outcome, err)
		}
	}
}
