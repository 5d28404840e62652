package relay

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestOnlyForecastsThatCouldDecideABlockArePassedOn(t *testing.T) {
	plan := []int64{1_000_000, 2_000_000}
	for _, c := range []struct {
		name    string
		cuts    []int64
		finalIn time.Duration
		want    bool
	}{
		{"well before a cut", plan, 900 * time.Millisecond, false},
		{"just before", plan, 999 * time.Millisecond, true},
		{"just after", plan, 2002 * time.Millisecond, true},
		{"well after", plan, 1100 * time.Millisecond, false},
		{"beyond the plan", plan, 2500 * time.Millisecond, true},
		{"a ledger with no plan", nil, 999 * time.Millisecond, false},
	} {
		s := idleStream(t)
		s.heard(s.now(), c.cuts)
		s.forecast("port", &ledgerv1.Forecast{Peer: "bank", Segment: 7, FinalInUs: c.finalIn.Microseconds()})
		sent := s.take().GetForecasts()
		if (len(sent) == 1) != c.want {
			t.Errorf("%s: sent %v", c.name, sent)
		} else if c.want && (sent[0].GetPeer() != "port" || sent[0].GetSegment() != 7 ||
			sent[0].GetFinalInUs() != c.finalIn.Microseconds()) {
			t.Errorf("%s: the forecast became %v", c.name, sent[0])
		}
	}
}

func TestAPlanThatCameSlowlyHidesNoCut(t *testing.T) {
	var c cuts
	c.learn(0, 50*time.Millisecond, []int64{1_000_000, 2_000_000})
	if !c.mayBeClose(1050 * time.Millisecond) {
		t.Error("the cut may be as late as the answer was")
	}
}
