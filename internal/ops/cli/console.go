package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/console"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

func (a *app) consoleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "console", Short: "Serve the web console on loopback, until Ctrl-C", GroupID: GroupInspect,
		Args: Arguments(0, 0),
	}
	port := cmd.Flags().Uint16("port", 0, "the `port` to listen on (default any free one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := a.network()
		if err != nil {
			return err
		}
		source, err := console.Open(network, a.layout())
		if err != nil {
			return withoutAdminKey(err)
		}
		defer source.Close()
		url, serve, err := a.openConsole(cmd.Context(), source, *port)
		if err != nil {
			return err
		}
		if err := Print(cmd, map[string]string{"console": url}, func(w io.Writer) {
			fmt.Fprintln(w, "Console:", url)
		}); err != nil {
			return err
		}
		return serve(cmd.Context())
	}
	return cmd
}

// openConsole listens, and returns the console's address and the function that serves it.
func (a *app) openConsole(
	ctx context.Context, source *console.Source, port uint16,
) (url string, serve func(context.Context) error, err error) {
	token, err := a.consoleToken()
	if err != nil {
		return "", nil, err
	}
	listener, err := console.Listen(ctx, port)
	if err != nil {
		return "", nil, hint.Next(err, "choose another port for the console")
	}
	return console.URL(listener, token), func(ctx context.Context) error {
		return console.Serve(ctx, listener, source, token)
	}, nil
}

// consoleToken is kept with the keys, so that the address stays good across restarts on a fixed port.
// Where they are read-only, it lasts for one run.
func (a *app) consoleToken() (string, error) {
	path, token := filepath.Join(a.layout().Keys, "console.token"), identity.NewToken()
	err := identity.WriteSecret(path, []byte(token+"\n"))
	switch {
	case errors.Is(err, fs.ErrExist):
		if token, err = identity.LoadToken(path); err == nil && token == "" {
			err = fmt.Errorf("%s is empty", path)
		}
		return token, hint.Next(err, "delete that file, and the console makes another")
	case errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission):
		return token, nil
	}
	return token, err
}

// startConsole serves the console in the background until stop is called. A machine that holds no
// admin key has nothing to show, and gets no address.
func (a *app) startConsole(
	ctx context.Context, network *netfile.Network, port uint16,
) (url string, stop func() error, err error) {
	source, err := console.Open(network, a.layout())
	if errors.Is(err, inspect.ErrNoAdminKey) {
		return "", func() error { return nil }, nil
	} else if err != nil {
		return "", nil, err
	}
	url, serve, err := a.openConsole(ctx, source, port)
	if err != nil {
		source.Close()
		return "", nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() { served <- serve(ctx) }()
	return url, func() error {
		cancel()
		defer source.Close()
		return <-served
	}, nil
}
