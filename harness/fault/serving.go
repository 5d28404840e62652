package fault

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// A Pool is called by every machine of a run, and gives each the names that all have brought.
type Pool func(own []string) (all []string, _ error)

// serving finds the node of each ledger that its first gateway reads from. Only that gateway's machine asks: machines
// that came to different answers would each take a node, and so the ledger's quorum.
func (in *Injector) serving(ctx context.Context) ([]netfile.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, controlPatience)
	defer cancel()
	nodes := slices.DeleteFunc(in.bed.Network.Processes(), func(p netfile.Process) bool {
		return p.Role != netfile.RoleLedger
	})
	followed := map[string][]int64{}
	var asking sync.WaitGroup
	for _, p := range nodes {
		if gateway := p.Ledger.Gateways[0]; in.bed.Local(gateway.Name) {
			if p.Index == 0 {
				followed[p.Ledger.Name] = make([]int64, len(p.Ledger.Nodes))
			}
			bytes := &followed[p.Ledger.Name][p.Index]
			// A node that does not answer serves nobody.
			asking.Go(func() { *bytes, _ = in.liarIn(p).FollowedBytes(ctx, gateway.Key) })
		}
	}
	asking.Wait()
	var own []string
	for ledger, bytes := range followed {
		// If the gateway is down it is the first.
		own = append(own, in.bed.Network.Ledger(ledger).Nodes[slices.Index(bytes, slices.Max(bytes))].Name)
	}
	all, err := in.pool(own)
	return slices.DeleteFunc(nodes, func(p netfile.Process) bool { return !slices.Contains(all, p.Name) }), err
}

// AwaitPools returns once the Pool will not be called again, so that the machines may meet for other ends.
func (in *Injector) AwaitPools(ctx context.Context, start time.Time) error {
	for _, e := range in.episodes {
		// The steps of a wave share one draw.
		if e.a.first == 0 && slices.Contains([]string{e.Target, e.A, e.B}, scenario.Serving) {
			if err := cmp.Or(sleepUntil(ctx, start.Add(e.at)), in.resolve(ctx, e)); err != nil {
				return err
			}
		}
	}
	return nil
}
