package cli

import (
	"context"
	"sync"
	"time"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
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
		ctx, cancel := context.WithTimeout(ctx, followEvery/2)
		defer cancel()
		request := &memberv1.ExchangeRequest{Held: directory.Held(network)}
		own := directory.Of(network, network.Ledger(held[0].Name)).KeptIn(a.layout())
		// The command reports a ledger that does not answer, and needs no copy to read one that does.
		answers, _ := directory.Exchange(ctx, own, nil, request)
		_ = directory.Keep(a.layout().File, network, answers.Records())
		return network.With(answers.Records()...)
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

// rollPatience is short, since the address may be mistyped.
const rollPatience = 10 * time.Second

func rollOf(ctx context.Context, l directory.Ledger) (*directory.Roll, error) {
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	return patiently(ctx, func() (*directory.Roll, error) { return directory.ReadRoll(ctx, l, nil) })
}
