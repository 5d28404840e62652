package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) waiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waive FROM TO INDEX",
		Short: "Skip the failing callback or rollback handler of one call",
		Long: `Skip the failing callback or rollback handler of one call, so that its pair's later outcomes apply.

The verdict stands. The handler never runs for that call, so what it would have done, such as a
refund, is yours to do.

To give up a timer that has failed, name its service as both FROM and TO, and its number as INDEX.`,
		Args: Arguments(3, 3),
	}
	lane := cmd.Flags().Uint8("lane", 0, "the pair's lane")
	leg := cmd.Flags().Bool("leg", false, "waive a leg's Commit or Abort, or an overdue Abandon, on TO's ledger")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		source, from, err := findService(s.network, args[0])
		if err != nil {
			return err
		}
		peer, to, err := findService(s.network, args[1])
		if err != nil {
			return err
		}
		index, err := strconv.ParseUint(args[2], 10, 64)
		if err != nil {
			return usageError{fmt.Errorf("%q is not an index", args[2])}
		}
		if *leg {
			source, peer = peer, source
		}
		return s.on(source.Name, fmt.Sprintf("waive %s -> %s index %d", args[0], args[1], index),
			func(client *admin.Admin) (uint64, error) {
				height, err := client.Waive(ctx,
					registry.Waiver{From: from, Peer: peer.Name, To: to, Lane: *lane, Index: index, Leg: *leg})
				if *leg {
					return height, hint.Next(err, "see the legs that wait with `ferry pending%s %s`", s.pathFlags(),
						args[1])
				}
				return height, hint.Next(err, "see the pair's counters with `ferry status%s %s %s --lane %d`",
					s.pathFlags(), args[0], args[1], *lane)
			})
	})
}
