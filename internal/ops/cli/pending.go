package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// pendingCall is one entry of the result of `pending`.
type pendingCall struct {
	Pair     inspect.Pair  `json:"pair"`
	Index    uint64        `json:"index"`
	Height   uint64        `json:"height"`
	Deadline time.Time     `json:"deadline"`
	Deal     *inspect.Deal `json:"deal,omitempty"`
	// Failure is the last error of a leg's Commit or Abort.
	Failure inspect.Data `json:"failure,omitempty"`
}

// note says what a leg waits for.
func (c *pendingCall) note() string {
	if c.Deal == nil {
		return ""
	}
	var ledgers []string
	state := "deferred"
	for _, leg := range c.Deal.Legs {
		if ledgers = append(ledgers, leg.Pair.Destination()); leg.Pair == c.Pair {
			state = cmp.Or(leg.State, state)
		}
	}
	if c.Deal.InDoubt {
		state = "in doubt"
	} else if len(c.Failure) > 0 {
		state = c.Failure.Printable()
	}
	return fmt.Sprintf("%.12s with %s: %s", c.Deal.ID, strings.Join(ledgers, ", "), state)
}

func (a *app) pendingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pending SERVICE", Short: "List the calls that a service has deferred or prepared, and not ended",
		Args: Arguments(1, 1),
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		calls := []pendingCall{}
		for call, err := range c.ListPending(ctx, args[0]) {
			if err != nil {
				return hint.Next(err, "check the service's name, or give a longer --wait")
			}
			pair := inspect.Pair{From: call.Pair.GetFrom(), To: call.Pair.GetTo(), Lane: uint8(call.Pair.GetLane())}
			calls = append(calls, pendingCall{
				pair, call.Index, call.Height, time.UnixMilli(call.DeadlineUnixMs).UTC(), inspect.DealOf(call.Deal),
				inspect.Data(call.Failure),
			})
		}
		return Print(cmd, map[string]any{"calls": calls}, func(w io.Writer) {
			fmt.Fprintln(w, "PAIR\tINDEX\tDEFERRED IN\tDEADLINE\tDEAL")
			for _, call := range calls {
				fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\n", call.Pair, call.Index, call.Height,
					call.Deadline.Format(time.RFC3339), call.note())
			}
		})
	})
}
