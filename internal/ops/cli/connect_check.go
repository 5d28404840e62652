package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/connect/webhook"
	"tidewater.example/ferry/internal/ops/hint"
)

func checkWebhookCommand() *cobra.Command {
	var cfg webhook.Config
	cmd := &cobra.Command{
		Use: "check-webhook SERVICE", Short: "Try an HTTP service against the rules for serving calls",
		Long: `Send an HTTP service repeated, late and wrongly signed requests, and say which rules it breaks.
This needs no network. The calls come from a made-up service of the ledger ` + webhook.CheckLedger + `, and
each is rolled back, so the service is never told to do any work.`,
		Example: "  ferry connect check-webhook customs/desk --url http://localhost:8080 --secret-file secret " +
			"--payload order.json",
		Args: Arguments(1, 1),
	}
	loadSecrets := endpointFlags(cmd, &cfg)
	payloadFile := cmd.Flags().String("payload", "", "a `file` with a payload that the service accepts three times")
	_ = cmd.MarkFlagRequired("payload") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cfg.Service = args[0]; !strings.Contains(cfg.Service, "/") {
			return usageError{errors.New("name the service as LEDGER/SERVICE")}
		}
		payload, err := os.ReadFile(*payloadFile)
		if err := errors.Join(err, loadSecrets()); err != nil {
			return err
		}
		trials, err := webhook.Check(cmd.Context(), cfg, payload)
		if err != nil {
			return err
		}
		err = Print(cmd, map[string]any{"rules": trials}, func(w io.Writer) { writeTrials(w, trials) })
		if err == nil && slices.ContainsFunc(trials, func(t webhook.Trial) bool { return t.Failure != "" }) {
			return hint.Next(errors.New("the service breaks a rule"),
				`see "What your service must do" in docs/apps/webhooks.md`)
		}
		return err
	}
	return cmd
}

func writeTrials(w io.Writer, trials []webhook.Trial) {
	for _, trial := range trials {
		if trial.Failure == "" {
			fmt.Fprintf(w, "ok\t%s\n", trial.Rule)
		} else {
			fmt.Fprintf(w, "FAILED\t%s: %s\n", trial.Rule, trial.Failure)
		}
	}
}
