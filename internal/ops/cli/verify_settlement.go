package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

const settlementFlag, trustSurvivor = "settlement", "trust-survivor"

func addSettlementFlags(cmd *cobra.Command) {
	cmd.Flags().String(settlementFlag, "", "for an outcome from a settlement, the `file` that the gone member signed")
	cmd.Flags().Bool(trustSurvivor, false, "in its place, take the word of the admins who entered that outcome")
}

// checkAgreement returns a note on who vouches for an outcome from a settlement. A survivor's admins choose whose key
// their ledger takes for the gone member's, so only a signature under the key that the reader knows shows an agreement.
func checkAgreement(cmd *cobra.Command, network *netfile.Network, source string, o *event.Outcome) (string, error) {
	path, _ := cmd.Flags().GetString(settlementFlag)
	if !o.Agreed && path == "" {
		return "", nil
	}
	if trusts, _ := cmd.Flags().GetBool(trustSurvivor); trusts && !cmd.Flags().Changed(settlementFlag) {
		return "the admins of " + source + " entered this outcome; it proves neither what the destination did, " +
			"nor that its admin agreed", nil
	}
	notProven := func(why error) (string, error) {
		return "", hint.Next(fmt.Errorf("NOT proven: %w", why),
			"give the signed file with --%s, or take the word of %s with --%s", settlementFlag, source, trustSurvivor)
	}
	if path == "" {
		return notProven(fmt.Errorf("the admins of %s entered this outcome from a settlement", source))
	}
	_, s, err := readSettlement(network, []string{source, path}, func(s *admin.Settlement) string { return s.Ledger })
	if err != nil {
		return "", err
	} else if !o.Agreed {
		return "the ledgers themselves decided this call, so the settlement has no part in it", nil
	}
	gone, err := findLedger(network, s.Gone)
	if err != nil {
		return "", err
	}
	if signer := settlementSigner(network, gone.Name, gone.Admin); s.Signer != registry.Key(signer) {
		return notProven(fmt.Errorf("%s is not signed with the key %s of %s", path, signer, gone.Name))
	}
	if err := cmp.Or(s.Backs(o), s.CheckConsents(network.Record(gone.Name))); err != nil {
		return notProven(err)
	}
	return "the admin of " + gone.Name + " signed this outcome; it does not prove what that ledger did", nil
}
