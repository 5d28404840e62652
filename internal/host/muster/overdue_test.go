package muster

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/broker"
)

func (p *parade) forgetChecks() {
	p.those(func(r *fakeRelay) bool { r.check, r.overdue = 0, nil; return false })
}

func unchecked(r *fakeRelay) bool { return r.check == 0 }

func TestR16ReceiptsForEarlierCallsHideNoSegmentThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		for receipts := range uint64(6) {
			p.seal(broker.Owed{Calls: 50, Receipts: receipts, Ack: true, Acked: 7})
			p.pass(time.Second)
		}
		p.want("never summoned", unchecked)
	})
}

func TestR16OverduePeersTakeTurnsAtTheRation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 12)
		p.seal(broker.Owed{Calls: 1})
		p.Sealed([]string{"a", "c"})
		p.pass(10 * time.Minute)
		p.forgetChecks()
		p.pass(time.Minute)
		for _, peer := range []string{"a", "b", "c"} {
			p.want("not summoned again for "+peer, func(r *fakeRelay) bool { return !slices.Contains(r.overdue, peer) })
		}
	})
}

func TestR16EachCancelSummonsEveryRelayAndThenEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		for segment := range uint64(3) {
			p.forgetChecks()
			p.seal(broker.Owed{Ack: true, Pressing: segment + 1})
			p.pass(answerSlack + 3*waveEvery)
			p.want("never summoned", unchecked)
			p.pass(time.Hour)
			p.want("not summoned nine times in an hour", func(r *fakeRelay) bool { return r.check != 9 })
		}
	})
}

func TestR13LaterSegmentsPutOffNoSummons(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 1)
		for range 3 {
			p.seal(broker.Owed{Ack: true})
			p.pass(firstAckRest / 2)
		}
		p.want("never summoned", unchecked)
	})
}
