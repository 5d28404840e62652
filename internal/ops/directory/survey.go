package directory

import (
	"context"
	"crypto"
	"slices"

	"golang.org/x/sync/errgroup"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// ledgersAtOnce bounds a survey's open files.
const ledgersAtOnce = 256

// Survey sends a request to every ledger but a member's own, and returns those whose answer is not the one wanted.
func Survey(ctx context.Context, network *netfile.Network, own string, key crypto.Signer,
	request *memberv1.ExchangeRequest, wanted func(*memberv1.ExchangeResponse) bool,
) (others []string) {
	names := make([]string, len(network.Ledgers))
	askOthers(ctx, network, own, key, request, func(i int, answers Answers, err error) {
		if err != nil || !answers.Agree(wanted) {
			names[i] = network.Ledgers[i].Name
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// askOthers gives hear the answers of each other ledger that has not retired, with its place in the network.
func askOthers(ctx context.Context, network *netfile.Network, own string, key crypto.Signer,
	request *memberv1.ExchangeRequest, hear func(place int, answers Answers, err error),
) {
	eachLedger(network, func(i int, l *netfile.Ledger) {
		if l.Name != own && !l.Retired {
			answers, err := new(Of(network, l)).Seek(ctx, network, key, request)
			hear(i, answers, err)
		}
	})
}

// eachLedger calls ask for many ledgers at once, and returns when it has for all.
func eachLedger(network *netfile.Network, ask func(place int, l *netfile.Ledger)) {
	var asking errgroup.Group
	asking.SetLimit(ledgersAtOnce)
	for i := range network.Ledgers {
		asking.Go(func() error {
			ask(i, &network.Ledgers[i])
			return nil
		})
	}
	_ = asking.Wait() // None fails.
}
