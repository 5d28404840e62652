package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) rekeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rekey LEDGER",
		Short: "Replace a ledger's admin key",
		Long: `Replace a ledger's admin key with a new one, in the same file.
Every copy of the old key then counts for nothing.

If this is cut short, run it again. The network file keeps the first key, which is part of the genesis.`,
		Args: Arguments(1, 1),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		return s.on(args[0], "replace the admin key", func(client *admin.Admin) (uint64, error) {
			key, height, err := client.Rekey(ctx)
			if err != nil {
				return 0, hint.Next(err, "keep every file in %s, and run this again", a.layout().LedgerKeys(args[0]))
			}
			s.result.Details["admin"], s.result.Details["key_file"] = key, a.layout().AdminKey(args[0])
			s.result.Next = "back up the new key; if the old one leaked, check what is registered with `ferry " +
				"admin show`"
			return height, nil
		})
	})
}
