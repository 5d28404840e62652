package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) reencryptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reencrypt LEDGER",
		Short: "Replace the key to which peers encrypt their deliveries for a ledger",
		Long: `Replace the key to which peers encrypt their deliveries for a ledger.
Do so if the old one may have leaked.

The ledger's nodes make the new key and delete the old. Relays tell the peers, which encrypt again all that
is in flight, so no call is lost. A lost key, and the key of nodes that leave, are replaced without this.`,
		Args: Arguments(1, 1),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		var done admin.Done
		command := admin.Command{Name: admin.Reencryption}
		if err := s.on(args[0], "replace the encryption key", func(client *admin.Admin) (_ uint64, err error) {
			done, err = client.Once(ctx, command, func(*registry.Registry) (registry.Change, error) {
				return registry.Change{RetireKey: true}, nil
			})
			if err != nil {
				return 0, err
			}
			key, height, err := client.KeyAfter(ctx, done.Height)
			if err == nil {
				s.result.Details["encryption_key"] = key
			}
			return height, err
		}); err != nil {
			return err
		}
		return s.finishRenewal(args[0], command, done)
	})
}
