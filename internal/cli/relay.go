package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/netfile"
)

func (a *app) relayCommand() *cobra.Command {
	return a.processCommand(netfile.RoleRelay, "Run one relay", runRelay)
}

func runRelay(context.Context, *process) error { return errors.ErrUnsupported }
