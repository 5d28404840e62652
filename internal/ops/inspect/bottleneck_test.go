package inspect

import (
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestASlowLedgersWorkerIsNotSaidToBeDown(t *testing.T) {
	hub := &Ledger{Name: "hub"}
	hub.noteTroubles(probed{Down: Down{Name: "hub.node1"}, said: &ledgerv1.RoutesResponse{
		Troubles: []*ledgerv1.TroubleReport{{Kind: ledgerv1.Trouble_TROUBLE_SLOW_LINKS}},
	}})
	for ledger, want := range map[string]string{"hub": "slow links of hub.node1", "other": "start the worker"} {
		var v visit
		v.add(rolledBack(&Route{From: "a", To: ledger}, ledger+"/pay", Flow{Unvoted: leastUnvoted}))
		v.Findings = append(v.Findings, hub.Troubles...)
		if v.spareWorkers(); !strings.Contains(v.Findings[0].Next, want) {
			t.Errorf("at %s the advice is to %s", ledger, v.Findings[0].Next)
		}
	}
}

func TestARunningProcessIsNotSaidToBeDown(t *testing.T) {
	f := processDown(&Ledger{Name: "hub"}, Down{Name: "hub.node1", Runs: true})
	if f.Kind == ProcessDown || strings.Contains(f.Next, "start") {
		t.Errorf("%s: %s", f.Kind, f.Next)
	}
}
