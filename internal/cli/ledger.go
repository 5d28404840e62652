package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/netfile"
)

func (a *app) ledgerCommand() *cobra.Command {
	return a.processCommand(netfile.RoleLedger, "Run one node of a ledger", func(ctx context.Context, p *process) error {
		if p.Ledger.Engine == netfile.Comet {
			return runComet(ctx, p)
		}
		return runSim(ctx, p)
	})
}
