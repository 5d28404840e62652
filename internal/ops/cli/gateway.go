package cli

import (
	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
)

func (a *app) gatewayCommand() *cobra.Command {
	var config process.Config
	cmd := a.processCommand(netfile.RoleGateway, "Run one gateway", &config)
	cmd.Flags().StringVar(&config.CertificateFile,
		"certificate", "", "also serve the certificate chain in this PEM `file`, for browsers")
	cmd.Flags().StringVar(&config.CertificateKeyFile,
		"certificate-key", "", "the PEM `file` with that certificate's key")
	cmd.Flags().StringSliceVar(&config.Origins, "allow-origin", nil,
		"let pages from these `origins` call the gateway, such as https://app.example.com")
	cmd.MarkFlagsRequiredTogether("certificate", "certificate-key")
	return cmd
}
