package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/transport/ledger"
)

// proceeded is the result of `proceed`.
type proceeded struct {
	Without []string `json:"without"`
	Told    []string `json:"told"`
	// Untold says why each other node was not.
	Untold map[string]string `json:"untold"`
}

func (a *app) proceedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proceed LEDGER [--without NAME,...]",
		Short: "Let a ledger that waits at its start go on without absent witnesses",
		Long: `A ledger that starts waits for its witnesses to say that they have seen no later block. This tells its
running nodes which are absent, for this start alone: other members, its archive as LEDGER.archive, or before block 1
its own nodes. They still wait for the others. A ledger that knows of no other member needs no names.
Run it on the nodes' machines, since each obeys only its own key.
If the data is from a backup, and only the absent saw what followed, the calls since then are lost.`,
		GroupID: GroupAdmin,
		Args:    Arguments(1, 1),
	}
	without := cmd.Flags().StringSlice("without", nil, "do not wait for these `witnesses`")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		l, err := findLedger(network, args[0])
		if err != nil {
			return err
		}
		nodes := ledger.NodesOf(l)
		failures := make([]error, len(nodes))
		var telling sync.WaitGroup
		for i, node := range nodes {
			telling.Go(func() { failures[i] = process.Proceed(cmd.Context(), a.layout(), node, *without) })
		}
		telling.Wait()
		done := proceeded{Without: *without, Untold: map[string]string{}}
		for i, node := range nodes {
			if failures[i] == nil {
				done.Told = append(done.Told, node.Name)
			} else {
				done.Untold[node.Name], failures[i] = failures[i].Error(), fmt.Errorf("%s: %w", node.Name, failures[i])
			}
		}
		if len(done.Told) == 0 {
			return hint.Next(errors.Join(failures...), "`ferry doctor` shows which nodes run, and whom they wait for")
		}
		return Print(cmd, done, func(w io.Writer) {
			fmt.Fprintf(w, "Told %s not to wait for %s.\n", strings.Join(done.Told, ", "),
				cmp.Or(strings.Join(*without, ", "), "unknown witnesses; name any others with --without"))
			for _, name := range slices.Sorted(maps.Keys(done.Untold)) {
				fmt.Fprintf(w, "%s was not told: %s\n", name, done.Untold[name])
			}
			if len(done.Untold) > 0 {
				fmt.Fprintln(w, "Such a node follows once over a third of the validators have gone on.")
			}
		})
	})
	return cmd
}
