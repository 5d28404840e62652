package cli

import (
	"context"
	"encoding/json"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
)

func (a *app) evidenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evidence LEDGER PEER",
		Short: "Export what a peer was last frozen for",
		Long: `Export the proof that a peer was frozen, for anyone to check with "ferry verify".

The file shows nothing of any call, unless --disclose adds the delivery and the reason.
Give that one only to the peer.`,
		Args: Arguments(2, 2),
	}
	out := cmd.Flags().String("out", "", "write the evidence to this `file` (default standard output)")
	disclose := cmd.Flags().Bool("disclose", false,
		"include the delivery's calls and results in the clear, and the reason")
	return a.readCommand(cmd, longRead, func(ctx context.Context, client *admin.Admin, args []string) error {
		evidence, err := client.LastFreeze(ctx, args[1])
		if err == nil && !*disclose {
			err = evidence.Redact()
		}
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(evidence)
		if err != nil {
			return err
		}
		return a.export(cmd, "evidence", *out, encoded)
	})
}

func (a *app) thawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "thaw LEDGER PEER",
		Short: "Take deliveries from a frozen peer again, at the same cursor",
		Long: `Take deliveries from a frozen peer again, at the same cursor.

Nothing that the peer attested before the thaw can freeze it again. What it attests afterwards can.`,
		Args: Arguments(2, 2),
	}
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if _, err := findLedger(s.network, args[1]); err != nil {
			return err
		}
		return s.on(args[0], "thaw "+args[1], func(client *admin.Admin) (uint64, error) {
			return client.Thaw(ctx, args[1])
		})
	})
}
