package cli

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) relayCommand() *cobra.Command {
	cmd := a.processCommand(netfile.RoleRelay, "Run one relay", new(process.Config))
	cmd.Long = `Run one relay. It needs its key and the network file, and writes nothing to disk.

It follows changes to the file and to members' records without a restart.`
	return cmd
}
