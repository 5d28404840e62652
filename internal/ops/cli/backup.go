package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup LEDGER DIR",
		Short: "Copy a running CometBFT ledger, and check the copy",
		Long: `Copy the ledger's state and its whole history into DIR, or bring an earlier backup there up to date.
Run it on the machine of one of the ledger's nodes. The copy is not encrypted.

"ferry restore" takes DIR, and "ferry calls" and "ferry proof" read it with --from.`,
		GroupID: GroupAdmin,
		Args:    Arguments(2, 2),
	}
	wait := cmd.Flags().Duration("wait", time.Hour, "how long the copy and its check may take")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		ledger, err := findLedger(network, args[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		copied, err := process.Backup(ctx, a.recoveryConfig(), network, ledger, args[1])
		if err != nil {
			return err
		}
		return Print(cmd, copied, func(w io.Writer) {
			fmt.Fprintf(w, "%s has %s up to block %d, of %s. Checked every block, and %d bytes of state.\n", args[1],
				ledger.Name, copied.Height, copied.Time.Format(timeToMillisecond), copied.StateBytes)
			for _, lost := range copied.Lost {
				fmt.Fprintf(w, "It lacks blocks %d to %d, which the ledger has lost.\n", lost[0], lost[1])
			}
		})
	})
	return cmd
}
