package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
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
		} else if len(ledgers) == 0 {
			return s.noAdminKey()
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

// checkNotDropped refuses a member of which this machine knows no key, if a ledger has dropped a record of that name.
// Nothing could then tell it from a stranger.
func (s *session) checkNotDropped(
	ctx context.Context, known []netfile.Member, ledgers []*netfile.Ledger, name string,
) error {
	if slices.ContainsFunc(known, func(m netfile.Member) bool { return m.Name == name }) {
		return nil
	}
	for _, l := range ledgers {
		if err := s.asAdmin(l.Name, func(client *admin.Admin) error {
			made, err := client.Made(ctx)
			if slices.ContainsFunc(made, func(c registry.Change) bool { return c.DropRecord == name }) {
				return hint.Next(fmt.Errorf("%s had a member named %s, whose record key this machine does not know",
					l.Name, name), "run this on a machine that has that member, or use `ferry member approve "+
					"--replace-key` if it is that very member: a name is never given to another")
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
