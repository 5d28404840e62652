package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) memberDropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop NAME",
		Short: "Have your ledgers forget another member's record",
		Long: `Have your ledgers forget another member's record, and take none from it until you approve it again.

Its calls and relays go on, and your machines keep the addresses that they have for it.`,
		Args: Arguments(1, 1),
	}
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		name, change := args[0], registry.Change{DropRecord: args[0]}
		if others := without(ledgers, name); len(others) > 0 {
			ledgers = others
		}
		return s.onEach(ledgers, "drop the record of "+name, func(client *admin.Admin) (uint64, error) {
			return client.Remove(ctx, change, s.network.Member(name) != nil)
		})
	})
}
