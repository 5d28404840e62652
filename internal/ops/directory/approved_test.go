package directory

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestAnApprovedRecordIsHeldOnlyOnceTheFileNoLongerStandsForIt(t *testing.T) {
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout, netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "port"}}, {Ledger: netfile.Ledger{Name: "bank"}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range network.Ledgers {
		network.Members = append(network.Members, netfile.Member{Name: l.Name, Key: identity.Public(identity.NewKey())})
	}
	f := newFollower(Config{File: layout.File, Network: network, Changed: func(*netfile.Network) {}})
	if f.approve(network.Records()...); len(f.approved) > 0 || len(f.beyondApproved().GetHeld()) != 2 {
		t.Fatalf("it holds %d records, and names %d to its ledger", len(f.approved), len(f.approvedIDs))
	}

	edited := *network
	edited.Members = network.Members[:1]
	if err := edited.Write(layout.File); err != nil {
		t.Fatal(err)
	}
	if err := f.reload(1); err != nil {
		t.Fatal(err)
	}
	if got := f.current.Record("bank"); len(f.approved) != 1 || got == nil || got.ID() != network.Record("bank").ID() {
		t.Errorf("once the file lacks a member, it holds %d records, and has %v for that one", len(f.approved), got)
	}
}
