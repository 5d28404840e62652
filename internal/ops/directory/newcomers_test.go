package directory_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
)

func TestNoLiarInventsOrHidesANewcomer(t *testing.T) {
	whole, err := netfile.Generate(netfile.In(t.TempDir()),
		netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "customs"}}}})
	if err != nil {
		t.Fatal(err)
	}
	key := identity.NewKey()
	// The record's site stands for the addresses in it.
	record := func(site string, number uint64, signed bool) [][]byte {
		part := whole.Part("customs")
		part.Ledgers[0].Site = site
		r := part.Describe("customs")
		r.Key, r.Number = identity.Public(key), number
		if signed {
			r.Sign(key)
		}
		return [][]byte{r.Encode()}
	}
	bank := &netfile.Ledger{Name: "bank", Nodes: []netfile.Node{{Name: "b0"}, {Name: "b1"}, {Name: "b2"}, {Name: "b3"}}}
	liar := &netfile.Ledger{Name: "liar", Nodes: []netfile.Node{{Name: "l0"}}}
	var newcomers directory.Newcomers
	for _, step := range []struct {
		what         string
		peer         *netfile.Ledger
		node         string
		shown        [][]byte
		absent, want string
	}{
		{"one node of four", bank, "b0", record("first", 0, false), "", "[]"},
		{"the same again", bank, "b0", record("first", 0, false), "", "[]"},
		{"a second node", bank, "b1", record("first", 0, false), "", "[first]"},
		{"a forged later record", liar, "l0", record("forged", 1, false), "", "[first]"},
		{"another first record", liar, "l0", record("made-up", 0, false), "", "[first made-up]"},
		{"once its bearer is named", liar, "l0", nil, "liar", "[first]"},
		{"a true later record", liar, "l0", record("moved", 1, true), "", "[moved]"},
		{"a forged one from a relay", nil, "", record("forged", 2, false), "", "[moved]"},
		{"a true one from a relay", nil, "", record("again", 2, true), "liar", "[again]"},
	} {
		if step.peer == nil {
			newcomers.Hear(step.shown)
		} else if err := newcomers.Take(new(netfile.Network), step.peer, step.node, step.shown); err != nil {
			t.Fatal(err)
		}
		var sites []string
		for _, found := range newcomers.List(func(peer string) bool { return peer == step.absent }) {
			sites = append(sites, found.Ledger.Site)
		}
		slices.Sort(sites)
		if fmt.Sprint(sites) != step.want {
			t.Errorf("%s: got %v, want %s", step.what, sites, step.want)
		}
	}
}
