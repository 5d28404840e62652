package cli

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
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
	replace := cmd.Flags().Bool("replace-key", false, "the member has a new record key, or admins that you have missed")
	return a.changeCommand(admitting(onLedgers(cmd)), func(ctx context.Context, s *session, args []string) error {
		roll, err := readRoll(ctx, args[0])
		if err != nil {
			return err
		}
		entry, found := roll.Find(ctx, args[1])
		if !found {
			return hint.Next(fmt.Errorf("the node at %s knows no member with that fingerprint", args[0]),
				"nothing was changed: ask the member for the one that its `ferry member list` shows now")
		}
		record := entry.Record
		if known := s.network.Member(record.Name); known != nil && known.Key != record.Key && !*replace {
			return hint.Next(fmt.Errorf("the network has a member named %s under another record key", record.Name),
				"give --replace-key only if that very member has told you of a new key: a name is never "+
					"given to another")
		}
		ledgers, err := s.chosen()
		if ledgers = without(ledgers, record.Name); err == nil && !*replace {
			err = s.checkNotDropped(ctx, s.network.Members, ledgers, record.Name)
		}
		if held := s.network.Record(record.Name); err == nil && held != nil && len(ledgers) == 0 && !*replace {
			err = admin.CheckApproved(record, held)
		}
		if err != nil {
			return err
		}
		if err := s.admit(entry); err != nil {
			return hint.Next(err, "nothing was registered: take this up with %s", record.Name)
		}
		s.result.Details["member"] = record.Name
		if peer := s.network.Ledger(record.Name); peer != nil {
			if err := s.onEach(ledgers, "add peer "+peer.Name, func(client *admin.Admin) (uint64, error) {
				return client.AddPeer(ctx, peer, &entry.Root)
			}); err != nil {
				return err
			}
			s.result.Next = s.afterRotations(ctx, roll, entry)
			if err := s.noteApprovedRoot(entry); err != nil {
				return err
			}
		}
		enter := (*admin.Admin).Approve
		if *replace {
			enter = (*admin.Admin).ApproveNewKey
		}
		// This machine's copy comes last, since the processes that share it take their own ledger's word over it.
		if err := s.approve(ctx, ledgers, record, enter); err != nil {
			return err
		}
		if err := netfile.Keep(a.layout().File, record); err != nil || !*replace {
			return err
		}
		for _, l := range ledgers {
			if err := s.withdrawOutdated(ctx, l.Name, record.Name); err != nil {
				return err
			}
		}
		return nil
	})
}

// approve enters a record on some ledgers, and reports each relay to which that gives access.
func (s *session) approve(ctx context.Context, ledgers []*netfile.Ledger, record *member.Record,
	enter func(*admin.Admin, context.Context, *member.Record) (uint64, error),
) error {
	brought := make([][]applied, len(ledgers))
	err := s.onEach(ledgers, "approve "+record.Name, func(client *admin.Admin) (uint64, error) {
		before, err := client.Current(ctx)
		if err != nil {
			return 0, err
		}
		height, err := enter(client, ctx, record)
		if height == 0 || err != nil {
			return 0, err
		}
		after, err := client.Current(ctx)
		if err != nil {
			return 0, err
		}
		for _, relay := range after.Relays {
			if member.Owns(record.Name, relay.Name) && !slices.Contains(before.Relays, relay) {
				at := slices.Index(ledgers, client.Ledger)
				brought[at] = append(brought[at], applied{client.Ledger.Name, "add relay " + relay.Name, height})
			}
		}
		return height, nil
	})
	s.result.Changes = append(s.result.Changes, slices.Concat(brought...)...)
	return err
}

// readRoll trusts nothing about the node: its caller compares a fingerprint.
func readRoll(ctx context.Context, address string) (*directory.Roll, error) {
	roll, err := rollOf(ctx, directory.Ledger{Nodes: []netfile.Node{{Address: address}}})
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
	if err := s.draft.Add(part, s.draft.NextEdition()); err != nil {
		return err
	}
	return s.stage()
}

// noteApprovedRoot corrects the validators that an earlier run left in the file, if this one has registered others.
func (s *session) noteApprovedRoot(entry directory.Entry) error {
	l := s.draft.Ledger(entry.Record.Name)
	registered := slices.ContainsFunc(s.result.Changes, func(c applied) bool { return c.Height > 0 })
	if !registered || l.Traits().Attached || s.network.TrustRoot(l, l.LatestValidators()).Equal(entry.Root) {
		return nil
	}
	part, err := entry.Part()
	if err != nil {
		return err
	}
	return s.noteRotation(l.Name, part.Ledgers[0].Validators)
}

// afterRotations says what is left to do if either side of a new route rotated its validators between the
// newcomer's joining and its approval. Such a rotation is not on the route.
func (s *session) afterRotations(ctx context.Context, theirs *directory.Roll, newcomer directory.Entry) string {
	name, steps := newcomer.Record.Name, []string{}
	for _, change := range s.result.Changes {
		at := slices.IndexFunc(theirs.Entries, func(e directory.Entry) bool { return e.Record.Name == change.Ledger })
		if theirs.Ledger != name {
			continue
		} else if at < 0 {
			steps = append(steps, fmt.Sprintf("%s approves %s too", name, change.Ledger))
			continue
		}
		if part, err := netfile.PartOf(newcomer.Record); err == nil && change.Height > 0 &&
			!part.TrustRoot(&part.Ledgers[0], part.Ledgers[0].Validators).Equal(newcomer.Root) {
			steps = append(steps, fmt.Sprintf(
				"if calls wait from before its rotation, %[1]s runs `ferry admin peer reseal %[1]s %[2]s`",
				name, change.Ledger))
		}
		_ = s.asAdmin(change.Ledger, func(client *admin.Admin) error { // This is only advice.
			own, err := client.Current(ctx)
			if err == nil && !own.Root.Equal(theirs.Entries[at].Root) {
				root := "--root " + base64.StdEncoding.EncodeToString(own.Root.Data)
				if !client.Ledger.Traits().Attached {
					root = "--validators " + joinKeys(admin.ValidatorsOf(own))
				}
				steps = append(steps, fmt.Sprintf(
					"if calls wait, %[1]s runs `ferry admin peer trust %[1]s %[2]s %[3]s`", name, change.Ledger, root))
			}
			return err
		})
	}
	return strings.Join(steps, "; ")
}
