package simulation

import (
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func (l *ledger) peer(name string) registry.Peer {
	peers := l.finalized().Registry().Peers
	return peers[slices.IndexFunc(peers, func(peer registry.Peer) bool { return peer.Name == name })]
}

// change has the admin submit a change, and runs then, unless that is nil, if it takes effect.
func (l *ledger) change(change registry.Change, then func()) {
	l.admin.submit(txn.Op{Kind: txn.Admin, Body: change.Encode()}, func(result *event.Result) {
		if result != nil && result.Code == event.Done && then != nil {
			then()
		}
	})
}

// administer is an operator who waives the handlers that fail, and thaws a peer that has stopped lying.
func (l *ledger) administer(b *block) {
	for notice, err := range event.Notices(b.Events.Notices) {
		if l.must(err); notice.Kind == event.Frozen && !l.excused(l) && !l.excused(l.ledger(notice.Peer)) {
			evidence, _ := b.view.Evidence(notice.Peer)
			thaw := &registry.Thaw{
				Peer: notice.Peer, AheadMs: uint64(max(0, evidence.AttestedMs-b.env.Time.UnixMilli())),
			}
			l.after(l.between(0, time.Second), func() {
				l.change(registry.Change{Thaw: thaw}, func() { l.replayEvidence(evidence.Delivery) })
			})
		}
	}
	if b.Stats.Held == 0 || !l.admin.idle() {
		return
	}
	held, _ := b.view.Held("", 100)
	for _, status := range held {
		if status.GetHold() != ferryv1.Hold_HOLD_HANDLER {
			continue
		}
		_, from, _ := strings.Cut(status.GetPair().GetFrom(), "/")
		peer, to, _ := strings.Cut(status.GetPair().GetTo(), "/")
		// It waives ahead too, where it knows that the handler will fail.
		first, last := status.GetCallback()+1, status.GetReceived()
		if late := status.GetHeldIndex(); late > 0 {
			first, last = late, late
		}
		for index := first; index <= last; index++ {
			call, err := b.view.LookupIndex(status.GetPair(), index)
			l.must(err)
			if _, behaviour, _ := app.ParseKey(call.GetKey()); behaviour&app.CallbackFails != 0 {
				l.change(registry.Change{Waive: &registry.Waiver{
					From: from, Peer: peer, To: to, Lane: uint8(status.GetPair().GetLane()), Index: index,
				}}, nil)
			}
		}
	}
}

// replayEvidence is a relay that kept the evidence, and offers it after the thaw, by either way into a block.
func (l *ledger) replayEvidence(raw []byte) {
	l.note("evidence is replayed after a thaw", l)
	if l.admit(raw, nil); l.chance(0.5) {
		l.smuggled = append(l.smuggled, raw)
	}
}

func (l *ledger) rotate() {
	// Restoring a backup from before a rotation leaves a ledger that its peers cannot even hear.
	if root := l.drawValidators(); !l.excused(l) {
		l.change(registry.Change{Rotate: &root}, nil)
	}
}

// reregister must leave the service's counters and open calls as they are (R1).
func (l *ledger) reregister() {
	service := l.service(oneOf(l.world, appServices...), app.Name)
	l.change(registry.Change{SetService: &service}, func() { l.note("service registered again", l) })
}

// raiseTerms has the sender's admin follow too, as it must under rules 4.
func (l *ledger) raiseTerms(sender *ledger) {
	if sender == l {
		return
	}
	raised := l.peer(sender.name)
	raised.Accept.PairCalls, raised.Accept.RouteCalls = 2*raised.Accept.PairCalls, 2*raised.Accept.RouteCalls
	raised.Accept.PairBytes, raised.Accept.RouteBytes = 2*raised.Accept.PairBytes, 2*raised.Accept.RouteBytes
	l.change(registry.Change{SetPeer: &raised}, func() {
		mirrored := sender.peer(l.name)
		mirrored.Send = raised.Accept
		sender.change(registry.Change{SetPeer: &mirrored}, func() { l.note("terms raised", sender, "to", l) })
	})
}
