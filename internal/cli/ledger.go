package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/netfile"
)

func (a *app) ledgerCommand() *cobra.Command {
	var allowFaults bool
	cmd := a.processCommand(netfile.RoleLedger, "Run one node of a ledger", func(ctx context.Context, p *process) error {
		if p.Ledger.Engine == netfile.Comet {
			return runComet(ctx, p, allowFaults)
		}
		return runSim(ctx, p)
	})
	cmd.Flags().BoolVar(&allowFaults, "allow-faults", false, "let the admin inject a scenario's faults into a CometBFT node; for tests")
	return cmd
}
