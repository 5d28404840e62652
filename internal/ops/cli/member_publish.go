package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// draftRecord is a member's next record, while a command edits it.
type draftRecord struct {
	*netfile.Network
	member.Appendix
	Standing member.Standing
	// Approvals, if set, is how many the ledger is about to require.
	Approvals int
}

func (a *app) memberPublishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish NAME",
		Short: "Publish your record: the first, or under a new key",
		Long: `Publish a record of your machines as this machine knows them.
The commands that change them publish by themselves.

Run this once in a network whose file has no members, and with --new-key when your record key is lost or stolen.
Either way, each other member then approves the key with "ferry member approve".`,
		Args: Arguments(1, 1),
	}
	newKey := cmd.Flags().Bool("new-key", false, "replace the record key")
	return a.changeCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		name, path := args[0], a.layout().RecordKey(args[0])
		if err := errors.Join(netfile.CheckName(name), s.network.CheckMemberName(name)); err != nil {
			return usageError{err}
		}
		if len(s.network.Part(name).Processes()) == 0 || s.network.Ledger(name) != nil && !s.administers(name) {
			return hint.Next(fmt.Errorf("%s is not a member that is administered here", name),
				"name your ledger, and the keys directory with --keys")
		}
		if err := s.catchUp(ctx, name); err != nil {
			return err
		}
		approved := s.network.Member(name)
		signing, err := path, error(nil)
		if *newKey {
			signing, err = s.nextRecordKey(ctx, name)
		} else if approved == nil && !netfile.Has(path) {
			_, err = signer.Admin.Create(path)
		}
		if err == nil {
			err = s.publishUnder(ctx, signing, name, "publish the record", func(*draftRecord) error { return nil })
		}
		if err == nil && *newKey {
			err = cmp.Or(identity.Confirm(path), admin.CheckInSigner(path))
		}
		if err != nil {
			return err
		}
		if approved != nil && !*newKey || s.network.Ledger(name) == nil {
			return nil
		}
		line, err := s.approval(ctx, name)
		if *newKey {
			line += " --replace-key"
		}
		s.result.Next = "back up " + path + ", and have each other member run: " + line
		return err
	})
}

// nextRecordKey returns the file of the key that is to replace a member's record key, which stays until then. It keeps
// that of an unfinished run, but not one that the ledger has since replaced, as from an old backup.
func (s *session) nextRecordKey(ctx context.Context, name string) (string, error) {
	path := s.layout().RecordKey(name)
	if found, err := signer.Load(path + identity.PendingSuffix); err == nil && s.network.Ledger(name) != nil {
		isUnder := func(record *member.Record) bool { return record != nil && record.Key == identity.Public(found) }
		if err := s.asAdmin(name, func(client *admin.Admin) error {
			made, err := client.Made(ctx)
			if err != nil {
				return err
			} else if !slices.ContainsFunc(made, func(c registry.Change) bool { return isUnder(c.SetMember) }) {
				return client.DropUnusedFileKey(ctx, path)
			}
			if current, err := client.Latest(ctx); err != nil || isUnder(current.Member(name)) {
				return err
			}
			return os.Remove(path + identity.PendingSuffix)
		}); err != nil {
			return "", err
		}
	}
	return signer.Admin.Propose(path)
}

// administers reports whether a ledger's admin key is here.
func (s *session) administers(name string) bool {
	return slices.Contains(admin.Held(s.network, s.layout()), s.network.Ledger(name))
}

// publisher returns the member whose record must list a process of this name, or "" if the process is one for
// the network file. It refuses a name that is another member's to change.
func (s *session) publisher(process string) (string, error) {
	owner := s.network.Owner(process)
	if _, err := os.Stat(s.layout().RecordKey(owner)); owner != "" && err != nil {
		return "", hint.Next(fmt.Errorf("%s is %s's to change, and that member's record key is not here: %w",
			process, owner, err),
			"have %s run this command; the change then spreads by itself", owner)
	}
	return owner, nil
}

// catchUp learns the records that a member's own ledger has.
func (s *session) catchUp(ctx context.Context, name string) error {
	_, err := s.heldRecord(ctx, name)
	return err
}

// heldRecord is catchUp, and returns the member's own. The first may differ from that which the file now stands for.
func (s *session) heldRecord(ctx context.Context, name string) (*member.Record, error) {
	var records []*member.Record
	if s.network.Ledger(name) != nil {
		// A ledger that cannot be reached here may be on the move, and enter tells if it has a later record.
		records = s.inquiry(s.network, name).Records(ctx)
	}
	if err := s.keep(records...); err != nil {
		return nil, err
	}
	held := s.network.Record(name)
	for _, record := range records {
		if record.Name == name && held != nil && held.Number == 0 && record.Key == held.Key {
			return record, nil
		}
	}
	return held, nil
}

// keep stores approved records on this machine.
func (s *session) keep(records ...*member.Record) (err error) {
	if err := directory.Keep(s.layout().File, s.network, records); err != nil {
		return err
	}
	s.network, err = s.draft.Current()
	return err
}

// publish signs a member's next record, enters it on the member's own ledger, and offers it to all others.
// An edit that changes nothing offers the present record again.
func (s *session) publish(ctx context.Context, name, change string, edit func(*draftRecord) error) error {
	return s.publishUnder(ctx, s.layout().RecordKey(name), name, change, edit)
}

// publishUnder is publish with the key in a file. Only one that is pending may be another than the approved key.
func (s *session) publishUnder(ctx context.Context, keyFile, name, change string, edit func(*draftRecord) error) error {
	key, err := signer.Load(keyFile)
	if err != nil {
		return hint.Next(fmt.Errorf("the record key of %s: %w", name, err),
			"run this where that key is; `ferry member publish --help` tells how to make one")
	}
	held, err := s.heldRecord(ctx, name)
	if err != nil {
		return err
	}
	next := &draftRecord{Network: s.network.Part(name)}
	if held != nil {
		next.Standing = held.Standing
	}
	if terms, has := admin.PublishedTerms(held); has && len(next.Ledgers) > 0 {
		next.Ledgers[0].Terms = terms
	}
	// A thief of the former key may have written the endorsements.
	if held != nil && held.Key == identity.Public(key) {
		next.Appendix = held.Appendix()
		next.Endorsements = slices.DeleteFunc(next.Endorsements, func(e member.Endorsement) bool {
			return !e.Stands(time.Now().UnixMilli())
		})
	}
	if err := edit(next); err != nil {
		return err
	}
	if err := errors.Join(next.Validate(), next.CheckPart(name)); err != nil {
		return hint.Next(err, "nothing was published: correct the command and run it again")
	}
	if err := s.checkStaysFenced(ctx, next.Ledger(name)); err != nil {
		return err
	}
	record := next.Part(name).Describe(name)
	record.Standing = next.Standing
	record.Append(next.Appendix)
	if n := len(next.Endorsements); n > member.MostEndorsements || n > 0 && len(record.Encode()) > limit.RecordBytes {
		return hint.Next(fmt.Errorf("a record has room for %d endorsements and %d bytes", member.MostEndorsements,
			limit.RecordBytes),
			"nothing was published: make room with `ferry member endorse%s %s %s --withdraw`", s.pathFlags(), name,
			next.Endorsements[0].Record.Name)
	}
	if held != nil && held.Key != identity.Public(key) && keyFile == s.layout().RecordKey(name) {
		return hint.Next(fmt.Errorf("%s is not the record key that the network has for %s",
			s.layout().RecordKey(name), name),
			"restore that key, or run `ferry member publish%s %s --new-key`", s.pathFlags(), name)
	}
	peers := s.inquiry(s.network, name).Trusting(ctx) // The record may move the nodes.
	if record, err = s.enter(ctx, publication{record, held, key, next.Approvals}, change); err != nil {
		return err
	}
	if err := s.keep(record); err != nil {
		return err
	}
	s.result.Details["record"] = record.Number
	delete(s.result.Details, "not_yet_at")
	if missed := directory.Push(ctx, peers.With(record), record, key); len(missed) > 0 {
		s.result.Details["not_yet_at"] = missed
	}
	return nil
}

// approval returns the command with which others approve a member, as its running ledger has it.
func (s *session) approval(ctx context.Context, name string) (string, error) {
	l := s.network.Ledger(name)
	var entry directory.Entry
	// The nodes that answer may be a block behind the one that took the record.
	if err := until(ctx, func() error {
		roll, err := rollOf(ctx, directory.Of(s.network, l).KeptIn(s.layout()))
		if err != nil {
			return err
		}
		published := s.network.Record(name).ID()
		at := slices.IndexFunc(roll.Entries, func(e directory.Entry) bool { return e.Record.ID() == published })
		if at < 0 {
			return fmt.Errorf("the nodes of %s do not show its record yet", name)
		}
		entry = roll.Entries[at]
		return nil
	}); err != nil {
		return "", hint.Next(err, "run `ferry member list%s` for its fingerprint", s.pathFlags())
	}
	s.result.Details["fingerprint"] = entry.ExactFingerprint()
	s.result.Details["stable_fingerprint"] = entry.Fingerprint()
	return approveLine(l, entry), nil
}

func approveLine(l *netfile.Ledger, entry directory.Entry) string {
	return strings.Join([]string{"ferry member approve", l.Nodes[0].Address, entry.Fingerprint()}, " ")
}
