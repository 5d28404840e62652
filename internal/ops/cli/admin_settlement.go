package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) settlementCommand() *cobra.Command {
	return group("settlement", "Agree the open calls to a member that is gone for good", a.settlementDraftCommand(),
		a.settlementSignCommand(), a.settlementApproveCommand(), a.settlementApplyCommand())
}

// printSettlement counts a settlement's calls by their outcomes.
func printSettlement(cmd *cobra.Command, s *admin.Settlement, path, next string) error {
	var tally struct {
		File     string `json:"file"`
		Calls    int    `json:"calls"`
		Executed int    `json:"executed"`
		Attested int    `json:"attested"`
		// Documents counts those of the results.
		Documents int `json:"documents"`
	}
	tally.File, tally.Calls = path, len(s.Calls)
	for _, call := range s.Calls {
		if call.Outcome == "executed" {
			tally.Executed++
		}
		if tally.Documents += len(call.Attachments); call.Attested {
			tally.Attested++
		}
	}
	return Print(cmd, tally, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s from %s to %s.\n", path, count(tally.Calls, "open call"), s.Ledger, s.Gone)
		if s.Signatures != nil {
			fmt.Fprintf(w, "Executed: %d. Rolled back: %d. With the verdict of %s itself: %d.\n", tally.Executed,
				tally.Calls-tally.Executed, s.Gone, tally.Attested)
		}
		if tally.Documents > 0 {
			fmt.Fprintf(w, "The results name %s, which %s cannot fetch: pass them on from the store of %s.\n",
				count(tally.Documents, "document"), s.Ledger, s.Gone)
			fmt.Fprintf(w, "So %s needs rules 8 to apply it. If it cannot upgrade, sign with --omit-documents.\n",
				s.Ledger)
		}
		fmt.Fprintln(w, "next:", next)
	})
}

func (a *app) settlementDraftCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft LEDGER GONE FILE",
		Short: "Write a file of the open calls to a suspended peer, for its admin to sign",
		Args:  Arguments(3, 3),
	}
	return a.readCommand(cmd, longRead, func(ctx context.Context, client *admin.Admin, args []string) error {
		if netfile.Has(args[2]) {
			return hint.Next(fmt.Errorf("%s exists", args[2]), "name another file")
		}
		s, err := client.Draft(ctx, args[1])
		if err != nil {
			return err
		}
		if err := writeJSON(args[2], s); err != nil {
			return err
		}
		return printSettlement(cmd, s, args[2],
			fmt.Sprintf("give it to the admin of %s, for `ferry admin settlement sign`", s.Gone))
	})
}

// readSettlement reads the file in the second argument, in which the ledger in the first must have a part.
func readSettlement(
	network *netfile.Network, args []string, party func(*admin.Settlement) string,
) (*netfile.Ledger, *admin.Settlement, error) {
	l, err := findLedger(network, args[0])
	if err != nil {
		return nil, nil, err
	}
	s := new(admin.Settlement)
	if err := readJSON(args[1], s); err != nil {
		return nil, nil, err
	}
	if s.Network != network.Name || party(s) != l.Name {
		return nil, nil, hint.Next(fmt.Errorf("%s settles the calls of %.70q to %.70q, in the network %.70q", args[1],
			s.Ledger, s.Gone, s.Network), "name that ledger, or another file")
	}
	return l, s, nil
}

// settlementSigner is the key of a gone member's record, or its admin's in a network without records.
func settlementSigner(network *netfile.Network, gone string, adminKey identity.PublicKey) identity.PublicKey {
	if record := network.Member(gone); record != nil {
		return record.Key
	}
	return adminKey
}

func (a *app) settlementApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply LEDGER FILE",
		Short: "Close the routes with the gone member for ever, and give the open calls their agreed outcomes",
		Args:  Arguments(2, 2),
	}
	var signer identity.PublicKey
	cmd.Flags().TextVar(&signer, "signer", signer,
		"in a network without records, the gone ledger's admin `key`, if that is no longer the network file's")
	cmd.Flags().Lookup("signer").DefValue = ""
	unsignedKeys := cmd.Flags().Bool("unsigned-keys", false,
		"take a file whose calls' keys are not signed, once you have compared it with the signer's own copy")
	return a.changeCommand(cmd, func(ctx context.Context, session *session, args []string) error {
		_, s, err := readSettlement(session.network, args, func(s *admin.Settlement) string { return s.Ledger })
		if err != nil {
			return err
		}
		gone, err := findLedger(session.network, s.Gone)
		if err != nil {
			return err
		}
		signer = settlementSigner(session.network, gone.Name, cmp.Or(signer, gone.Admin))
		if s.Signer != registry.Key(signer) {
			return hint.Next(fmt.Errorf("%s is not signed with the key %s of %s", args[1], signer, gone.Name),
				"have its admin run `ferry admin settlement sign`")
		}
		if err := session.on(s.Ledger, "settle with "+s.Gone, func(client *admin.Admin) (uint64, error) {
			if !*unsignedKeys {
				if err := checkKeysSigned(ctx, client, s); err != nil {
					return 0, err
				}
			}
			return client.Settle(ctx, s)
		}); err != nil {
			return err
		}
		return session.withdrawOutdated(ctx, s.Ledger, s.Gone)
	})
}

// checkKeysSigned refuses to end a call by a file that may have had other keys when its signer read it.
func checkKeysSigned(ctx context.Context, client *admin.Admin, s *admin.Settlement) error {
	if parts, err := s.Parts(); err != nil || len(s.Signatures) != len(parts) {
		return err
	}
	if open, err := client.Draft(ctx, s.Gone); err != nil || len(open.Calls) == 0 {
		return err
	}
	return hint.Next(errors.New("no signature covers the calls' keys, so they may have been changed since"),
		"have the admin of %s sign it with this release, or compare it with that admin's own copy and add "+
			"--unsigned-keys", s.Gone)
}
