package gateway_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestR7ASeriesIsRefusedUntilTheRulesKeepIt(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.Rules = broker.OldestRules })
	send := func(key, after, series string, want ferryv1.Cause) {
		t.Helper()
		res, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{
			{From: "port/echo", To: "bank/echo", Key: key, After: after, Series: series},
		}})
		if n.Must(err); res.Answers[0].GetFailure().GetCause() != want {
			t.Errorf("call %s gives %v, want %v", key, res.Answers[0], want)
		}
	}
	takesSeries := func(want bool) {
		t.Helper()
		if info, err := port.Info(n.Ctx, &ferryv1.InfoRequest{}); err != nil || info.Series != want {
			t.Errorf("Info gives %v, %v", info, err)
		}
	}
	const saved = ferryv1.Cause_CAUSE_UNSPECIFIED
	takesSeries(false)
	send("first", "", "mine", ferryv1.Cause_CAUSE_INVALID)
	send("alone", "", "", saved)

	n.Admin("port", registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: broker.NewestRules}}})
	send("later", "", "", saved)
	takesSeries(true)
	send("first", "", "mine", saved)
	send("second", "first", "mine", saved)
	send("third", "alone", "mine", ferryv1.Cause_CAUSE_OUT_OF_ORDER)
}
