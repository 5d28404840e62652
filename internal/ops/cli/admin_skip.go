package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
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

CALL is the key for Send or Invoke, and otherwise a number. A skipped Timer is dropped, and a skipped
Abandon leaves its call pending.
A skipped Send or Invoke is refused, and a skipped Execute rolls it back as failed. A skipped Callback
or Rollback is waived: what it would have done, such as a refund, is yours to do.

The command succeeds only once a final block has skipped the handler. Run it again to ask again.
It also succeeds, with "not saved", if an app has given up its call and the service runs again.
Where a change needs several admins, each of them runs this same command.`,
		Args: Arguments(5, 5),
	}
	lane := cmd.Flags().Uint8("lane", 0, "the pair's lane")
	inHex := cmd.Flags().Bool("hex", false, "CALL is a key in hexadecimal, for one that no command line can hold")
	mark := cmd.Flags().BytesHex("mark", nil, "the `mark` that doctor prints for a Timer, Callback or Rollback")
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the ledger to skip the handler")
	// It takes no lock, since the change that holds it may be waiting for this very ledger.
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		order, err := parseOrder(network, args, *lane, *inHex, *mark)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		return a.withAdmin(network, network.Ledger(order.Ledger()), func(client *admin.Admin) error {
			height, recorded, err := client.Skip(ctx, order)
			if errors.Is(err, admin.ErrSkipOpen) {
				return hint.Next(err, "do none of the handler's work yet: see what the ledger is stuck in now with "+
					"`ferry doctor%s`, and run this command again; if a change needs several admins, so does this",
					a.pathFlags())
			} else if err != nil {
				return hint.Next(err, "leave the handler's work to it, and see whether the ledger is stuck now with "+
					"`ferry doctor%s`", a.pathFlags())
			}
			result := map[string]any{
				"ledger": order.Ledger(), "skip": order.String(), "height": height, "nodes": recorded,
			}
			return Print(cmd, result, func(w io.Writer) {
				fate := fmt.Sprintf("skipped %q in block %d", order.Call, height)
				if height == 0 {
					fate = fmt.Sprintf("%q is not saved, and its service runs; the order holds before block %d",
						order.Call, order.Height+skip.Reach)
				}
				fmt.Fprintf(w, "%s\t%s\torder recorded by %d of %d nodes\n", order.Ledger(), fate, recorded,
					len(client.Ledger.Nodes))
				fmt.Fprintf(w, "next: see with `ferry doctor%s` that it makes blocks again\n", a.pathFlags())
			})
		})
	})
	return cmd
}

func parseOrder(
	network *netfile.Network, args []string, lane uint8, inHex bool, mark []byte,
) (order skip.Order, err error) {
	if order.Height, err = strconv.ParseUint(args[0], 10, 64); err != nil {
		return order, usageError{fmt.Errorf("%q is not a height", args[0])}
	}
	order.Handler, order.Pair.Lane = args[1], lane
	handlers := []string{
		"Send", "Execute", "Callback", "Rollback", "Abandon", "Invoke", "Timer",
		"Propose", "Prepare", "Commit", "Abort",
	}
	if !slices.Contains(handlers, order.Handler) {
		return order, usageError{fmt.Errorf("%q is not %s", order.Handler, strings.Join(handlers, " or "))}
	}
	for i, end := range []*contract.Address{&order.Pair.From, &order.Pair.To} {
		l, service, err := findService(network, args[2+i])
		if err != nil {
			return order, err
		}
		*end = contract.Address{Ledger: l.Name, Service: service}
	}
	switch order.Key = hex.EncodeToString(mark); {
	case len(mark) > 0 && (len(mark) != skip.MarkBytes || !order.TakesMark()):
		return order, usageError{fmt.Errorf("--mark has %d digits, and is for a Timer, Callback or Rollback",
			2*skip.MarkBytes)}
	case order.ByKey() && inHex:
		key, err := hex.DecodeString(args[4])
		if err != nil {
			return order, usageError{fmt.Errorf("%q is not hexadecimal", args[4])}
		}
		order.Key = string(key)
	case order.ByKey():
		order.Key = args[4]
	case inHex:
		return order, usageError{errors.New("--hex is for the key of a Send or Invoke")}
	default:
		if order.Index, err = strconv.ParseUint(args[4], 10, 64); err != nil {
			return order, usageError{fmt.Errorf("%q is not an index", args[4])}
		}
	}
	return order, nil
}
