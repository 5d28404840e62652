package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) archiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive LEDGER BUCKET",
		Short: "Give a CometBFT ledger its bucket, or move it to another",
		Long: `Give a CometBFT ledger its bucket, with off-site blocks, or move it to another. That also works while the
present one is lost. BUCKET may be NODE=BUCKET,... for a store for each node.

Each node first probes the bucket with the credentials that it runs with. They then take it up one at a time, and
one that is away follows when it is back. Where a change needs several admins, each runs this same command.`,
		Example: "  ferry admin archive port https://s3.example.com/ferry/port",
		Args:    Arguments(2, 2),
	}
	versioned := cmd.Flags().Bool("versioned", false,
		"the bucket keeps every version, so that nodes may let go of their blocks")
	// It takes no lock, since the change that holds it may be waiting for this very bucket.
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		network = a.upToDate(cmd.Context(), network, args, rollPatience)
		l, err := findLedger(network, args[0])
		if err != nil {
			return err
		}
		moved := *l
		moved.Archive, moved.ArchiveVersioned, moved.OffSite = args[1], *versioned, true
		if err := moved.CheckArchive(); err != nil {
			return usageError{err}
		} else if !moved.HasBucket() {
			return usageError{errors.New("give a bucket, as https://HOST/BUCKET/PREFIX")}
		}
		return a.withAdmin(network, l, func(client *admin.Admin) error {
			done, err := client.MoveArchive(cmd.Context(), moved.Archive, *versioned)
			if errors.Is(err, admin.ErrFewAdmins) {
				return hint.Next(err, "have other admins run this same command within a day")
			} else if err != nil {
				return hint.Next(err, "see that the nodes run, and that their credentials open the bucket, and run "+
					"this again")
			}
			return Print(cmd, done, func(w io.Writer) {
				fmt.Fprintf(w, "%s now sign through %s.\n", strings.Join(done.Moved, ", "), moved.Archive)
				for _, name := range slices.Sorted(maps.Keys(done.Unmoved)) {
					fmt.Fprintf(w, "%s follows once it is back: %s\n", name, done.Unmoved[name])
				}
				fmt.Fprintln(w, "next: make new kits, and keep any former bucket until `ferry calls --from archive` "+
					"reads this one")
			})
		})
	})
	return cmd
}

// checkStaysFenced comes before a record gives a ledger other nodes. The ledger is nil for a member that has none.
func (s *session) checkStaysFenced(ctx context.Context, next *netfile.Ledger) error {
	if next == nil || !next.Traits().Consensus || next.IsOnLoopback() || !s.network.Ledger(next.Name).IsOnLoopback() {
		return nil
	}
	return s.asAdmin(next.Name, func(client *admin.Admin) error { return client.CheckNodes(ctx, next) })
}
