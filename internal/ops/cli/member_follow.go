package cli

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/transport/wake"
)

// followEvery is how often a command that goes on running looks for changes to the network.
const followEvery = 2 * time.Second

// followRecords returns the network with the records that the admin's own ledger has now, and keeps this machine's
// copies up to date until stop is called. No process may run here to do that.
func (a *app) followRecords(ctx context.Context, network *netfile.Network) (current *netfile.Network, stop func()) {
	held := admin.Held(network, a.layout())
	if len(held) == 0 {
		return network, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	refresh := func(network *netfile.Network) *netfile.Network {
		return a.refreshed(ctx, network, held[0].Name, followEvery/2)
	}
	current = network
	if len(network.Members) > 0 {
		current = refresh(network)
	}
	var following sync.WaitGroup
	following.Go(func() {
		for latest := current; wake.Sleep(ctx, followEvery); {
			latest = refresh(latest)
		}
	})
	return current, func() { cancel(); following.Wait() }
}

// refreshed returns the network with the records that one of this machine's own ledgers has now, and keeps them. The
// command reports a ledger that does not answer, and needs no copy to read one that does.
func (a *app) refreshed(
	ctx context.Context, network *netfile.Network, own string, patience time.Duration,
) *netfile.Network {
	inquiry := a.inquiry(network, own)
	inquiry.Held, inquiry.Patience = directory.Held(network), patience
	records := inquiry.Reachable(ctx)
	_ = directory.Keep(a.layout().File, network, records)
	return network.With(records...)
}

func (a *app) inquiry(network *netfile.Network, own string) directory.Inquiry {
	return directory.Inquiry{Network: network, Layout: a.layout(), Ledger: own}
}

func (a *app) views(ctx context.Context, network *netfile.Network, l *netfile.Ledger) directory.Views {
	return directory.ViewsOf(ctx, network, a.layout(), l, admin.Held(network, a.layout()))
}

// upToDate is refreshed for a command that has so long for all its work. It asks the ledger in the first argument if
// that one's key is here, and else the first whose key is.
func (a *app) upToDate(
	ctx context.Context, network *netfile.Network, args []string, wait time.Duration,
) *netfile.Network {
	held := admin.Held(network, a.layout())
	if len(held) == 0 {
		return network
	}
	named := slices.IndexFunc(held, func(l *netfile.Ledger) bool {
		return len(args) > 0 && strings.HasPrefix(args[0]+"/", l.Name+"/")
	})
	return a.refreshed(ctx, network, held[max(named, 0)].Name, min(wait/4, followEvery))
}

// rollPatience is short, since the address may be mistyped.
const rollPatience = 10 * time.Second

func rollOf(ctx context.Context, l directory.Ledger) (*directory.Roll, error) {
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	return patiently(ctx, func() (*directory.Roll, error) { return directory.ReadRoll(ctx, l, nil) })
}
