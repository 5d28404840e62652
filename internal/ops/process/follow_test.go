package process

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestThreeOfFourValidatorsGoOnWhenASpareIsAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var nodes []netfile.Node
		var processes []*process
		heard := new(latest)
		for i := range 5 {
			p := &process{PrivateKey: identity.NewKey(), Latest: heard}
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
		var wrong error
		if synctest.Wait(); running.Load() < 3 {
			wrong = fmt.Errorf("%d still run, and none is back yet", running.Load())
		}
		openbug.Shows(t, "A change to a ledger's list of nodes restarts them all at once", wrong)
	})
}
