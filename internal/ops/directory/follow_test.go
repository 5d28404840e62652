package directory_test

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
)

type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

// R16: a relay follows the roster in the network file, and outlives a mistake in it.
func TestRelayFollowsTheNetworkFile(t *testing.T) {
	t.Parallel()
	layout := netfile.In(t.TempDir())
	network, err := netfile.Generate(layout,
		netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port"}}}})
	if err != nil {
		t.Fatal(err)
	}
	log, changes := make(lineWriter, 8), make(chan *netfile.Network, 8)
	config := directory.Config{
		File: layout.File, Network: &netfile.Network{Name: network.Name}, Stamp: netfile.Stamp(layout.File),
		Name: "relay-0", Relay: true,
		Logger: slog.New(slog.NewTextHandler(log, nil)), Changed: func(network *netfile.Network) { changes <- network },
	}
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	follower.Go(func() { directory.Follow(ctx, config) })

	if err := os.WriteFile(layout.File, []byte("name = "), 0o644); err != nil {
		t.Fatal(err)
	}
	select {
	case changed := <-changes:
		t.Fatalf("a broken file gave %v", changed)
	case line := <-log:
		if !strings.Contains(line, "ignoring") {
			t.Fatalf("logged %s", line)
		}
	}

	network.Relays = append(network.Relays,
		netfile.Relay{Name: "newcomer", Key: identity.Public(identity.NewKey()), Joined: 1})
	if err := network.Write(layout.File); err != nil {
		t.Fatal(err)
	}
	if got := <-changes; len(got.Relays) != 2 || got.Relays[0].Name != "relay-0" || got.Relays[1].Name != "newcomer" ||
		len(got.Ledger("port").Nodes) != 1 {
		t.Errorf("got %v", got)
	}
}
