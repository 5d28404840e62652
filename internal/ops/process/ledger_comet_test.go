package process

import (
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestANewcomersRecordLeavesAFoundersPhaseAsItWas(t *testing.T) {
	generate := func(names ...string) *netfile.Network {
		plan := netfile.Plan{Name: "harbour"}
		for _, name := range names {
			l := netfile.Ledger{Name: name, Engine: comet.Name}
			plan.Ledgers = append(plan.Ledgers, netfile.LedgerPlan{Ledger: l})
		}
		network, err := netfile.Generate(netfile.In(t.TempDir()), plan)
		if err != nil {
			t.Fatal(err)
		}
		return network
	}
	founded := generate("bank", "port")
	joined := founded.With(generate("agent").Part("agent").Describe("agent"))
	if joined.Ledger("agent") == nil {
		t.Fatal("the record added no ledger")
	}
	for place, name := range []string{"bank", "port"} {
		l := joined.Ledger(name)
		if phase, want := phaseOf(joined, l), comet.Phase(place, l.Interval()); phase != want {
			t.Errorf("%s cuts at %v, want %v", name, phase, want)
		}
	}
}
