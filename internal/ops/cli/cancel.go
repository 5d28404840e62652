package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) cancelCommand() *cobra.Command {
	return a.keyCommand("cancel", "Ask the destination to roll a call back if it is still undecided",
		(*client.Client).Cancel)
}

func (a *app) withdrawCommand() *cobra.Command {
	return a.keyCommand("withdraw", "Bar a key for ever, unless a call is already saved under it",
		(*client.Client).Withdraw)
}

func (a *app) keyCommand(
	verb, short string, do func(*client.Client, context.Context, string, string) (*ferryv1.CallStatus, error),
) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " FROM KEY", Short: short, Args: Arguments(2, 2)}
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return checkKey(args[1]) }
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := do(c, ctx, args[0], args[1])
		if errors.As(err, new(*client.Refusal)) {
			return hint.Next(err, "see which service has that key with `ferry trace%s %s`", a.pathFlags(),
				hint.Quote(args[1]))
		} else if err != nil {
			return hint.Next(err, "it is safe to run this again; `ferry trace%s %s` shows the call", a.pathFlags(),
				hint.Quote(args[1]))
		}
		return printCall(cmd, status, false)
	})
}
