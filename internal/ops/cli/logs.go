package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// logsShown is where `logs` stops, at the end of a block.
const logsShown = 1000

// logPage is the result of `logs`.
type logPage struct {
	Logs []loggedData `json:"logs"`
	// Next is the block to go on from, unless the page reaches the last.
	Next uint64 `json:"next,omitempty"`
}

type loggedData struct {
	Height uint64       `json:"height"`
	Data   inspect.Data `json:"data"`
}

func (a *app) logsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs SERVICE", Short: "Print what a contract has logged", Args: Arguments(1, 1)}
	from := cmd.Flags().Uint64("from", 1, "the first block's `height`")
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		page, err := readLogs(ctx, c, args[0], max(*from, 1))
		if err != nil {
			return hint.Next(err, "check the service's name, or give a later --from or a longer --wait")
		}
		return Print(cmd, page, func(w io.Writer) {
			for _, log := range page.Logs {
				fmt.Fprintf(w, "%d\t%s\n", log.Height, log.Data.Printable())
			}
			if page.Next > 0 {
				fmt.Fprintf(w, "next: run this again with --from %d\n", page.Next)
			}
		})
	})
}

func readLogs(ctx context.Context, c *client.Client, service string, from uint64) (logPage, error) {
	page := logPage{Logs: []loggedData{}}
	info, err := c.Info(ctx)
	if err != nil || from > info.Height {
		return page, err
	}
	for res, err := range c.Logs(ctx, &ferryv1.LogsRequest{Service: service, Cursor: &ferryv1.Cursor{Height: from}}) {
		if err != nil {
			return page, err
		}
		for _, log := range res.Logs {
			page.Logs = append(page.Logs, loggedData{res.Height, log.Data})
		}
		if next := res.Cursor; next.Height > info.Height {
			break
		} else if next.Position == 0 && len(page.Logs) >= logsShown {
			page.Next = next.Height
			break
		}
	}
	return page, nil
}
