package brokertest

import (
	"reflect"
	"slices"

	"tidewater.example/ferry/internal/wire/route"
)

func (l *Ledger) receivers() map[string][2]any {
	view, all := l.View(), map[string][2]any{}
	for _, peer := range view.Registry().Peers {
		receiver, frozen, _ := view.Receiver(peer.Name)
		all[peer.Name] = [2]any{receiver, frozen}
	}
	return all
}

// watchReceivers returns a check that View.Moved names each receiver that has changed since.
func (l *Ledger) watchReceivers() (check func()) {
	before := l.receivers()
	_, _, mark := l.View().Moved(route.Hash{})
	return func() {
		l.t.Helper()
		moved, all, _ := l.View().Moved(mark)
		for peer, now := range l.receivers() {
			if !all && !slices.Contains(moved, peer) && !reflect.DeepEqual(now, before[peer]) {
				l.t.Fatalf("block %d of %s moved %s, and names only %v", l.Env.Height, l.Name, peer, moved)
			}
		}
	}
}
