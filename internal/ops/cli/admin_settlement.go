package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/wire/registry"
)

// stillRunsWithin is how long a ledger that is said to be gone is given to answer.
const stillRunsWithin = 3 * time.Second

func (a *app) settlementCommand() *cobra.Command {
	return group("settlement", "Agree the open calls to a member that is gone for good", a.settlementDraftCommand(),
		a.settlementSignCommand(), a.settlementApplyCommand())
}

// printSettlement counts a settlement's calls by their outcomes.
func printSettlement(cmd *cobra.Command, s *admin.Settlement, path, next string) error {
	var tally struct {
		File     string `json:"file"`
		Calls    int    `json:"calls"`
		Executed int    `json:"executed"`
		Attested int    `json:"attested"`
	}
	tally.File, tally.Calls = path, len(s.Calls)
	for _, call := range s.Calls {
		if call.Outcome == "executed" {
			tally.Executed++
		}
		if call.Attested {
			tally.Attested++
		}
	}
	return Print(cmd, tally, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %s from %s to %s.\n", path, count(tally.Calls, "open call"), s.Ledger, s.Gone)
		if s.Signatures != nil {
			fmt.Fprintf(w, "Executed: %d. Rolled back: %d. With the verdict of %s itself: %d.\n", tally.Executed,
				tally.Calls-tally.Executed, s.Gone, tally.Attested)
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

func (a *app) settlementSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign GONE FILE",
		Short: "As the gone member, give each of a draft's calls its outcome, and sign it",
		Long: `Give each call in FILE the verdict that a copy of the gone ledger has for it, and sign the file. The
ledger's archive is read, and each backup that --from names. A call that is left "open" is rolled back. If you know that
one was executed, first change its outcome in the file to "executed".

This takes the member's record key, or in a network without records the ledger's admin key.`,
		Args: Arguments(2, 2),
	}
	from := cmd.Flags().StringArray("from", nil, "also read the backup or the data `directory`; may be repeated")
	lost := cmd.Flags().Bool("no-archive", false, "the ledger had no archive, or that is lost too")
	cmd.RunE = a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, args []string) error {
		gone, s, err := readSettlement(network, args, func(s *admin.Settlement) string { return s.Gone })
		if err != nil {
			return err
		}
		path := a.layout().AdminKey(gone.Name)
		if network.Member(gone.Name) != nil {
			path = a.layout().RecordKey(gone.Name)
		}
		key, err := identity.LoadKey(path)
		if err != nil {
			return hint.Next(err, "put that key there from its backup, or name its directory with --keys")
		}
		if err := a.checkGone(cmd.Context(), network, gone); err != nil {
			return err
		}
		if gone.Archive == "" && len(*from) == 0 && !*lost {
			return hint.Next(errors.New("no copy of the ledger is named, so the settlement could contradict it"),
				"name its latest backup with --from, or if there is none add --no-archive")
		}
		if gone.Archive != "" && !*lost {
			*from = append(*from, "archive")
		}
		for i := range s.Calls {
			s.Calls[i].Attested = false // Only a copy can say so.
		}
		s.Committed = nil
		for _, copied := range *from {
			if err := a.readStored(cmd, network, gone, copied, func(stored *process.Stored) error {
				return s.Heed(stored.Unacked(s.Ledger, s.Pairs()))
			}); err != nil {
				return hint.Next(err, "nothing is signed: correct the file, or add --no-archive if the archive is lost")
			}
		}
		if err := s.Sign(key); err != nil {
			return err
		}
		if err := writeJSON(args[1], s); err != nil {
			return err
		}
		return printSettlement(cmd, s, args[1], fmt.Sprintf("give it to the admin of %s, for `ferry admin settlement "+
			"apply`, and never start %s again", s.Ledger, s.Gone))
	})
	return cmd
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

// checkGone refuses a ledger that could still decide the calls.
func (a *app) checkGone(ctx context.Context, network *netfile.Network, l *netfile.Ledger) error {
	ctx, cancel := context.WithTimeout(ctx, stillRunsWithin)
	defer cancel()
	answers, _ := directory.Exchange(ctx, directory.Of(network, l).KeptIn(a.layout()), nil,
		&memberv1.ExchangeRequest{Roots: true, Held: directory.Held(network)})
	if _, runs := answers.InOffice(l.Name); runs {
		return hint.Next(fmt.Errorf("ledger %s still runs, and could decide these calls otherwise", l.Name),
			"stop it for good first")
	}
	return nil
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
	return a.changeCommand(cmd, func(ctx context.Context, session *session, args []string) error {
		_, s, err := readSettlement(session.network, args, func(s *admin.Settlement) string { return s.Ledger })
		if err != nil {
			return err
		}
		gone, err := findLedger(session.network, s.Gone)
		if err != nil {
			return err
		}
		if record := session.network.Member(gone.Name); record != nil {
			signer = record.Key
		} else if signer.IsZero() {
			signer = gone.Admin
		}
		if s.Signer != registry.Key(signer) {
			return hint.Next(fmt.Errorf("%s is not signed with the key %s of %s", args[1], signer, gone.Name),
				"have its admin run `ferry admin settlement sign`")
		}
		return session.on(s.Ledger, "settle with "+s.Gone, func(client *admin.Admin) (uint64, error) {
			return client.Settle(ctx, s)
		})
	})
}
