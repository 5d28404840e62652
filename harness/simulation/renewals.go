package simulation

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
)

// renewals wants a cause for each time that a stall limit begins again (W6). This simulation's gateways hand no call
// over, so only a new holder or a long wait for an ack is one. New rules see the holder for the first time.
func (m *monitor) renewals(l *ledger, b *block) {
	parent, earlier := l.chain[b.env.Height-1], map[contract.Pair]*ferryv1.PairStatus{}
	held, _ := parent.view.Held("", 1000)
	for _, status := range held {
		earlier[parsePair(status.GetPair())] = status
	}
	held, _ = b.view.Held("", 1000)
	for _, status := range held {
		if status.GetSource() {
			continue
		}
		pair := parsePair(status.GetPair())
		p, before := m.pair(pair), earlier[pair]
		if before == nil || before.GetInbound() != status.GetInbound() {
			p.moved, before = false, nil
		}
		// A block may hold a call first, and change its holder after that.
		if holderOf(parent, pair) != holderOf(b, pair) ||
			parent.view.Registry().InForce().Rules != b.view.Registry().InForce().Rules {
			p.moved = true
		}
		added, waitedMs := status.GetRenewals()-before.GetRenewals(), b.env.Time.UnixMilli()-p.stalledMs
		once := added == 1 && before != nil && pair.To.Service == workerService
		switch {
		case added == 0:
		case once && before.GetHold() == ferryv1.Hold_HOLD_WORKER && status.GetHold() == ferryv1.Hold_HOLD_UNACKED &&
			status.GetAwaitsAck() && 2*waitedMs >= l.stallLimit.Milliseconds():
		case once && p.moved && status.GetHold() == ferryv1.Hold_HOLD_WORKER:
			p.moved = false
		default:
			m.fail("W6: %s renewed the stall limit with no cause, from %v to %v", l, before, status)
		}
	}
}

func holderOf(b *block, pair contract.Pair) uint32 {
	return b.view.Baton(pair.To.Service).HolderOf(pair.From, pair.Lane).Name()
}
