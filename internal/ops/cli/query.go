package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) queryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "query SERVICE [INPUT]", Short: "Read a service's finalized state through its contract",
		Args: Arguments(1, 2),
	}
	return a.appCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		output, err := c.Query(ctx, args[0], []byte(strings.Join(args[1:], "")))
		if err != nil && !errors.As(err, new(*client.Refusal)) {
			return a.unread(err)
		} else if err != nil {
			return hint.Next(err, "check that the service's contract has a Query handler, and what input it takes")
		}
		return Print(cmd, map[string]any{"output": inspect.Data(output)}, func(w io.Writer) {
			fmt.Fprintln(w, inspect.Data(output).Printable())
		})
	})
}
