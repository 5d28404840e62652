package cli

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/attest"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
)

// networkFilePoll is how often a relay looks for a change of the network file.
// Linux gives a user 128 inotify instances, fewer than one machine may have relays.
const networkFilePoll = 2 * time.Second

func (a *app) relayCommand() *cobra.Command {
	// The file's version is noted before the file is read, so no change can fall between.
	var version os.FileInfo
	cmd := a.processCommand(netfile.RoleRelay, "Run one relay", func(ctx context.Context, p *process) error {
		return runRelay(ctx, p, version)
	})
	cmd.PreRun = func(*cobra.Command, []string) { version, _ = os.Stat(a.layout().File) }
	cmd.Long = `Run one relay. It needs its key and the network file, and writes nothing to disk.

It follows changes to the file's relays and ledgers without a restart.`
	return cmd
}

func runRelay(ctx context.Context, p *process, version os.FileInfo) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := make(chan relay.Topology)
	watcher.Go(func() { watchTopology(ctx, p, version, changes) })
	return relay.Run(ctx, relay.Config{
		Network: p.Network.Name, Name: p.Name, Key: p.PrivateKey,
		Verifiers: attest.NewVerifiers(),
		Topology:  topologyOf(p.Network), Changes: changes,
		Ready: func() { p.Ready(true) }, Logger: p.Logger, Metrics: p.Metrics,
	})
}

// watchTopology sends the topology whenever the network file changes. A file
// that is missing or wrong is reported once, and changes nothing.
func watchTopology(ctx context.Context, p *process, seen os.FileInfo, changes chan<- relay.Topology) {
	ticker := time.NewTicker(networkFilePoll)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		info, _ := os.Stat(p.Layout.File) // Load reports what is wrong
		if sameVersion(info, seen) {
			continue
		}
		seen = info
		network, err := netfile.Load(p.Layout.File)
		switch {
		case err != nil:
			p.Logger.Error("ignoring the changed network file", "error", err)
		case network.Name != p.Network.Name:
			p.Logger.Error("ignoring the changed network file, which is for another network", "network", network.Name)
		default:
			select {
			case changes <- topologyOf(network):
			case <-ctx.Done():
			}
		}
	}
}

func sameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}

func topologyOf(network *netfile.Network) relay.Topology {
	topology := relay.Topology{
		Ledgers: map[string][]ledger.Node{},
		Sites:   rank.Sites{Relays: map[string]string{}, Ledgers: map[string]string{}},
	}
	for _, r := range network.Relays {
		topology.Roster, topology.Sites.Relays[r.Name] = append(topology.Roster, r.Name), r.Site
	}
	for _, l := range network.Ledgers {
		topology.Ledgers[l.Name], topology.Sites.Ledgers[l.Name] = ledger.NodesOf(&l), l.Site
	}
	return topology
}
