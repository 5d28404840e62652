package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/skip"
)

func (a *app) skipCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "skip HEIGHT HANDLER FROM TO CALL",
		Short: "Skip the handler that a ledger is stuck in, for one call",
		Long: `Skip the handler that a ledger is stuck in, for one call. ` + "`ferry doctor`" + ` prints the arguments.

HANDLER is Send, Execute, Callback or Rollback. CALL is the key for Send, and otherwise the index.
A skipped Send refuses its call, and a skipped Execute rolls it back as failed. A skipped Callback
or Rollback is waived: what it would have done, such as a refund, is yours to do.`,
		Args: Arguments(5, 5),
	}
	lane := cmd.Flags().Uint8("lane", 0, "the pair's lane")
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the nodes to record the order")
	// It takes no lock, since the change that holds it may be waiting for this very ledger.
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		order, err := parseOrder(network, args, *lane)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		return a.withAdmin(network, network.Ledger(order.Ledger()), func(client *admin.Admin) error {
			recorded, err := client.Skip(ctx, order)
			if err != nil {
				return hint.Next(err, "see what it is stuck in now with `ferry doctor%s`", a.pathFlags())
			}
			result := map[string]any{"ledger": order.Ledger(), "skip": order.String(), "nodes": recorded}
			return Print(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "%s\tskip %v\trecorded by %d of %d nodes\n", order.Ledger(), order.Call, recorded,
					len(client.Ledger.Nodes))
				fmt.Fprintf(w, "next: see with `ferry doctor%s` that it makes blocks again\n", a.pathFlags())
			})
		})
	})
	return cmd
}

func parseOrder(network *netfile.Network, args []string, lane uint8) (order skip.Order, err error) {
	if order.Height, err = strconv.ParseUint(args[0], 10, 64); err != nil {
		return order, usageError{fmt.Errorf("%q is not a height", args[0])}
	}
	order.Handler, order.Pair.Lane = args[1], lane
	if !slices.Contains([]string{"Send", "Execute", "Callback", "Rollback"}, order.Handler) {
		return order, usageError{fmt.Errorf("%q is not Send, Execute, Callback or Rollback", order.Handler)}
	}
	for i, end := range []*contract.Address{&order.Pair.From, &order.Pair.To} {
		l, service, err := findService(network, args[2+i])
		if err != nil {
			return order, err
		}
		*end = contract.Address{Ledger: l.Name, Service: service}
	}
	if order.Handler == "Send" {
		order.Key = args[4]
	} else if order.Index, err = strconv.ParseUint(args[4], 10, 64); err != nil {
		return order, usageError{fmt.Errorf("%q is not an index", args[4])}
	}
	return order, nil
}
