package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// inspectCommand completes a command that reads ledgers with the admin keys that are here.
func (a *app) inspectCommand(cmd *cobra.Command, run func(in *inspect.Inspector, args []string) error) *cobra.Command {
	cmd.GroupID = GroupInspect
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		network, stop := a.followRecords(cmd.Context(), network)
		defer stop()
		in, err := inspect.Open(network, a.layout())
		if err == nil {
			defer in.Close()
			in.LateAfter = a.lateAfter
			err = run(in, args)
		}
		return withoutAdminKey(err)
	})
	return cmd
}

// lateFlag adds --late.
func (a *app) lateFlag(cmd *cobra.Command) {
	cmd.Flags().Func("late", "count a call as late after this `duration` (default 5s, or more for slow ledgers)",
		func(text string) (err error) {
			a.lateAfter, err = time.ParseDuration(text)
			if err == nil && (a.lateAfter < time.Millisecond || a.lateAfter > inspect.LatestTarget) {
				err = fmt.Errorf("it must be from 1ms to %v", inspect.LatestTarget)
			}
			return err
		})
}

func withoutAdminKey(err error) error {
	if errors.Is(err, inspect.ErrNoAdminKey) {
		return hint.Next(err, "only a ledger's admin can read it, or a reader: name the keys directory with "+
			"--keys, or make a key with `ferry admin key new`")
	}
	return err
}

func (a *app) unread(err error) error {
	return hint.Next(err, "start the network with `ferry up%s`, or see what is wrong with `ferry doctor%[1]s`",
		a.pathFlags())
}
