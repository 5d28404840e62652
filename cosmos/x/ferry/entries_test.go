package ferry_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// R17: the upgrade moves the registry's lists to keys of their own, from which a restarted node reads them.
func TestTheRegistryOutlivesTheUpgradeFromRules4(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	world.Genesis.Versions.Rules = 4
	f := fixtureOf(t, world)
	hasFirstPeer := func() bool {
		var response modulev1.ValueResponse
		f.ask("Value", &modulev1.ValueRequest{Key: []byte("Mp\x00\x00\x00\x00")}, &response)
		return len(response.Value) > 0
	}
	f.want(f.block(f.change(registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: 5}}})), nil)
	before := hasFirstPeer()
	if f.block(); before || !hasFirstPeer() {
		t.Fatal("the peer did not get its key in the first block under rules 5")
	}
	f.restart(world.Contracts, f.execute)
	f.want(f.block(f.submit(f.peer.Call("echo", "tea"))), nil)
	if got := f.results(1); !slices.Equal(got, []string{"executed: tea"}) {
		t.Errorf("the results are %q", got)
	}
}
