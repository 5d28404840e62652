package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// pendingCall is one entry of the result of `pending`.
type pendingCall struct {
	Pair     inspect.Pair `json:"pair"`
	Index    uint64       `json:"index"`
	Height   uint64       `json:"height"`
	Deadline time.Time    `json:"deadline"`
}

func (a *app) pendingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pending SERVICE", Short: "List the calls that a service has deferred and not ended",
		Args: Arguments(1, 1),
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		calls := []pendingCall{}
		for call, err := range c.ListPending(ctx, args[0]) {
			if err != nil {
				return hint.Next(err, "check the service's name, or give a longer --wait")
			}
			pair := inspect.Pair{From: call.Pair.GetFrom(), To: call.Pair.GetTo(), Lane: uint8(call.Pair.GetLane())}
			calls = append(calls, pendingCall{pair, call.Index, call.Height, time.UnixMilli(call.DeadlineUnixMs).UTC()})
		}
		return Print(cmd, calls, func(w io.Writer) {
			fmt.Fprintln(w, "PAIR\tINDEX\tDEFERRED IN\tDEADLINE")
			for _, call := range calls {
				fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", call.Pair, call.Index, call.Height,
					call.Deadline.Format(time.RFC3339))
			}
		})
	})
}
