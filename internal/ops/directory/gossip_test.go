package directory_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
)

// The relay's file has no record keys, and the nodes that it gives the port are gone. The new ones prove no seat here.
func TestR20ARelayAsksTheNodesOfAFirstRecordToProveTheirSeats(t *testing.T) {
	t.Parallel()
	layout, recordKey := netfile.In(t.TempDir()), identity.NewKey()
	network, err := netfile.Generate(layout, netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}}, {Ledger: netfile.Ledger{Name: "bank"}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	var gone, peer, successors counted
	gone.standIn(t, network.Ledger("port").Nodes)
	peer.standIn(t, network.Ledger("bank").Nodes)
	network.Members = []netfile.Member{{Name: "port", Key: identity.Public(recordKey)}}
	later := network.Part("port")
	later.Ledgers[0].Nodes = slices.Clone(later.Ledgers[0].Nodes)
	successors.standIn(t, later.Ledgers[0].Nodes)
	record := later.Describe("port")
	record.Number, network.Members = 4, nil
	record.Sign(recordKey)
	peer.record.Store(record)
	successors.record.Store(record)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	directory.Follow(ctx, directory.Config{
		File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File), Relay: true,
		Name: "relay-0", Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
		Changed: func(*netfile.Network) { t.Error("the relay believed nodes that hold no seat") },
		Read: func(error) {
			if successors.asked.Load() > 0 {
				cancel()
			}
		},
	})
	if successors.asked.Load() == 0 {
		t.Error("the relay never turned to the nodes that the record lists")
	}
}
