package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) keyWindowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "key-window LEDGER DURATION",
		Short: "Set how long a ledger remembers a dated key after its call has ended",
		Long: `Set how long a ledger remembers a dated key after its call has ended.

A longer window brings back no key that is forgotten. Apps' own keys are kept for good.`,
		Example: "  ferry admin key-window port 6h",
		Args:    Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		window, err := time.ParseDuration(args[1])
		if err != nil || window <= 0 || window%time.Second != 0 {
			return usageError{fmt.Errorf("%.40q is not a duration in whole seconds, such as 90s or 6h", args[1])}
		}
		return s.on(args[0], "set the key window to "+window.String(), func(client *admin.Admin) (uint64, error) {
			return client.Set(ctx, registry.Change{SetKeyWindowS: int64(window / time.Second)})
		})
	})
}
