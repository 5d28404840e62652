package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) vouchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vouch LEDGER",
		Short: "Declare that a stopped ledger's data is its latest",
		Long: `Let the ledger's nodes on this machine start although no other ledger answers, or although one shows
blocks of a false history. Stop those nodes first. If the data is not the latest, saved calls are lost, and peers
freeze the ledger.`,
		GroupID: GroupAdmin,
		Args:    Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			ledger, err := findLedger(network, args[0])
			if err != nil {
				return err
			}
			done, err := process.Vouch(process.Config{Layout: a.layout()}, network, ledger)
			if err != nil {
				return err
			}
			return Print(cmd, done, func(w io.Writer) {
				fmt.Fprintf(w, "No block made so far counts against the data of %s.\n", strings.Join(done.Here, ", "))
				if len(done.Elsewhere) > 0 {
					fmt.Fprintf(w, "Run this on the machines of %s too.\n", strings.Join(done.Elsewhere, ", "))
				}
				fmt.Fprintln(w, "Then start every node within an hour, and before a boot or a new container.")
			})
		}),
	}
}
