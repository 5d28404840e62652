package cli

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) ledgerCommand() *cobra.Command {
	var config process.Config
	cmd := a.processCommand(netfile.RoleLedger, "Run one node of a ledger", &config)
	cmd.Flags().StringVar(&config.ConsensusListen,
		"consensus-listen", "", "listen for the other CometBFT nodes on this `host:port`, not on consensus_address")
	cmd.Flags().BoolVar(&config.AllowFaults, "allow-faults", false,
		"let the admin inject a scenario's faults into a CometBFT node; for tests")
	return cmd
}
