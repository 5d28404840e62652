package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) paceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pace LEDGER",
		Short: "Change a CometBFT ledger's budget of blocks, or raise their capacity",
		Long: `Change a CometBFT ledger's budget of blocks, or raise their capacity.

Leave the network file as it is, since that describes the ledger's genesis.`,
		Example: "  ferry admin pace bank --block-ms 200\n  ferry admin pace bank --block-steps 60000 --at 120000",
		Args:    Arguments(1, 1),
	}
	var plan registry.PacePlan
	flags := cmd.Flags()
	flags.IntVar(&plan.BlockMS, "block-ms", 0, "the time between a busy ledger's blocks")
	flags.IntVar(&plan.BlockSteps, "block-steps", 0, "the steps that a block holds")
	mib := flags.Uint16("block-mib", 0, "the MiB that a block holds")
	flags.Uint64Var(&plan.Height, "at", 0, "the `height` of the first such block (default the next)")
	cancel := flags.Bool("cancel", false, "call off the change that is planned")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		plan.BlockBytes = int(*mib) << 20
		if *cancel != (plan.Pace == registry.Pace{}) || *cancel && plan.Height != 0 {
			return usageError{errors.New("give --block-ms, --block-steps or --block-mib, or else --cancel alone")}
		}
		return s.on(args[0], "set the pace", func(client *admin.Admin) (uint64, error) {
			return client.SetPace(ctx, plan)
		})
	})
}
