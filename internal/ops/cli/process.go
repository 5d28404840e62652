package cli

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/ops/telemetry"
)

func (a *app) ledgerCommand() *cobra.Command {
	var config process.Config
	cmd := a.processCommand(netfile.RoleLedger, "Run one node of a ledger", &config)
	cmd.Flags().StringVar(&config.ConsensusListen,
		"consensus-listen", "", "listen for the other CometBFT nodes on this `host:port`, not on consensus_address")
	cmd.Flags().BoolVar(&config.AllowFaults, "allow-faults", false,
		"let the admin inject a scenario's faults into a CometBFT node; for tests")
	return cmd
}

func (a *app) gatewayCommand() *cobra.Command {
	var config process.Config
	cmd := a.processCommand(netfile.RoleGateway, "Run one gateway", &config)
	cmd.Flags().StringVar(&config.CertificateFile,
		"certificate", "", "also serve the certificate chain in this PEM `file`, for browsers")
	cmd.Flags().StringVar(&config.CertificateKeyFile,
		"certificate-key", "", "the PEM `file` with that certificate's key")
	cmd.Flags().BoolVar(&config.PreferCertificate, "prefer-certificate", false,
		"serve it at the gateway's own host too, where clients then cannot trust the gateway's own certificate")
	cmd.Flags().StringSliceVar(&config.Origins, "allow-origin", nil,
		"let pages from these `origins` call the gateway, such as https://app.example.com")
	cmd.Flags().StringVar(&config.Documents, "documents", os.Getenv("FERRY_DOCUMENTS"),
		"keep documents in this `bucket` or directory, as the ledger's other gateways do; also set by $FERRY_DOCUMENTS")
	cmd.Flags().StringSliceVar(&config.Logins.Issuers, "oidc-issuer",
		strings.FieldsFunc(os.Getenv("FERRY_OIDC_ISSUER"), func(r rune) bool { return r == ',' || r == ' ' }),
		"take OIDC tokens from the issuers at these `URLs`; also set by $FERRY_OIDC_ISSUER")
	cmd.Flags().StringVar(&config.Logins.Audience, "oidc-audience", os.Getenv("FERRY_OIDC_AUDIENCE"),
		"the `audience` that those tokens must name; also set by $FERRY_OIDC_AUDIENCE")
	cmd.Flags().StringVar(&config.Logins.AuthorityFile, "client-authority", os.Getenv("FERRY_CLIENT_AUTHORITY"),
		"take client certificates from the authorities in this PEM `file`; also set by $FERRY_CLIENT_AUTHORITY")
	cmd.MarkFlagsRequiredTogether("certificate", "certificate-key")
	return cmd
}

func (a *app) relayCommand() *cobra.Command {
	cmd := a.processCommand(netfile.RoleRelay, "Run one relay", new(process.Config))
	cmd.Long = `Run one relay. It needs its key and the network file, and writes nothing to disk.

It follows changes to the file and to members' records without a restart.`
	return cmd
}

// processCommand returns the command that runs one process of a role. The role's own flags fill in config.
func (a *app) processCommand(role netfile.Role, short string, config *process.Config) *cobra.Command {
	var logLevel string
	cmd := &cobra.Command{
		Use:     string(role) + " NAME",
		Short:   short,
		GroupID: GroupRun,
		Args:    Arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			log := &telemetry.Log{Out: os.Stderr, Dropped: func(lines int) {
				config.Logger.Warn("log lines were dropped, since nobody read them", "process", args[0], "lines", lines)
			}}
			if config.Logger, err = a.logger(log, logLevel); err != nil {
				return err
			}
			defer log.Flush(time.Second)
			config.Layout, config.LoadNetwork = a.layout(), a.network
			config.Contracts, config.Engines, config.Verifiers = a.Contracts, a.Engines, a.verifiers()
			run := func() error { return process.Run(cmd.Context(), role, args[0], *config) }
			if role == netfile.RoleGateway {
				return stopAnyway(cmd.Context(), config.Logger.With("process", args[0]), run)
			}
			return run()
		},
	}
	if role != netfile.RoleRelay {
		cmd.Flags().StringVar(&config.Listen,
			"listen", "", "listen on this `host:port`, not on the address in the network file")
	}
	cmd.Flags().StringVar(&config.MetricsAddress,
		"metrics", "127.0.0.1:0", "serve /metrics, /healthz and /readyz on this `host:port`")
	cmd.Flags().StringVar(&config.CPUProfile, "cpuprofile", "", "write a CPU profile of the whole run to this `file`")
	cmd.Flags().StringVar(&logLevel, "log-level", cmp.Or(os.Getenv("FERRY_LOG_LEVEL"), "info"),
		"debug, info, warn or error, also set by $FERRY_LOG_LEVEL")
	return cmd
}

// verifiers returns Ferry's own and the binary's.
func (a *app) verifiers() *broker.Verifiers { return chain.NewVerifiers(a.Verifiers) }

// gatewayStopWait is well past the time that a gateway gives its requests to end.
const gatewayStopWait = 5 * time.Second

// stopAnyway returns soon after ctx ends, even if run waits for a file, which nothing can interrupt. It is for a
// process that is about to exit, and loses nothing by doing so at any moment.
func stopAnyway(ctx context.Context, log *slog.Logger, run func() error) error {
	done := make(chan error, 1)
	go func() { done <- run() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(gatewayStopWait):
		log.Warn("stopped without waiting any longer; its disk may hang", "waited", gatewayStopWait)
		return nil
	}
}
