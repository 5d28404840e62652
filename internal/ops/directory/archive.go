package directory

import (
	"context"
	"errors"
	"fmt"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/netfile"
)

// LearnArchive gives a ledger from a record the archive that over a third of its nodes run with. That is set by hand
// and published by no command, so the record's stands only if no node says otherwise.
func LearnArchive(ctx context.Context, l *netfile.Ledger) error {
	answers, err := Exchange(ctx, l.Nodes, nil, &memberv1.ExchangeRequest{Roots: true})
	type archive struct {
		place     string
		versioned bool
	}
	votes, doubted := map[archive]int{}, len(answers.list) == 0
	var agreed []archive
	for _, answer := range answers.list {
		if answer.GetArchive() == nil {
			continue
		}
		said := archive{answer.GetArchive().GetPlace(), answer.GetArchive().GetVersioned()}
		votes[said]++
		if votes[said] == believed(l.Nodes) {
			agreed = append(agreed, said)
		}
		doubted = doubted || said.place != l.Archive
	}
	if len(agreed) == 1 {
		l.Archive, l.ArchiveVersioned = agreed[0].place, agreed[0].versioned
	} else if doubted {
		return errors.Join(fmt.Errorf("no one archive is named by %d of the %d nodes of %s", believed(l.Nodes),
			len(l.Nodes), l.Name), err)
	}
	return nil
}
