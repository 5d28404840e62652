package report

import (
	"testing"

	"tidewater.example/ferry/contract"
)

func TestEachFlowAndHotPairHasItsShareHeardInTime(t *testing.T) {
	slow, excused := onTime(lane, 3), onTime(lane, 21)
	slow.settled += 3
	excused.reason, excused.timeoutS = contract.Expired, 5
	h := newHistory(t)
	h.add(onTime(gate, 1), call{pair: gate, at: 1.5}, slow, excused, onTime(other, 22))
	r := h.report()
	if got := r.HeardWithinMS; got[2000] != 0 || got[5000] != 0.4 || got[10000] != 0.6 {
		t.Errorf("the run's shares are %v", got)
	}
	gates, others := r.Traffic[0], r.Traffic[1]
	if gates.Name != "gate" || gates.Offered != 4 || gates.Refused != 1 || gates.HeardWithinMS[5000] != 0.25 {
		t.Errorf("the first flow has %+v", gates)
	}
	if a, b := gates.Pairs[0].HeardWithinMS, gates.Pairs[1].HeardWithinMS; a[5000] != 0.5 || b[5000] != 0 {
		t.Errorf("its pairs have %v and %v", a, b)
	}
	if others.Offered != 1 || others.LatencyMS.Max != 3002 || others.HeardExcessMS.Max != 2 {
		t.Errorf("the second flow has %+v", others)
	}
	if late := r.Windows[0]; late.HeardWithinMS[5000] != 0.5 || late.Traffic[0].Expired != 1 {
		t.Errorf("the window has %+v", late.Traffic)
	}
}
