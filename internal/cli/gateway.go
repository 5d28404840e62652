package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/threads"
)

func (a *app) gatewayCommand() *cobra.Command {
	return a.processCommand(netfile.RoleGateway, "Run one gateway", runGateway)
}

func runGateway(ctx context.Context, p *process) error {
	go threads.Fit(ctx)
	l := p.Ledger
	finality := l.Finality()
	if l.Engine == netfile.Comet {
		finality = l.Interval() // a block is attested by the next
	}
	err := gateway.Run(ctx, gateway.Config{
		Network: p.Network.Name, Ledger: l.Name, Nodes: ledger.NodesOf(l), Key: p.PrivateKey, Listener: p.Listener, Host: p.Host,
		Limits: gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), finality),
		Ready:  p.Ready, Logger: p.Logger, Metrics: p.Metrics,
	})
	if errors.Is(err, gateway.ErrOtherHistory) {
		return WithNext(err, "if ledger %s was made afresh on purpose, start this gateway again; if not, restore the ledger's data", l.Name)
	}
	return err
}
