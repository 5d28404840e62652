package cli

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/relay"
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
	network, err := netfile.Generate(layout, netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port"}}}})
	if err != nil {
		t.Fatal(err)
	}
	version, err := os.Stat(layout.File)
	if err != nil {
		t.Fatal(err)
	}
	log, changes := make(lineWriter, 8), make(chan relay.Topology)
	p := &process{Network: &netfile.Network{Name: network.Name}, Layout: layout, Logger: slog.New(slog.NewTextHandler(log, nil))}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watcher.Go(func() { watchTopology(ctx, p, version, changes) })

	if err := os.WriteFile(layout.File, []byte("name = "), 0o644); err != nil {
		t.Fatal(err)
	}
	select {
	case topology := <-changes:
		t.Fatalf("a broken file gave %v", topology)
	case line := <-log:
		if !strings.Contains(line, "ignoring") {
			t.Fatalf("logged %s", line)
		}
	}

	network.Relays = append(network.Relays, netfile.Relay{Name: "newcomer", Key: identity.Public(identity.NewKey()), Joined: 1})
	if err := network.Write(layout.File); err != nil {
		t.Fatal(err)
	}
	if got := <-changes; !slices.Equal(got.Roster, []string{"relay-0", "newcomer"}) || len(got.Ledgers["port"]) != 1 {
		t.Errorf("got %v", got)
	}
}
