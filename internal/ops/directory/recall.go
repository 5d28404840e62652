package directory

import (
	"context"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/member"
)

// Every node may have left the addresses in a relay's file. So the relay notes the records that it goes by, and after
// a restart takes them as it would from a stranger. They say where to ask, and never whom to believe.

// note writes the records that have changed since the last call.
func (f *follower) note() error {
	if f.noted == f.current {
		return nil
	}
	var changed []*member.Record
	for _, m := range f.current.Members {
		if f.approved[m.Name] == nil && f.heard[m.Name] == nil {
			continue
		}
		if record := f.current.Record(m.Name); record.Number > 0 && f.Network.With(record) != f.Network {
			changed = append(changed, record)
		}
	}
	if err := netfile.Note(f.File, changed...); err != nil {
		return err
	}
	f.noted = f.current
	return nil
}

// recall takes the notes that are under the keys which the relay knows.
func (f *follower) recall() {
	for _, record := range netfile.Noted(f.File) {
		if follows(f.current, record) && record.Verify() == nil {
			f.heard[record.Name] = record
		}
	}
	f.rebuild()
}

// askNoted is for a relay that has had no answer. It tries one of the notes under other keys in turn: that of its own
// ledger, or any if it has none.
func (f *follower) askNoted(ctx context.Context, turn int) {
	var doubted []*member.Record
	homeless := len(f.home(f.trusted)) == 0
	for _, record := range netfile.Noted(f.File) {
		l, listed := f.trusted.Ledger(record.Name), f.current.Member(record.Name)
		if l != nil && (homeless && listed == nil || f.isOf(*l) && (listed == nil || listed.Key != record.Key)) {
			doubted = append(doubted, record)
		}
	}
	switch {
	case len(doubted) == 0:
	case homeless:
		f.askFirstRecord(ctx, doubted[turn%len(doubted)])
	default:
		f.askHeard(ctx, f.home(f.trusted.With(doubted[0])), turn)
	}
}
