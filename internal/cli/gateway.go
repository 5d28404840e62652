package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/threads"
)

func (a *app) gatewayCommand() *cobra.Command {
	var config gateway.Config
	cmd := a.processCommand(netfile.RoleGateway, "Run one gateway", func(ctx context.Context, p *process) error { return runGateway(ctx, p, config) })
	cmd.Flags().StringVar(&config.CertificateFile, "certificate", "", "also serve the certificate chain in this PEM `file`, for browsers")
	cmd.Flags().StringVar(&config.CertificateKeyFile, "certificate-key", "", "the PEM `file` with that certificate's key")
	cmd.Flags().StringSliceVar(&config.Origins, "allow-origin", nil, "let pages from these `origins` call the gateway, such as https://app.example.com")
	cmd.MarkFlagsRequiredTogether("certificate", "certificate-key")
	return cmd
}

// runGateway completes the config that the flags began.
func runGateway(ctx context.Context, p *process, config gateway.Config) error {
	go threads.Fit(ctx)
	l := p.Ledger
	if err := p.Layout.WriteCertificate(l.Gateways[p.Index]); err != nil {
		p.Logger.Warn("cannot write the certificate that curl and Node take", "error", err)
	}
	config.Network, config.Ledger, config.Nodes = p.Network.Name, l.Name, ledger.NodesOf(l)
	config.Key, config.Listener, config.Host = p.PrivateKey, p.Listener, p.Host
	config.Limits = gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), l.Finality())
	config.Ready, config.Logger, config.Metrics = p.Ready, p.Logger, p.Metrics
	err := gateway.Run(ctx, config)
	if errors.Is(err, gateway.ErrOtherHistory) {
		return WithNext(err, "if ledger %s was made afresh on purpose, start this gateway again; if not, restore the ledger's data", l.Name)
	}
	return err
}
