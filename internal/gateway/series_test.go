package gateway_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestR7ASeriesIsKeptUnderTheOldestRules(t *testing.T) {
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
	if info, err := port.Info(n.Ctx, &ferryv1.InfoRequest{}); err != nil || !info.Series {
		t.Errorf("Info gives %v, %v", info, err)
	}
	const saved = ferryv1.Cause_CAUSE_UNSPECIFIED
	send("alone", "", "", saved)
	send("first", "", "mine", saved)
	send("second", "first", "mine", saved)
	send("third", "alone", "mine", ferryv1.Cause_CAUSE_OUT_OF_ORDER)
}
