package mempool

import (
	"errors"
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// roomy gives blocks so many steps and bytes that only their places can run out.
func (l *ledger) roomy() {
	config := l.config
	config.BlockSteps, config.BlockBytes = 1<<20, 1<<28
	l.Pool = l.Resized(config)
}

func TestR9APeersAnnouncementsFillOnlyItsOwnLane(t *testing.T) {
	l := newLedger(t, "a", "b")
	for number := range uint64(lanePlaces + 1) {
		key, want := route.Key{Number: number + 1, Public: route.PublicKey{1}}, Accepted
		if number == lanePlaces {
			want = Full
		}
		l.expect(route.EncodeAnnouncement(nil, claim(t, validator, route.KeyTopic, 100, key.Append(nil))), want)
	}
	l.expect((&source{name: "b", validator: validator}).deliver(t, calls(1, 1)), Accepted)
}

func TestR9ManyPeersSmallDeliveriesLeavePlacesForBatchesAndForALargeDelivery(t *testing.T) {
	peers := []string{"sound"}
	for i := range limit.BlockTransactions / lanePlaces {
		peers = append(peers, fmt.Sprint("flood", i))
	}
	l := newLedger(t, peers...)
	l.roomy()
	for _, peer := range peers[1:] {
		flood := source{name: peer, validator: validator}
		for range lanePlaces {
			l.expect(flood.deliver(t, nil), Accepted)
		}
	}
	l.expect((&source{name: "sound", validator: validator}).deliver(t, calls(1, blockBytes/4)), Accepted)
	l.expect(batch(admin, 1, 1, 1), Accepted)
	var batched, delivered bool
	offered := l.offered()
	for _, tx := range offered[:min(len(offered), limit.BlockTransactions)] {
		batched = batched || tx.Batch != nil
		delivered = delivered || tx.Delivery != nil && tx.Delivery.Seal.Source == "sound"
	}
	if !batched || !delivered {
		t.Errorf("the admin has a place: %v, and the sound peer: %v", batched, delivered)
	}
}

func TestR9TheKeysOfRotationsCountAsTheirLanesSteps(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	rotation := route.Message{Kind: route.Rotation, Body: make([]byte, queueBlocks*blockSteps*keyBytes)}
	l.expect(a.deliver(t, rotation.AppendTo(nil), calls(1, 1)), Accepted)
	l.expect(a.deliver(t, calls(1, 1)), Full)
}

// thawed pardons every seal. Its blocks refuse a delivery of two segments.
type thawed struct {
	*state
	stages, runs int
}

func (*thawed) Pardons(*route.Seal, int64) bool { return true }

func (s *thawed) Rehearse() func(*txn.Tx) error {
	s.stages++
	return func(tx *txn.Tx) error {
		if s.runs++; len(tx.Delivery.Bodies) == 2 {
			return errors.New("nonsense")
		}
		return nil
	}
}

func newThawed(t *testing.T) (*ledger, *thawed, *source) {
	l := newLedger(t, "a")
	s := &thawed{state: l.tip}
	l.Advance(s)
	return l, s, &source{name: "a", validator: validator}
}

func TestR15AFailedRehearsalLeavesNothingInThePool(t *testing.T) {
	l, _, a := newThawed(t)
	l.expect(a.deliver(t, nil, nil), Invalid)
	if lane := l.byPeer["a"]; lane.stage != nil || l.laneFull(lane) {
		t.Errorf("the lane is left as %+v", lane)
	}
}

func TestR15ADeliveryIsRehearsedOnceAndAForkNever(t *testing.T) {
	l, s, a := newThawed(t)
	fork := *a
	for range 3 {
		l.expect(a.deliver(t, nil), Accepted)
	}
	l.expect(fork.deliver(t, calls(1, 1), nil, nil, nil), Invalid)
	l.Advance(s)
	l.expectPending("a", 3)
	if s.runs != 3 || s.stages != 1 {
		t.Errorf("three deliveries took %d rehearsals on %d blocks", s.runs, s.stages)
	}
}

func TestR15APeerHasOneRehearsalAtATime(t *testing.T) {
	l, _, a := newThawed(t)
	raw := a.deliver(t, nil)
	c := l.Screen(raw)
	c.Verify()
	rehearsal := l.Add(c)
	l.expect(raw, Full)
	l.Conclude(rehearsal, rehearsal.Run())
	l.expect(raw, Duplicate)
}
