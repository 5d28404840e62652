package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) settlementApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve GONE FILE",
		Short: "As an admin of a gone member that required approvals, add yours to a signed settlement",
		Args:  Arguments(2, 2),
	}
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		gone, s, err := readSettlement(network, args, func(s *admin.Settlement) string { return s.Gone })
		if err != nil {
			return err
		}
		key, err := signer.Load(a.layout().AdminKey(gone.Name))
		if err != nil {
			return hint.Next(err, "put your admin key there from its backup, or name its directory with --keys")
		}
		if err := s.Consent(key); err != nil {
			return hint.Next(err, "nothing was approved: run `ferry admin settlement sign` first")
		}
		return saveSigned(cmd, network, s, args[1])
	})
	return cmd
}

// saveSigned writes a settlement that the gone member has signed, and says who is to have it next.
func saveSigned(cmd *cobra.Command, network *netfile.Network, s *admin.Settlement, path string) error {
	if err := writeJSON(path, s); err != nil {
		return err
	}
	next := fmt.Sprintf("give it to the admin of %s, for `ferry admin settlement apply`", s.Ledger)
	if err := s.CheckConsents(network.Record(s.Gone)); err != nil {
		next = fmt.Sprintf("%v: have each run `ferry admin settlement approve`", err)
	}
	return printSettlement(cmd, s, path, next+", and never start "+s.Gone+" again")
}
