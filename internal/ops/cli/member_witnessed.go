package cli

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
)

// admitting adds the --without flag to a command that may register a new peer.
func admitting(cmd *cobra.Command) *cobra.Command {
	absent := cmd.Flags().StringSlice("without", nil,
		"register a new peer although these `members`, all your others, are absent")
	cmd.PreRun = func(cmd *cobra.Command, _ []string) { cmd.SetContext(admin.WithAbsent(cmd.Context(), *absent)) }
	return cmd
}
