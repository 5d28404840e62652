package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) invokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "invoke SERVICE [PAYLOAD]", Short: "Run a contract's Invoke handler on its own ledger",
		Example: "  ferry invoke customs/inspection --payload-file approval.json --key approve-s1",
		Args:    Arguments(1, 2),
	}
	key := cmd.Flags().String("key", "", "the key, under which it succeeds at most once (default a random one)")
	payloadFile := cmd.Flags().String("payload-file", "",
		"read the payload from this `file`, or from standard input if it is -")
	var payload []byte
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) {
		payload, err = readPayload(cmd, args[1:], *payloadFile)
		return cmp.Or(err, checkKey(cmp.Or(*key, "random")))
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if *key == "" {
			if *key, err = c.NewKey(ctx); err != nil {
				return a.unread(err)
			}
		}
		res, err := c.Invoke(ctx, args[0], *key, payload)
		if err != nil {
			return adviseOnInvoke(err, *key)
		}
		result := map[string]any{"key": *key, "height": res.Height, "duplicate": res.Duplicate}
		return Print(cmd, result, func(w io.Writer) {
			fmt.Fprintf(w, "key\t%q\nblock\t%d\n", *key, res.Height)
			if res.Duplicate {
				fmt.Fprintln(w, "note\tit had already succeeded under this key, and did not run again")
			}
		})
	})
}

// adviseOnInvoke adds the next step to an invocation's error. A conflict or a withdrawal is final, so a repeat
// cannot help.
func adviseOnInvoke(err error, key string) error {
	switch refusal, ok := errors.AsType[*client.Refusal](err); {
	case ok && refusal.Cause == ferryv1.Cause_CAUSE_CONFLICT:
		return hint.Next(err, "another payload has succeeded under this key; to run this one too, give it a new key")
	case ok && refusal.Cause == ferryv1.Cause_CAUSE_WITHDRAWN:
		return hint.Next(err, "it has not run, and never will under this key; to run it, give it a new key")
	}
	return hint.Next(err, "it is safe to run this again with --key %s", hint.Quote(key))
}
