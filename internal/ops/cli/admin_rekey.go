package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) rekeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rekey LEDGER",
		Short: "Replace your own admin key",
		Long: `Replace your own admin key for a ledger with a new one, in the same file.
Every copy of the old key then counts for nothing.

If this is cut short, run it again. The network file keeps the first key, which is part of the genesis.`,
		Args: Arguments(1, 1),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		// A key that has waited in its file may have leaked along with the one in use.
		if netfile.Has(a.layout().AdminKey(args[0]) + identity.PendingSuffix) {
			if err := s.rekey(ctx, args[0], "finish the replacement that was cut short"); err != nil {
				return err
			}
			// With approvals that is the usual way to finish, and a further replacement would be left waiting too.
			if approvals, err := s.needsApprovals(ctx, args[0]); approvals || err != nil {
				s.result.Next = "back up the new key; if its file may have leaked while it waited, run this again"
				return err
			}
		}
		return s.rekey(ctx, args[0], "replace the admin key")
	})
}

func (s *session) needsApprovals(ctx context.Context, ledger string) (needs bool, _ error) {
	err := s.asAdmin(ledger, func(client *admin.Admin) error {
		current, err := client.Current(ctx)
		needs = err == nil && current.Need() > 1
		return err
	})
	return needs, err
}

func (s *session) rekey(ctx context.Context, ledger, change string) error {
	return s.onAdmins(ctx, ledger, change, func(client *admin.Admin) (uint64, error) {
		if err := client.DropUnusedFileKey(ctx, s.layout().AdminKey(ledger)); err != nil {
			return 0, err
		}
		key, height, err := client.Rekey(ctx)
		if err != nil {
			return 0, hint.Next(err, "keep every file in %s, and run this again", s.layout().LedgerKeys(ledger))
		}
		s.result.Details["admin"], s.result.Details["key_file"] = key, s.layout().AdminKey(ledger)
		s.result.Next = "back up the new key; if the old one leaked, check what is registered with `ferry admin show`"
		return height, admin.CheckInSigner(s.layout().AdminKey(ledger))
	})
}
