package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// A closed route would tell a leg whose deal is in the next part that the gone ledger had refused it.
func TestR29APrefaceLeavesTheRoutesOpenForTheNextPart(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.suspendPeer(f.a, "b")
	part := registry.Settlement{Peer: "b", Committed: make([]registry.Key, registry.MostCommitted)}
	f.admin(f.a, signedFor(f.a, part))
	f.equal(f.a.View().Gone("b"), false)
	part.Committed = part.Committed[1:]
	f.admin(f.a, signedFor(f.a, part))
	f.equal(f.a.View().Gone("b"), true)
}
