package inspect

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func TestDoctorCountsWhatIsStuckFromALedgerThatHasLeft(t *testing.T) {
	network := &netfile.Network{Ledgers: []netfile.Ledger{{Name: "bank", Engine: "sim"}, {Name: "port", Engine: "sim"}}}
	for unreachable, shut := range map[string]string{"connection refused": gone, retired: ""} {
		s := &Snapshot{
			Ledgers: []Ledger{{Name: "bank", Own: true}, {Name: "port", Unreachable: unreachable}},
			Routes: []Route{
				{From: "port", To: "bank", Destination: &RouteDestination{Frozen: shut, Overdue: 1, InDoubt: 1}},
			},
		}
		s.dropRetired()
		var kinds []Kind
		for _, finding := range new(Doctor).Observe(network, s).Findings {
			kinds = append(kinds, finding.Kind)
		}
		if !slices.Equal(kinds, []Kind{OverdueCalls, DealsInDoubt}) {
			t.Errorf("%s: it finds %q", unreachable, kinds)
		}
	}
}
