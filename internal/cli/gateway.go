package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/netfile"
)

func (a *app) gatewayCommand() *cobra.Command {
	return a.processCommand(netfile.RoleGateway, "Run one gateway", runGateway)
}

func runGateway(context.Context, *process) error { return errors.ErrUnsupported }
