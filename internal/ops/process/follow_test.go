package process

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

func TestAChangeToTheListStopsOnlyTheNodesThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nodes []netfile.Node
		var processes []*process
		heard := new(latest)
		for i := range 5 {
			p := &process{PrivateKey: identity.NewKey(), Latest: heard}
			p.Logger = slog.New(slog.DiscardHandler)
			p.Role, p.Name = netfile.RoleLedger, fmt.Sprint("port.node", i)
			nodes = append(nodes, netfile.Node{Name: p.Name, Key: identity.Public(p.PrivateKey)})
			processes = append(processes, p)
		}
		networkOf := func(nodes []netfile.Node) *netfile.Network {
			return &netfile.Network{Ledgers: []netfile.Ledger{{Name: "port", Engine: "comet", Nodes: nodes}}}
		}
		first := networkOf(nodes[:4])
		heard.set(first)

		var running atomic.Int32
		for _, p := range processes[:4] {
			p.Process, _ = p.in(first)
			p.Network = first
			go func() {
				_, _ = p.runOnce(t.Context(), func(ctx context.Context, _ *process) error { // It never fails.
					running.Add(1)
					defer running.Add(-1)
					<-ctx.Done()
					return nil
				})
			}()
		}
		if synctest.Wait(); running.Load() != 4 {
			t.Fatalf("%d nodes run", running.Load())
		}

		heard.set(networkOf(nodes))
		if synctest.Wait(); running.Load() != 4 || len(siblingsOf(processes[0]).Get()) != 4 {
			t.Errorf("%d still run, and one has the siblings %v", running.Load(), siblingsOf(processes[0]).Get())
		}

		moved := slices.Clone(nodes)
		moved[1].ConsensusAddress = "elsewhere:7001"
		heard.set(networkOf(moved[1:]))
		if synctest.Wait(); running.Load() != 2 {
			t.Errorf("%d of four run, after one was removed and another moved", running.Load())
		}
	})
}
