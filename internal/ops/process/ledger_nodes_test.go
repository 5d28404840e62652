package process

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

func TestANodeGoesByTheLaterOfItsStatesRecordAndItsMachines(t *testing.T) {
	network, err := netfile.Generate(netfile.In(t.TempDir()), netfile.Plan{
		Name: "test", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: "comet"}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	key := identity.NewKey()
	recordOf := func(number uint64, spares ...netfile.Node) *member.Record {
		part := network.Part("port")
		part.Ledgers[0].Nodes = append(part.Ledgers[0].Nodes, spares...)
		record := part.Describe("port")
		record.Number = number
		record.Sign(key)
		return record
	}
	spare := netfile.Node{
		Name: "port.node4", Address: "spare.example:1", ConsensusAddress: "spare.example:2",
		Key: identity.Public(identity.NewKey()),
	}
	before, with, after := recordOf(1), recordOf(2, spare), recordOf(3)
	p := &process{Latest: new(latest)}
	p.Latest.set(network.With(with))
	for stored, stays := range map[*member.Record]bool{before: true, with: true, after: false} {
		if listed := p.listedIn(stored); len(listed) < 4 || slices.Contains(listed, spare.Key) != stays {
			t.Errorf("with record %d in its state it lists %v", stored.Number, listed)
		}
	}
}
