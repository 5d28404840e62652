package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/console"
	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) consoleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "console", Short: "Serve the web console on loopback, until Ctrl-C", GroupID: GroupInspect,
		Args: Arguments(0, 0),
	}
	port := cmd.Flags().Uint16("port", 0, "the `port` to listen on (default any free one)")
	a.lateFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		a.serveWithPlainLog(cmd)
		network, err := a.network()
		if err != nil {
			return err
		}
		url, wait, err := console.Start(cmd.Context(), network, a.layout(), *port, a.lateAfter)
		if err != nil {
			return withoutAdminKey(err)
		}
		err = Print(cmd, map[string]string{"console": url}, func(w io.Writer) { fmt.Fprintln(w, "Console:", url) })
		if err != nil {
			return err
		}
		return wait()
	}
	return cmd
}

// startConsole serves the console in the background until stop is called. A machine that holds no
// admin key has nothing to show, and gets no address.
func (a *app) startConsole(
	ctx context.Context, network *netfile.Network, port uint16,
) (url string, stop func() error, err error) {
	ctx, cancel := context.WithCancel(ctx)
	url, wait, err := console.Start(ctx, network, a.layout(), port, a.lateAfter)
	if errors.Is(err, inspect.ErrNoAdminKey) {
		wait, err = func() error { return nil }, nil
	}
	return url, func() error { cancel(); return wait() }, err
}
