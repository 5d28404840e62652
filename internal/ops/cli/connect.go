package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/telemetry"
)

func (a *app) connectCommand() *cobra.Command {
	cmd := group("connect", "Connect a service to a database or an HTTP service, with no client code",
		a.connectPostgresCommand(), a.connectWebhookCommand(), checkWebhookCommand())
	cmd.GroupID = GroupRun
	return cmd
}

// connectorCommand completes a command that runs a connector for the service in its first argument.
func (a *app) connectorCommand(
	cmd *cobra.Command, connections int,
	run func(context.Context, connect.Config, *netfile.Network, *netfile.Ledger) error,
) *cobra.Command {
	var cfg connect.Config
	credentials := credentialFlags(cmd)
	cmd.Flags().Uint64Var(&cfg.FromBlock, "from-block", 0,
		"the first `block` that is not yet applied, if the connector has no record of the service's calls")
	cmd.Flags().IntVar(&cfg.Connections, "connections", connections, "how many pairs to work on at once")
	cmd.Flags().BoolVar(&cfg.ReadsTerms, "reads-terms", false,
		"the service checks each leg against its deal's terms; a deal that has terms otherwise fails")
	cmd.Flags().BoolVar(&cfg.ReadsAttachments, "reads-attachments", false,
		"the service heeds the documents that come with calls; a call that has any otherwise stalls")
	metrics := cmd.Flags().String("metrics", "127.0.0.1:0", "serve /metrics, /healthz and /readyz on this `host:port`")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		if cfg.Connections < 1 || cfg.Connections > connect.Hands {
			return usageError{fmt.Errorf("--connections must be 1 to %d", connect.Hands)}
		}
		ledger, _, err := findService(network, args[0])
		if err != nil {
			return err
		}
		app, err := credentials.config(cmd, a.layout(), ledger)
		if err != nil {
			return err
		}
		log := &telemetry.Log{Out: os.Stderr, Dropped: func(lines int) {
			cfg.Logger.Warn("log lines were dropped, since nobody read them", "lines", lines)
		}}
		if cfg.Logger, err = a.logger(log, "info"); err != nil {
			return err
		}
		defer log.Flush(time.Second)
		server, err := telemetry.Start(*metrics)
		if err != nil {
			return err
		}
		defer server.Close()
		launch.ReportReady(server.Address())
		cfg.Service, cfg.Ready = args[0], server.SetReady
		cfg.Gauges = lagGauges(server.Registry)
		cfg.Open = func() (*client.Client, error) { return client.New(app) }
		return run(cmd.Context(), cfg, network, ledger)
	})
	return cmd
}

func lagGauges(registry prometheus.Registerer) func(connect.Lag) {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	waiting := gauge("ferry_connector_waiting_events", "Verdicts and outcomes that the service has yet to take.")
	age := gauge("ferry_connector_lag_seconds", "How long the oldest of them has waited in the connector.")
	return func(lag connect.Lag) {
		waiting.Set(float64(lag.Events))
		age.Set(lag.Age.Seconds())
	}
}
