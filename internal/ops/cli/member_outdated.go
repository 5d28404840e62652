package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
)

// An endorsement admits a member as it was then, and the ledger that takes it cannot know better. So no command that
// makes one untrue finishes while it stands.

// endorsed returns a member's record as another's endorsement has it, or nil if none stands.
func endorsed(by *member.Record, name string) *member.Record {
	if by == nil {
		return nil
	}
	for _, e := range by.Appendix().Endorsements {
		if e.Record.Name == name && e.Stands(time.Now().UnixMilli()) {
			return e.Record
		}
	}
	return nil
}

func (s *session) stopEndorsing(ctx context.Context, own, name string) error {
	return s.publish(ctx, own, "stop endorsing "+name, func(next *draftRecord) error {
		next.Endorsements = slices.DeleteFunc(next.Endorsements, func(e member.Endorsement) bool {
			return e.Record.Name == name
		})
		_, err := findLedger(s.network, name)
		return err
	})
}

// withdrawOutdated takes back a ledger's endorsement of a member that it has settled with, or knows by another key.
func (s *session) withdrawOutdated(ctx context.Context, own, name string) error {
	var outdated bool
	if err := s.asAdmin(own, func(client *admin.Admin) error {
		r, err := client.Latest(ctx)
		if err != nil {
			return err
		}
		gone, err := client.Gone(ctx)
		was, is := endorsed(r.Member(own), name), r.Member(name)
		outdated = was != nil && (slices.Contains(gone, name) || is != nil && is.Key != was.Key)
		return err
	}); err != nil || !outdated {
		return err
	}
	if err := s.stopEndorsing(ctx, own, name); err != nil {
		return fmt.Errorf("that is done, but %s still endorses %s as it was: %w", own, name, err)
	}
	return nil
}

// checkUnendorsed fails while any member but those that are gone endorses one that is retiring.
func (s *session) checkUnendorsed(ctx context.Context, name string, gone []string) error {
	gone, err := s.withSettled(ctx, name, gone)
	if err != nil {
		return err
	}
	asked, latest := directory.AskApprovals(ctx, s.inquiry(s.network, name).Trusting(ctx), name)
	isGone := func(peer string) bool { return slices.Contains(gone, peer) }
	if silent := slices.DeleteFunc(asked.NoAnswer, isGone); len(silent) > 0 {
		return hint.Next(fmt.Errorf("no answer from %s, which may endorse %s", hint.Some(silent), name),
			"run this again")
	}
	var endorsers []string
	for _, record := range latest.Records() {
		if record.Standing == member.Active && !isGone(record.Name) && endorsed(record, name) != nil {
			endorsers = append(endorsers, record.Name)
		}
	}
	if len(endorsers) == 0 {
		return nil
	}
	return hint.Next(fmt.Errorf("%s is still endorsed by %s, so another ledger could admit it and save calls to it",
		name, hint.Some(endorsers)), "have each run `ferry member endorse LEDGER %s --withdraw`, or wait until their "+
		"endorsements lapse, and run this again", name)
}
