package process

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func generateComets(t *testing.T, names ...string) *netfile.Network {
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

func TestANewcomersRecordLeavesAFoundersPhaseAsItWas(t *testing.T) {
	founded := generateComets(t, "bank", "port")
	joined := founded.With(generateComets(t, "agent").Part("agent").Describe("agent"))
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

func TestAFetchedFileLeavesAFoundersPhaseAsItWas(t *testing.T) {
	fetched := generateComets(t, "port")
	want := phaseOf(fetched, fetched.Ledger("port"))
	// A fetch adds each member at the edition that its record names.
	part, err := netfile.PartOf(generateComets(t, "agent").Part("agent").Describe("agent"))
	if err == nil {
		err = fetched.Add(part, part.Ledgers[0].Joined)
	}
	if err != nil {
		t.Fatal(err)
	}
	if phase := phaseOf(fetched, fetched.Ledger("port")); phase != want {
		err = fmt.Errorf("port cuts at %v, want %v", phase, want)
	}
	openbug.Shows(t, "A node with a fetched file can cut blocks at another moment than its siblings", err)
}
