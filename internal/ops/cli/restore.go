package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) restoreCommand() *cobra.Command {
	var named process.Generation
	var source process.Source
	var order string
	cmd := &cobra.Command{
		Use:   "restore LEDGER [DIR]",
		Short: "Bring a CometBFT ledger back from its archive, or from the data directory of one node",
		Long: `Give the data in DIR, which may be a spare's, to each node of the ledger whose key is on this machine.
Without DIR, rebuild that data from the ledger's archive. Stop those nodes first. Nothing changes if a node, a
watermark, the archive or another ledger shows a later block.

This begins a generation, which must be the same on every machine. If the ledger is fenced, the validators of every
other generation are stopped for good.`,
		GroupID: GroupAdmin,
		Args:    Arguments(1, 2),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			ledger, err := findLedger(network, args[0])
			if err != nil {
				return err
			}
			if order != "" {
				source.Order = new(process.Reseating)
				if err := readJSON(order, source.Order); err != nil {
					return err
				}
			}
			source.From = strings.Join(args[1:], "")
			done, err := process.Restore(cmd.Context(), a.recoveryConfig(), network, ledger, source, named)
			if err != nil {
				return err
			}
			return Print(cmd, done, func(w io.Writer) { printRestored(w, ledger, done, source.Order, !named.IsZero()) })
		}),
	}
	generationFlag(cmd, &named)
	oldValidatorsFlags(cmd, &source.OldValidators)
	cmd.Flags().BoolVar(&source.AcceptLoss, "accept-loss", false,
		"go on with an archive that is damaged, or that may lack the last blocks")
	cmd.Flags().BoolVar(&source.SkipHistory, "skip-history", false,
		"do not read the archive's old blocks first, but leave them for the nodes to check")
	cmd.Flags().StringVar(&order, "order", "",
		"hand the ledger to new validators, by the order that \"ferry admin reseat\" wrote in this `file`")
	cmd.Flags().StringSliceVar(&source.Without, "without", nil,
		"go on without a word from these `witnesses`: members, nodes, or LEDGER.archive")
	return cmd
}

func printRestored(w io.Writer, ledger *netfile.Ledger, done *process.Restored, order *process.Reseating, joined bool) {
	fmt.Fprintf(w, "Restored %s to block %d on %s.\n", ledger.Name, done.Height, strings.Join(done.Here, ", "))
	fmt.Fprintf(w, "The ledger goes on in generation %s.\n", done.Generation)
	printUnstopped(w, &done.Recovered)
	if done.Doubt != "" {
		fmt.Fprintf(w, "You have accepted this of the archive: %s.\n", done.Doubt)
	}
	for _, dir := range done.Replaced {
		fmt.Fprintf(w, "The earlier data is kept in %s.\n", dir)
	}
	for _, name := range slices.Sorted(maps.Keys(done.Unasked)) {
		fmt.Fprintf(w, "Could not ask %s for later blocks: %s\n", name, done.Unasked[name])
	}
	for _, name := range slices.Sorted(maps.Keys(done.Untold)) {
		fmt.Fprintf(w, "Could not leave the order with %s: %s\n", name, done.Untold[name])
	}
	nodes, which := len(ledger.Nodes), "nodes"
	if order != nil {
		nodes, which = len(order.Validators), "new validators"
	}
	needed, need := holdersNeeded(nodes, which)
	lacking := needed - len(done.Here)
	switch {
	case lacking <= 0:
	case !joined:
		fmt.Fprintf(w, "%s So run this with that --generation on %d more, from among %s.\n",
			need, lacking, strings.Join(done.Elsewhere, ", "))
	case lacking == 1:
		fmt.Fprintf(w, "%s With the machine that began the generation, that is enough.\n", need)
	default:
		fmt.Fprintf(w, "%s Unless so many have it by now, run this on more machines.\n", need)
	}
	fmt.Fprintln(w, "Then start every node.")
}

// holdersNeeded returns how many nodes must have a recovery's data before the others copy it, and says so.
func holdersNeeded(nodes int, which string) (needed int, sentence string) {
	share, needed := "Over half", nodes/2+1
	if nodes <= 4 {
		share, needed = "Over a third", nodes/3+1
	}
	return needed, fmt.Sprintf("%s of the %s need this data, which is %d of %d.", share, which, needed, nodes)
}
