package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) vouchCommand() *cobra.Command {
	var named process.Generation
	var old process.OldValidators
	var acceptLoss bool
	cmd := &cobra.Command{
		Use:   "vouch LEDGER",
		Short: "Declare that a stopped ledger's data is its latest",
		Long: `Let the ledger's nodes on this machine go on from the last block that any of them has, although a false
history has later ones. Stop those nodes first. If the data is not the latest, saved calls are lost, and peers freeze
the ledger.

On CometBFT this begins a generation. Run it first where the latest true data is, and then on the other machines with
the --generation that it prints. It refuses data that lacks a block of the archive's, unless you accept that loss.`,
		GroupID: GroupAdmin,
		Args:    Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			ledger, err := findLedger(network, args[0])
			if err != nil {
				return err
			}
			done, err := process.Vouch(cmd.Context(), a.recoveryConfig(), network, ledger, named, old, acceptLoss)
			if err != nil {
				return err
			}
			return Print(cmd, done, func(w io.Writer) {
				fmt.Fprintf(w, "Vouched for the data of %s.\n", strings.Join(done.Here, ", "))
				if !done.Generation.IsZero() {
					fmt.Fprintf(w, "The ledger goes on from block %d, in generation %s.\n", done.Generation.Height,
						done.Generation)
				}
				printUnstopped(w, done)
				if needed, need := holdersNeeded(len(ledger.Nodes), "nodes"); needed > 1 && named.IsZero() &&
					ledger.Traits().Consensus {
					fmt.Fprintf(w, "%s If fewer have it, copy its directory to more of them.\n", need)
				}
				if len(done.Elsewhere) > 0 && named.IsZero() {
					fmt.Fprintf(w, "On the machines of %s, run:\n  ferry vouch %s --generation %s\n",
						strings.Join(done.Elsewhere, ", "), ledger.Name, done.Generation)
				}
				fmt.Fprintln(w, "Then start every node within an hour, and before a boot or a new container.")
			})
		}),
	}
	generationFlag(cmd, &named)
	oldValidatorsFlags(cmd, &old)
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "give up the archive's blocks that this data lacks")
	return cmd
}

func generationFlag(cmd *cobra.Command, named *process.Generation) {
	cmd.Flags().Func("generation", "join the generation of this `name`, which was begun on another machine",
		func(name string) (err error) {
			if err = named.UnmarshalText([]byte(name)); err == nil && named.IsZero() {
				err = errors.New("no recovery began generation 0")
			}
			return err
		})
}

func oldValidatorsFlags(cmd *cobra.Command, old *process.OldValidators) {
	cmd.Flags().BoolVar(&old.Gone, "old-validators-gone", false,
		"give your word that the validators which this replaces can never run again")
	cmd.Flags().BoolVar(&old.Rehearsal, "rehearsal", false,
		"begin a generation that leaves the real ledger, its archive and its peers alone")
	cmd.Flags().BoolVar(&old.DespiteSettlement, "despite-settlement", false,
		"give your word that the settlement which this member has signed will never be applied")
	cmd.MarkFlagsMutuallyExclusive("old-validators-gone", "rehearsal")
}

func printUnstopped(w io.Writer, done *process.Recovered) {
	if done.Generation.Rehearsal {
		fmt.Fprintln(w, "This is a rehearsal. Its nodes write nothing to the archive, and deal with no other member.")
	} else if done.Unstopped != "" {
		fmt.Fprintf(w, "The old validators may not be stopped, since %s; %s.\n", done.Unstopped,
			process.UnstoppedRisk)
	}
}

// recoveryConfig has the contracts, since a node may have stopped before it ran its last block.
func (a *app) recoveryConfig() process.Config {
	return process.Config{Layout: a.layout(), Contracts: a.Contracts, Verifiers: a.verifiers()}
}
