package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) memberExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export FILE",
		Short: "Write your ledgers and relays as they are now, for a newcomer",
		Long: `Write your ledgers and relays as they are now, for a newcomer to assemble its network file from.

Do not rotate validators between "ferry member add" and this: your route to the newcomer starts
with the set in the file.`,
		Args: Arguments(1, 1),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
			if _, err := os.Stat(args[0]); !errors.Is(err, fs.ErrNotExist) {
				return hint.Next(cmp.Or(err, fmt.Errorf("%s exists", args[0])), "give a new file's name")
			}
			network, err := a.withValidatorsInOffice(cmd.Context(), network)
			if err != nil {
				return err
			}
			share := network.Share(a.layout())
			if len(share.Processes()) == 0 {
				return hint.Next(fmt.Errorf("%s holds the key of no ledger or relay", a.layout().Keys),
					"name the keys directory with --keys")
			}
			if err := share.Write(args[0]); err != nil {
				return err
			}
			return Print(cmd, map[string]any{
				"member": args[0], "ledgers": len(share.Ledgers), "relays": len(share.Relays),
			}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s, which is public: %s and %s.\n", args[0], count(len(share.Ledgers), "ledger"),
					count(len(share.Relays), "relay"))
			})
		}),
	}
}

// withValidatorsInOffice asks each ledger whose key is here, since the file has only the rotations that were made here.
func (a *app) withValidatorsInOffice(ctx context.Context, network *netfile.Network) (*netfile.Network, error) {
	network = a.upToDate(ctx, network, nil, rollPatience)
	for _, l := range admin.Held(network, a.layout()) {
		if l.Traits().Attached {
			continue // Its validators' stake answers for its root until that expires (R22).
		}
		ctx, cancel := context.WithTimeout(ctx, rollPatience)
		err := until(ctx, func() error {
			answers, err := directory.Exchange(ctx, directory.Of(network, l).KeptIn(a.layout()), nil,
				&memberv1.ExchangeRequest{Roots: true, DigestOnly: true})
			root, named := answers.InOffice(l.Name)
			if !named {
				return errors.Join(fmt.Errorf("too few nodes of %s say who its validators are", l.Name), err)
			}
			if !root.Equal(network.TrustRoot(l, l.LatestValidators())) {
				l.Rotations = append(l.Rotations, netfile.Rotation{Validators: directory.KeysOf(root)})
			}
			return nil
		})
		if cancel(); err != nil {
			return nil, hint.Next(err, "nothing was written: run this again once the ledger runs")
		}
	}
	return network, nil
}
