package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) completeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "complete SERVICE CALLER INDEX [RESULT]", Short: "End a long call that a worker has deferred",
		Example: "  ferry complete customs/desk port/gate 7 cleared",
		Args:    Arguments(3, 4),
	}
	lane := cmd.Flags().Uint8("lane", 0, "the pair's lane")
	refuse := cmd.Flags().Bool("refuse", false, "roll the call back, with RESULT as the reason")
	files := cmd.Flags().StringArray("attach", nil, attachHelp)
	cmd.MarkFlagsMutuallyExclusive("refuse", "attach")
	cmd.PreRunE = func(*cobra.Command, []string) error { return checkAttachments(*files) }
	return a.appCommand(cmd, func(_ context.Context, c *client.Client, args []string) error {
		index, err := strconv.ParseUint(args[2], 10, 64)
		if err != nil {
			return usageError{fmt.Errorf("%q is not an index", args[2])}
		}
		attachments, err := attach(cmd, c, args[0], *files, nil)
		if err != nil {
			return err
		}
		ctx, cancel := afresh(cmd)
		defer cancel()
		res, err := c.Complete(ctx, &ferryv1.CompleteRequest{
			Pair: &ferryv1.Pair{From: args[1], To: args[0], Lane: uint32(*lane)}, Index: index,
			Refuse: *refuse, Result: []byte(strings.Join(args[3:], "")), Attachments: attachments,
		})
		if err != nil {
			return hint.Next(err, "it is safe to run this again")
		} else if res.Void {
			return hint.Next(fmt.Errorf("call %d is not pending", index),
				"see whether it has ended, and how, with `ferry calls%s %s --incoming`", a.pathFlags(), args[0])
		}
		return Print(cmd, map[string]any{"height": res.Height}, func(w io.Writer) {
			fmt.Fprintf(w, "completed\tin block %d\n", res.Height)
		})
	})
}
