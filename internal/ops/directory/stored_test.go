package directory_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/ports"
)

func TestANodeLearnsOfANewSiblingFromNodesThatLackAQuorum(t *testing.T) {
	t.Parallel()
	layout, recordKey := netfile.In(t.TempDir()), identity.NewKey()
	network, err := netfile.Generate(layout, netfile.Plan{
		Name: "test", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	network.Members = []netfile.Member{{Name: "port", Key: identity.Public(recordKey)}}
	siblings := counted{halted: true}
	siblings.standIn(t, network.Ledger("port").Nodes)
	part := network.Part("port")
	part.Ledgers[0].Nodes = append(part.Ledgers[0].Nodes[:3:3], netfile.Node{
		Name: "port.node4", Address: ports.Reserve(t), ConsensusAddress: ports.Reserve(t),
		Key: identity.Public(identity.NewKey()),
	})
	record := part.Describe("port")
	record.Number = 1
	record.Sign(recordKey)
	siblings.record.Store(record)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	directory.Follow(ctx, directory.Config{
		File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File),
		Name: "port.node0", Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
		Changed: func(later *netfile.Network) { network = later; cancel() },
	})
	if network.Ledger("port").Node("port.node4") == nil {
		t.Error("it has not heard of the new node")
	}
}
