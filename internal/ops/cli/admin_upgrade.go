package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade LEDGER",
		Short: "Move a ledger to newer rules or contracts, once its nodes have them",
		Long: "Move a ledger to newer rules or contracts, once its nodes have them.\n\n" +
			"With no --rules or --contract, it takes the newest rules, and the newest version of each " +
			"contract in force.",
		Example: "  ferry admin upgrade bank\n  ferry admin upgrade bank --contract payments=3 --at 120000",
		Args:    Arguments(1, 1),
	}
	request := admin.UpgradeRequest{
		Upgrade: registry.Upgrade{Versions: registry.Versions{Contracts: map[string]uint32{}}},
	}
	flags := cmd.Flags()
	flags.Uint32Var(&request.Rules, "rules", 0, "the `version` of the broker's rules")
	flags.Func("contract", "a contract and its version, as `NAME=VERSION`; may be repeated", func(text string) error {
		name, number, _ := strings.Cut(text, "=")
		version, err := strconv.ParseUint(number, 10, 32)
		request.Contracts[name] = uint32(version)
		if err != nil {
			return errors.New("want NAME=VERSION")
		}
		return nil
	})
	flags.Uint64Var(&request.Height, "at", 0, "the `height` of the first block to run them (default the next)")
	flags.StringSliceVar(&request.Without, "without", nil,
		"go ahead though these `nodes` lack them; each stops until it has them")
	cancel := flags.Bool("cancel", false, "call off the upgrade that is planned")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := request.Validate(); err != nil {
			return usageError{err}
		}
		if *cancel {
			if !request.Empty() || request.Height != 0 || request.Without != nil {
				return usageError{errors.New("--cancel calls off the whole upgrade, so give it alone")}
			}
			return s.on(args[0], "call off the upgrade", func(client *admin.Admin) (uint64, error) {
				return client.CancelUpgrade(ctx)
			})
		}
		if err := s.withdrawArchive(ctx, args[0]); err != nil {
			return err
		}
		return s.on(args[0], "upgrade", func(client *admin.Admin) (uint64, error) {
			plan, height, err := client.Upgrade(ctx, request)
			s.result.Details["versions"] = plan.Versions
			if plan.Height != 0 {
				s.result.Details["from_height"] = plan.Height
			}
			if len(request.Without) > 0 {
				s.result.Next = "install the new build on " + hint.Some(request.Without) + " before their next start"
			}
			return height, adviseUpgrade(err, args[0])
		})
	})
}

// withdrawArchive replaces a record of an early release, if that shows anyone where the archive is.
func (s *session) withdrawArchive(ctx context.Context, ledger string) error {
	if s.network.Member(ledger) == nil {
		return nil
	}
	held, err := s.heldRecord(ctx, ledger)
	if err != nil || !netfile.ShowsArchive(held) {
		return err
	} else if !netfile.Has(s.layout().RecordKey(ledger)) {
		s.result.Details["unpublished"] = fmt.Sprintf("its record shows the archive's address until an admin with the "+
			"record key runs `ferry member publish %s`", ledger)
		return nil
	}
	return s.publish(ctx, ledger, "take the archive out of the record", func(*draftRecord) error { return nil })
}

func adviseUpgrade(err error, ledger string) error {
	if errors.Is(err, admin.ErrNotOnEveryNode) {
		return hint.Next(err,
			"install the new build on those nodes, one at a time, or leave them behind with `ferry admin upgrade %s "+
				"--without NODE`", ledger)
	}
	if errors.Is(err, admin.ErrPlannedOtherwise) {
		return hint.Next(err, "wait for that block, or first run `ferry admin upgrade %s --cancel`", ledger)
	}
	return err
}
