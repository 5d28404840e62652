package directory_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// The file has the record key, or is from before the member's first record.
func TestR20ARestartedRelayFindsNodesThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"port.relay-0", "relay-0"} {
		for _, hasKey := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", hasKey), func(t *testing.T) {
				t.Parallel()
				if err := restartAfterAMove(t, name, netfile.Comet, hasKey, 20); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestARestartedRelayFindsTheMovedNodeOfAnotherEngine(t *testing.T) {
	t.Parallel()
	if err := restartAfterAMove(t, "relay-0", netfile.Sim, true, 20); err != nil {
		t.Fatal("with the record key:", err)
	}
	openbug.Shows(t, "A restarted relay can lose a ledger whose nodes have all moved",
		restartAfterAMove(t, "relay-0", netfile.Sim, false, 4))
}

// restartAfterAMove gives the relay so many polls after its restart.
func restartAfterAMove(t *testing.T, relay, engine string, hasKey bool, patience int) error {
	layout, recordKey, validator := netfile.In(t.TempDir()), identity.NewKey(), identity.NewKey()
	network, err := netfile.Generate(layout, netfile.Plan{Name: "test", Ledgers: []netfile.LedgerPlan{
		{Ledger: netfile.Ledger{Name: "port", Engine: engine}, ValidatorCount: 1},
	}})
	if err != nil {
		t.Fatal(err)
	}
	port := network.Ledger("port")
	port.Validators = []identity.PublicKey{identity.Public(validator)}
	network.Members = []netfile.Member{{Name: "port", Key: identity.Public(recordKey)}}
	var former, present counted
	former.validator, present.validator = validator, validator
	former.standIn(t, port.Nodes)
	part := network.Part("port")
	part.Ledgers[0].Nodes = slices.Clone(port.Nodes)
	present.standIn(t, part.Ledgers[0].Nodes)
	moved := part.Describe("port")
	moved.Number = 1
	moved.Sign(recordKey)
	for node, at := range map[*counted]netfile.Node{&former: port.Nodes[0], &present: part.Ledgers[0].Nodes[0]} {
		node.root, node.key = port.GenesisRoot(), at.Key
		node.record.Store(moved)
	}
	if !hasKey {
		network.Members = nil
	}

	for restarts, most := range []int{20, patience} {
		ctx, cancel := context.WithCancel(t.Context())
		found, polls := false, 0
		directory.Follow(ctx, directory.Config{
			File: layout.File, Network: network, Stamp: netfile.Stamp(layout.File),
			Name: relay, Relay: true, Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler),
			Changed: func(n *netfile.Network) { found = n.Ledger("port").Nodes[0].Key == present.key },
			Read: func(error) {
				if polls++; found || polls > most {
					cancel()
				}
			},
		})
		if cancel(); !found {
			return fmt.Errorf("after %d restarts the relay does not know where the ledger is", restarts)
		}
		former.record.Store(nil)
	}
	return nil
}
