package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// credentials are the flags that say as whom a command reaches a ledger's gateways, and how it knows them.
type credentials struct {
	tokenFile, secretFile, certificate, key, authority string
	oidc                                               client.OIDC
	gateways                                           []string
}

// loginFlags each name an app.
var loginFlags = []string{"token-file", "oidc-client", "client-certificate"}

func credentialFlags(cmd *cobra.Command) *credentials {
	c, flags := new(credentials), cmd.Flags()
	flags.StringVar(&c.tokenFile, "token-file", "",
		"the `file` of the app's token, read at each use (default $FERRY_TOKEN, or else the ledger's \"app\" token)")
	flags.StringVar(&c.oidc.Issuer, "oidc-issuer", "", "get and renew the token at the issuer with this `URL`")
	flags.StringVar(&c.oidc.ClientID, "oidc-client", "", "the app's client `ID` at that issuer")
	flags.StringVar(&c.secretFile, "oidc-secret-file", "", "the `file` of that client's secret")
	flags.StringSliceVar(&c.oidc.Scopes, "oidc-scope", nil, "the `scopes` to ask that issuer for")
	flags.StringVar(&c.oidc.Audience, "oidc-audience", "", "the `audience` to ask that issuer for, if it takes one")
	flags.StringVar(&c.certificate, "client-certificate", "", "show the certificate chain in this PEM `file`")
	flags.StringVar(&c.key, "client-key", "", "the PEM `file` with that certificate's key")
	flags.StringSliceVar(&c.gateways, "gateway", nil,
		"reach the ledger at these `host:port`s, and check their certificates in place of the network file's keys")
	flags.StringVar(&c.authority, "authority", "",
		"the PEM `file` of the authorities of gateways' certificates (default the system's, with --gateway)")
	cmd.MarkFlagsRequiredTogether("oidc-issuer", "oidc-client", "oidc-secret-file")
	cmd.MarkFlagsRequiredTogether("client-certificate", "client-key")
	cmd.MarkFlagsMutuallyExclusive("token-file", "oidc-issuer")
	return c
}

// config reads every file, so that a wrong one is named before anything starts.
func (c *credentials) config(
	cmd *cobra.Command, layout netfile.Layout, ledger *netfile.Ledger,
) (cfg client.Config, err error) {
	if err := c.findGateways(&cfg, ledger); err != nil {
		return cfg, err
	}
	if c.certificate != "" {
		if cfg.Certificate, err = client.CertificateFiles(c.certificate, c.key); err != nil {
			return cfg, fmt.Errorf("--client-certificate: %w", err)
		}
	}
	switch {
	case c.oidc.Issuer != "":
		if c.oidc.Secret, err = client.TokenFile(c.secretFile); err != nil {
			return cfg, fmt.Errorf("--oidc-secret-file: %w", err)
		}
		cfg.TokenSource, err = c.oidc.TokenSource(cmd.Context())
		return cfg, hint.Next(err, "check --oidc-issuer, --oidc-client, --oidc-secret-file and --oidc-scope")
	case c.oidc.Scopes != nil || c.oidc.Audience != "":
		return cfg, usageError{errors.New("--oidc-scope and --oidc-audience need --oidc-issuer")}
	case c.tokenFile == "" && c.certificate != "":
	case c.tokenFile == "" && os.Getenv("FERRY_TOKEN") != "":
		cfg.Token = os.Getenv("FERRY_TOKEN")
	default:
		cfg.TokenSource, err = client.TokenFile(cmp.Or(c.tokenFile, layout.Token(ledger.Name, netfile.AppToken)))
	}
	return cfg, hint.Next(err,
		"give --token-file or $FERRY_TOKEN; the admin of %s makes tokens with `ferry admin token create`", ledger.Name)
}

func (c *credentials) findGateways(cfg *client.Config, ledger *netfile.Ledger) (err error) {
	if c.authority != "" {
		cfg.Authorities, err = identity.LoadAuthorities(c.authority)
	} else if c.gateways != nil {
		cfg.Authorities, err = identity.SystemAuthorities()
	}
	if err != nil {
		return fmt.Errorf("--authority: %w", err)
	}
	for _, address := range c.gateways {
		host, port, _ := net.SplitHostPort(address)
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" {
			return usageError{fmt.Errorf("--gateway %q is not host:port", address)}
		}
		cfg.Gateways = append(cfg.Gateways, client.Gateway{Address: address})
	}
	for i := 0; c.gateways == nil && i < len(ledger.Gateways); i++ {
		cfg.Gateways = append(cfg.Gateways, client.Gateway{Address: ledger.Gateways[i].Address})
		if cfg.Authorities == nil {
			cfg.Gateways[i].Key = ledger.Gateways[i].Key[:]
		}
	}
	if cfg.Gateways == nil {
		return fmt.Errorf("the network file lists no gateway for ledger %s", ledger.Name)
	}
	return nil
}
