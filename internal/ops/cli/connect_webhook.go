package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/connect/webhook"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// foundingRules are the first under which a ledger was founded whose webhooks' IDs tell it from others of its name. An
// older ledger's services have stored IDs that do not, and would take a repeat under a new ID for a new call.
const foundingRules = 6

func (a *app) connectWebhookCommand() *cobra.Command {
	var cfg webhook.Config
	cmd := &cobra.Command{
		Use: "webhook SERVICE", Short: "Post a service's outcomes, offers and verdicts to an HTTP service",
		Long: `Run a connector between a service and an HTTP service. It posts the outcomes of the service's calls and,
with --serve, the offers and verdicts of the calls to it. Each request is signed as the Standard Webhooks
specification says, and is repeated until it is answered. Each pair's requests come in order.`,
		Example: "  ferry connect webhook customs/desk --serve --url https://example.com/ferry --secret-file secret",
		Args:    Arguments(1, 1),
	}
	flags, loadSecrets := cmd.Flags(), endpointFlags(cmd, &cfg)
	flags.BoolVar(&cfg.Serve, "serve", false, "also serve the calls to the service")
	flags.BoolVar(&cfg.Deals, "deals", false, "with --serve, also take part in deals, which are otherwise refused")
	flags.StringVar(&cfg.State, "state", "",
		"the `file` for cursors and undelivered requests (default DATA/webhooks/LEDGER/SERVICE)")
	return a.connectorCommand(cmd, 64, func(
		ctx context.Context, common connect.Config, network *netfile.Network, ledger *netfile.Ledger,
	) error {
		if cfg.Deals && !cfg.Serve {
			return usageError{errors.New("--deals needs --serve")}
		}
		if common.ReadsTerms && !cfg.Deals {
			return usageError{errors.New("--reads-terms needs --deals")}
		}
		if err := loadSecrets(); err != nil {
			return err
		}
		if cfg.Config = common; ledger.Rules >= foundingRules {
			cfg.Founding = fmt.Sprintf("%s %d ", network.Name, ledger.GenesisUnixMS)
		}
		cfg.State = cmp.Or(cfg.State, filepath.Join(a.layout().Data, "webhooks", cfg.Service))
		return webhook.Run(ctx, cfg)
	})
}

// endpointFlags adds the flags that say how to reach an HTTP service.
func endpointFlags(cmd *cobra.Command, cfg *webhook.Config) (loadSecrets func() error) {
	flags := cmd.Flags()
	flags.StringVar(&cfg.URL, "url", "", "the `address` to post to")
	secretFile := flags.String("secret-file", "", "the `file` of the signing secret, or of several with a line each")
	flags.BoolVar(&cfg.AllowHTTP, "allow-http", false, "allow an address without TLS on another machine")
	// Both flags exist.
	_, _ = cmd.MarkFlagRequired("url"), cmd.MarkFlagRequired("secret-file")
	return func() error {
		secrets, err := identity.LoadToken(*secretFile)
		if err != nil {
			return err
		}
		if cfg.Secrets, err = webhook.ParseSecrets(secrets); err != nil {
			return fmt.Errorf("%s: %w", *secretFile, err)
		}
		return nil
	}
}
