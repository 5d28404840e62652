package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/wire/route"
)

// signing is a settlement that the gone member is about to sign.
type signing struct {
	*app
	cmd     *cobra.Command
	network *netfile.Network
	gone    *netfile.Ledger
	file    *admin.Settlement
	// copies are those of the gone ledger, and committed has the deals that its admin names.
	copies, committed []string
	// written is how many calls its admin says that it has given an outcome, and found is how many the file came with.
	written, found int
	// survivorTime had come by the survivor's clocks before any copy was read. It is zero if they have not said.
	survivorTime time.Time
	// stopper is nil until the archive has been read.
	stopper *process.Stopper
}

// decide gives the file what the copies show. A refusal of the first reading stops nothing, and only a reading that
// follows the stops has all that the ledger will ever do.
func (g *signing) decide(rollBackRest bool) error {
	g.found, g.survivorTime = len(g.file.Written()), g.askSurvivorTime()
	if err := g.read(rollBackRest); err != nil || g.stopper == nil {
		return err
	}
	for {
		if again, err := g.stopper.StopAll(g.cmd.Context()); !again {
			return err
		} else if err := g.read(rollBackRest); err != nil {
			return fmt.Errorf("the validators of %s are now stopped, but: %w", g.gone.Name, err)
		}
	}
}

func (g *signing) askSurvivorTime() time.Time {
	ctx := g.cmd.Context()
	if calls, _ := g.file.StillExecutable(time.Time{}); calls == 0 {
		return time.Time{}
	}
	survivor := directory.Latest(ctx, g.network).Ledger(g.file.Ledger)
	if survivor == nil {
		return time.Time{}
	}
	// Too few answers give no time.
	answers, _ := directory.Exchange(ctx, directory.Ledger{Nodes: survivor.Nodes}, nil,
		&memberv1.ExchangeRequest{Held: directory.Held(g.network), Clock: true})
	return answers.Clock()
}

func (g *signing) read(rollBackRest bool) error {
	before, began := g.file.Committed, time.Now()
	doubt, err := g.heedCopies()
	if err == nil {
		err = g.file.MarkCommitted(g.committed)
	}
	if err != nil {
		return err
	}
	// The survivor may have written them, so they are neither kept nor dropped without the signer's word.
	if dropped := g.file.Lacks(before); len(dropped) > 0 {
		return hint.Next(fmt.Errorf("the file has %s that neither a copy nor --committed now shows, such as %x",
			count(len(dropped), "committed deal"), dropped[0][:]),
			"nothing is signed: give the same --from and --committed as before, or edit its committed_deals")
	}
	unstopped := errors.New("no archive of it was read")
	if g.stopper != nil {
		unstopped = g.stopper.Doubt()
	}
	if rollBackRest {
		doubt = nil
	}
	return cmp.Or(g.checkWritten(), checkNoGuess(g.file, doubt), g.checkTooLateToExecute(began, unstopped))
}

// heedCopies gives the file the copies' verdicts. doubt is nil if one of them is known to be the latest, and wraps
// process.ErrStale if all are known not to be.
func (g *signing) heedCopies() (doubt, _ error) {
	ctx, s := g.cmd.Context(), g.file
	s.Unheed()
	doubt = errors.New("no copy of it was read")
	var lineages []process.Lineage
	for i, copied := range g.copies {
		err := g.readStored(g.cmd, g.network, g.gone, copied, func(stored *process.Stored) error {
			lineages = append(lineages, stored.Lineage)
			if g.stopper == nil {
				g.stopper = stored.Stopper(ctx)
			}
			own := stored.CheckLatest(ctx, s.Ledger, route.Hash(s.Heard))
			if own == nil {
				own = g.stopper.Misplaced()
			}
			if i == 0 || own == nil || errors.Is(doubt, process.ErrStale) {
				doubt = own
			}
			return s.Heed(stored.Unacked(s.Ledger, s.Pairs()))
		})
		if abandoned := process.CheckKept(lineages...); abandoned != nil {
			return nil, abandoned
		} else if errors.Is(err, process.ErrNewerRules) {
			return nil, err
		} else if err != nil {
			return nil, hint.Next(err,
				"nothing is signed: correct the file, or add --no-archive if the archive is lost")
		}
	}
	return doubt, nil
}

// shownWritten is how many calls a refusal names.
const shownWritten = 20

// checkWritten refuses outcomes that the survivor may have put into its draft.
func (g *signing) checkWritten() error {
	written := g.file.Written()
	if len(written) == 0 || g.found == g.written {
		return nil
	}
	var shown strings.Builder
	for _, call := range written[:min(len(written), shownWritten)] {
		fmt.Fprintf(&shown, "\n  %.70q is %.40q, with a result of %d bytes", call.Key, call.Outcome, len(call.Result))
	}
	return hint.Next(fmt.Errorf("the file gives %s an outcome, and no copy of %s shows %d of those, such as:%s",
		count(g.found, "call"), g.gone.Name, len(written), &shown),
		"nothing is signed: give --written with the number of outcomes that you wrote yourself, and make any other "+
			"\"open\" again, with no result")
}

// checkNoGuess refuses to roll back what the gone ledger may have executed after its copies end.
func checkNoGuess(s *admin.Settlement, doubt error) error {
	calls, deals := s.Undecided()
	if doubt == nil || calls+deals == 0 {
		return nil
	}
	return hint.Next(fmt.Errorf("nothing shows what %s did with %s and %s: %w", s.Gone, count(calls, "open call"),
		count(deals, "locked deal"), doubt), "nothing is signed: find a later copy, or mark each call that your own "+
		"records show as \"executed\" in the file, count those with --written, name each such deal with "+
		"--committed, and add --roll-back-rest")
}

// checkTooLateToExecute refuses to roll back what validators that were not stopped may yet execute. A deadline has
// passed only if it has by the clocks of both members.
func (g *signing) checkTooLateToExecute(now time.Time, unstopped error) error {
	if g.survivorTime.Before(now) {
		now = g.survivorTime
	}
	s := g.file
	calls, until := s.StillExecutable(now)
	if unstopped == nil || calls == 0 {
		return nil
	}
	next := "go through your own records again, and run this again"
	if now.IsZero() {
		next = fmt.Sprintf("have another file drafted, since the nodes of %s do not tell this machine the time",
			s.Ledger)
	}
	return hint.Next(fmt.Errorf("the validators of %s cannot be stopped, since %w; until %s they could execute %s "+
		"that this would roll back", s.Gone, unstopped, until.UTC().Format(time.RFC3339), count(calls, "call")),
		"nothing is signed: once that time has come both here and at %s, %s", s.Ledger, next)
}
