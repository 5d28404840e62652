package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
)

func (a *app) memberApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve HOST:PORT FINGERPRINT",
		Short: "Deal with a member, and follow its records from now on",
		Long: `Fetch the member with this fingerprint from one of its nodes, and register it on your own ledgers.

Get the fingerprint from the member over a channel that proves who sent it: it is all that you trust.
It is safe to run again, and it never changes the trust root of a ledger that you deal with already.`,
		Args: Arguments(2, 2),
	}
	replace := cmd.Flags().Bool("replace-key", false, "the member has a new record key")
	return a.changeCommand(onLedgers(cmd), func(ctx context.Context, s *session, args []string) error {
		roll, err := readRoll(ctx, args[0])
		if err != nil {
			return err
		}
		at := slices.IndexFunc(roll.Entries, func(e directory.Entry) bool { return e.Fingerprint() == args[1] })
		if at < 0 {
			return hint.Next(fmt.Errorf("the node at %s knows no member with that fingerprint", args[0]),
				"nothing was changed: ask the member for the one that its `ferry member list` shows now")
		}
		record := roll.Entries[at].Record
		if known := s.network.Member(record.Name); known != nil && known.Key != record.Key && !*replace {
			return hint.Next(fmt.Errorf("the network has a member named %s under another record key", record.Name),
				"give --replace-key only if that very member has told you of a new key: a name is never "+
					"given to another")
		}
		if err := s.admit(roll.Entries[at]); err != nil {
			return hint.Next(err, "nothing was registered: take this up with %s", record.Name)
		}
		ledgers, err := s.chosen()
		if err != nil {
			return err
		}
		ledgers = without(ledgers, record.Name)
		s.result.Details["member"] = record.Name
		if peer := s.network.Ledger(record.Name); peer != nil {
			if err := s.onEach(ledgers, "add peer "+peer.Name, func(client *admin.Admin) (uint64, error) {
				return client.AddPeer(ctx, peer)
			}); err != nil {
				return err
			}
			s.result.Next = s.afterRotations(ctx, roll, roll.Entries[at])
		}
		// This machine's copy comes last, since the processes that share it take their own ledger's word over it.
		if err := s.onEach(ledgers, "approve "+record.Name, func(client *admin.Admin) (uint64, error) {
			return client.Approve(ctx, record)
		}); err != nil {
			return err
		}
		return netfile.Keep(a.layout().File, record)
	})
}

// readRoll trusts nothing about the node: its caller compares a fingerprint.
func readRoll(ctx context.Context, address string) (*directory.Roll, error) {
	roll, err := rollOf(ctx, []netfile.Node{{Address: address}})
	return roll, hint.Next(err, "give the address of a ledger's node that is running, and open to this machine")
}

// admit puts a member that is new into the network file, which holds its trust root for `ferry verify`.
func (s *session) admit(entry directory.Entry) error {
	part, err := entry.Part()
	if err != nil {
		return err
	}
	name := entry.Record.Name
	if part.Name != s.network.Name {
		return fmt.Errorf("%s belongs to the network %q, not %q", name, part.Name, s.network.Name)
	}
	if err := s.network.CheckMemberName(name); err != nil || s.draft.Ledger(name) != nil {
		return err
	}
	if s.draft.Member(name) != nil {
		part.Members, part.Relays = nil, nil
	}
	return errors.Join(s.draft.Add(part, s.draft.NextEdition()), s.save())
}

// afterRotations says what is left to do if either side of a new route rotated its validators between the
// newcomer's joining and its approval. Such a rotation is not on the route.
func (s *session) afterRotations(ctx context.Context, theirs *directory.Roll, newcomer directory.Entry) string {
	name, steps := newcomer.Record.Name, []string{}
	for _, change := range s.result.Changes {
		at := slices.IndexFunc(theirs.Entries, func(e directory.Entry) bool { return e.Record.Name == change.Ledger })
		if change.Height == 0 || theirs.Ledger != name {
			continue
		} else if at < 0 {
			steps = append(steps, fmt.Sprintf("%s approves %s too", name, change.Ledger))
			continue
		}
		if part, err := netfile.PartOf(newcomer.Record); err == nil &&
			!part.TrustRoot(&part.Ledgers[0], part.Ledgers[0].Validators).Equal(newcomer.Root) {
			steps = append(steps, fmt.Sprintf("%[1]s, which has rotated, runs `ferry admin peer reseal %[1]s %[2]s`",
				name, change.Ledger))
		}
		_ = s.asAdmin(change.Ledger, func(client *admin.Admin) error { // This is only advice.
			own, err := client.Current(ctx)
			if err == nil && !own.Root.Equal(theirs.Entries[at].Root) {
				steps = append(steps, fmt.Sprintf("%[1]s runs `ferry admin peer trust %[1]s %[2]s --validators %[3]s`",
					name, change.Ledger, joinKeys(admin.ValidatorsOf(own))))
			}
			return err
		})
	}
	return strings.Join(steps, "; ")
}
