package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/connect/postgres"
	"tidewater.example/ferry/internal/network/netfile"
)

func (a *app) connectPostgresCommand() *cobra.Command {
	var cfg postgres.Config
	cmd := &cobra.Command{
		Use: "postgres SERVICE", Short: "Make a service's calls from a table, and serve its calls with SQL functions",
		Long: `Run a connector between a service and a PostgreSQL database. It installs and upgrades the schema ferry.
Each row that the app commits to ferry.calls becomes one call, and gets its outcome. With --serve, the
functions reserve, commit and release of that schema serve the calls to the service.

Several copies may run, and share the work. After a dump is restored they wait, until --restored says
that the database is whole.`,
		Example: `  ferry connect postgres --install --database dbname=bank
  ferry connect postgres north/pay --database dbname=bank --serve bank`,
		Args: Arguments(0, 1),
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Database, "database", "",
		"the connection `string`, to which $PGHOST, $PGPASSWORD and the like add")
	flags.StringVar(&cfg.Serve, "serve", "", "serve calls with the functions of this `schema`")
	install := flags.Bool("install", false, "only install or upgrade the schema, so that the app can refer to it")
	restored := flags.Bool("restored", false,
		"only say that a restore from a dump, or a move to another cluster, is complete")
	connector := a.connectorCommand(cmd, 16, func(
		ctx context.Context, common connect.Config, _ *netfile.Network, _ *netfile.Ledger,
	) error {
		cfg.Config = common
		return postgres.Run(ctx, cfg)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		task, done, text := postgres.Install, "installed", "The schema ferry is up to date."
		switch {
		case (*install || *restored) == (len(args) == 1):
			return usageError{errors.New("give either a service, --install or --restored")}
		case len(args) == 1:
			return connector(cmd, args)
		case *restored:
			task, done, text = postgres.Restored, "restored", "The connectors go on from what the database has now."
		}
		if err := task(cmd.Context(), cfg.Database); err != nil {
			return err
		}
		return Print(cmd, map[string]any{done: true}, func(w io.Writer) { fmt.Fprintln(w, text) })
	}
	return cmd
}
