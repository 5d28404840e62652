package cli

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func (a *app) memberEndorseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "endorse LEDGER NEWCOMER",
		Short: "Vouch for a member that you have approved",
		Long: `Say in your record that you have approved a newcomer. Members that have named you in
"ferry member accept" admit it once enough of their endorsers agree.

An endorsement counts for a week. Run this again to renew it, or if the newcomer has rotated its validators.
Withdrawing one does not remove the newcomer from a ledger that has admitted it.`,
		Example: "  ferry member endorse port customs",
		Args:    Arguments(2, 2),
	}
	withdraw := cmd.Flags().Bool("withdraw", false, "take the endorsement back")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		own, name := args[0], args[1]
		if _, err := findLedger(s.network, own); err != nil {
			return err
		}
		isOf := func(e member.Endorsement) bool { return e.Record.Name == name }
		if *withdraw {
			return s.stopEndorsing(ctx, own, name)
		}
		endorsement, err := s.endorsementOf(ctx, own, name)
		if err != nil {
			return err
		}
		seen := map[string]uint64{}
		for _, record := range s.network.Records() {
			if record.Name != own && record.Number > 0 {
				seen[record.Name] = record.Number
			}
		}
		if err := s.asAdmin(own, func(client *admin.Admin) error {
			drafts, err := client.Drafts(ctx)
			endorsement, seen = asDrafted(drafts, endorsement, seen)
			return err
		}); err != nil {
			return err
		}
		s.result.Details["until"] = time.UnixMilli(endorsement.UntilMs).UTC().Format(time.RFC3339)
		s.result.Next = fmt.Sprintf("see who has admitted it with `ferry member approvals%s %s`", a.pathFlags(), name)
		return s.publish(ctx, own, "endorse "+name, func(next *draftRecord) error {
			if at := slices.IndexFunc(next.Endorsements, isOf); at < 0 {
				next.Endorsements = append(next.Endorsements, endorsement)
			} else if reflect.DeepEqual(next.Endorsements[at], endorsement) {
				return nil
			} else {
				next.Endorsements[at] = endorsement
			}
			next.Seen = seen
			return nil
		})
	})
}

// asDrafted gives an endorsement the end and the seen records that it has in a waiting draft. A repeat of the command
// then makes the record that was approved, though that may have taken hours.
func asDrafted(
	drafts []*member.Record, e member.Endorsement, seen map[string]uint64,
) (member.Endorsement, map[string]uint64) {
	for _, draft := range drafts {
		appendix := draft.Appendix()
		for _, drafted := range appendix.Endorsements {
			if drafted.Record.ID() == e.Record.ID() && drafted.Root.Equal(e.Root) && drafted.Accepts == e.Accepts &&
				e.UntilMs-drafted.UntilMs <= (registry.ProposalLife+time.Hour).Milliseconds() {
				return drafted, appendix.Seen
			}
		}
	}
	return e, seen
}

// endorsementOf describes a member as the own ledger has it. Its end is a whole hour, so that running the command
// again offers the same record.
func (s *session) endorsementOf(ctx context.Context, own, name string) (e member.Endorsement, _ error) {
	if err := s.asAdmin(own, func(client *admin.Admin) error {
		r, err := patiently(ctx, func() (*registry.Registry, error) { return client.Latest(ctx) })
		if err != nil {
			return err
		}
		if e.Record = r.Member(name); e.Record == nil || r.Peer(name) == nil {
			return hint.Next(fmt.Errorf("%s has approved no other ledger named %.64q", own, name),
				"run `ferry member approve` first")
		}
		if why := r.Unheeded(name, func(string) bool { return false }); why != "" {
			return fmt.Errorf("%s is %s", name, why)
		}
		gone, err := client.Gone(ctx)
		if slices.Contains(gone, name) {
			return fmt.Errorf("%s has settled with %s as gone for good", own, name)
		}
		return err
	}); err != nil {
		return e, err
	}
	// The nodes that answer may be a block behind the one that took the approval.
	if err := until(ctx, func() error {
		roll, err := rollOf(ctx, directory.Of(s.network, s.network.Ledger(own)).KeptIn(s.layout()))
		if err != nil {
			return err
		}
		at := slices.IndexFunc(roll.Entries, func(entry directory.Entry) bool { return entry.Record.Name == name })
		if at < 0 {
			return fmt.Errorf("the nodes of %s do not show %s yet", own, name)
		}
		e.Root = roll.Entries[at].Root
		return nil
	}); err != nil {
		return e, err
	}
	part, err := directory.Entry{Record: e.Record, Root: e.Root}.Part()
	if err != nil || len(part.Ledgers) == 0 {
		return e, hint.Next(errors.Join(fmt.Errorf("the record of %s describes no ledger", name), err),
			"take this up with %s", name)
	}
	e.Accepts = part.Ledgers[0].Terms.Stated()
	e.UntilMs = time.Now().Add(member.EndorsementLasts).Truncate(time.Hour).UnixMilli()
	return e, nil
}

func (a *app) memberAcceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept LEDGER",
		Short: "Admit each newcomer that enough members of your choice endorse",
		Long: `Have a ledger admit a newcomer by itself, once --need of the members in --endorsers have endorsed it.

That many of their record keys can then give your ledger a peer, which may call every service that allows "*".
They cannot change or bring back a member that your ledger has ever had.`,
		Example: "  ferry member accept customs --endorsers port,bank,shipping --need 2",
		Args:    Arguments(1, 1),
	}
	var chosen registry.Endorsers
	cmd.Flags().StringSliceVar(&chosen.Members, "endorsers", nil, "the `members` whose word counts")
	cmd.Flags().IntVar(&chosen.Need, "need", 0, "how many of them must agree")
	off := cmd.Flags().Bool("off", false, "admit only those whom you approve yourself")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if *off != (len(chosen.Members) == 0) || *off != (chosen.Need == 0) {
			return usageError{errors.New("give both --endorsers and --need, or else --off")}
		}
		change := "admit no newcomer by itself"
		if !*off {
			endorsers := strings.Join(chosen.Members, ", ")
			change = fmt.Sprintf("admit newcomers endorsed by %d of %s", chosen.Need, endorsers)
		}
		return s.on(args[0], change, func(client *admin.Admin) (uint64, error) {
			return client.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
				if !*off {
					chosen.Accept = client.Accepts(r)
				}
				return registry.Change{SetEndorsers: &chosen}, nil
			})
		})
	})
}
