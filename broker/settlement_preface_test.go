package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// A closed route would tell a leg whose deal is in the next part that the gone ledger had refused it.
func TestR29APrefaceLeavesTheRoutesOpenForTheNextPart(t *testing.T) {
	for _, rules := range []uint32{registry.MendedRules - 1, registry.MendedRules} {
		f := newFixtureUnder(t, brokertest.Terms(), rules)
		f.suspendPeer(f.a, "b")
		part := registry.Settlement{Peer: "b", Committed: make([]registry.Key, registry.MostCommitted)}
		f.admin(f.a, signedFor(f.a, part))
		f.equal(f.a.View().Gone("b"), rules < registry.MendedRules)
		part.Committed = part.Committed[1:]
		f.admin(f.a, signedFor(f.a, part))
		f.equal(f.a.View().Gone("b"), true)
	}
}
