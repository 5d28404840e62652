package mempool

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestOnlyTheNextDeliveryIsAdmitted_R12(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	first, second := a.deliver(t, calls(1, 1)), a.deliver(t, calls(2, 1))

	l.expect(second, Gap)
	if l.verified != 0 {
		t.Error("a gap cost a signature check")
	}
	l.expect(first, Accepted)
	l.expect(second, Accepted)
	l.expectPending("a", 2)
	l.expect(first, Duplicate)
	l.expect(second, Duplicate)
	l.run(l.offered()...)
	l.expect(second, Duplicate)
	if waiting, _ := l.Size(); waiting != 0 || l.verified != 2 {
		t.Errorf("%d transactions wait and %d headers were verified, want 0 and 2", waiting, l.verified)
	}
}

func TestBadDeliveriesChangeNothing_R12(t *testing.T) {
	l := newLedger(t, "a")
	good := (&source{name: "a", validator: validator}).deliver(t, calls(1, 8))
	altered := bytes.Clone(good)
	altered[len(altered)-1] ^= 1
	for _, raw := range [][]byte{
		nil, good[:len(good)-1], altered,
		(&source{name: "a", validator: 9}).deliver(t, calls(1, 8)),
		(&source{name: "stranger", validator: validator}).deliver(t, calls(1, 8)),
		(&source{name: "a", validator: validator}).deliver(t, calls(1, blockBytes/2)),
	} {
		l.expect(raw, Invalid)
	}
	l.expectPending("a", 0)
	l.expect(good, Accepted)
}

func TestForkEvidenceReachesABlock_R15(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	twin, forger := a, source{name: "a", validator: 9}
	l.expect(a.deliver(t, calls(1, 1)), Accepted)

	l.expect(forger.deliver(t, calls(2, 1)), Invalid)
	if status, _ := l.Route("a"); status.Frozen {
		t.Fatal("bytes that a relay could make up froze the route")
	}
	evidence := twin.deliver(t, calls(2, 1))
	l.expect(evidence, Accepted)
	l.expect(a.deliver(t, calls(1, 1)), Frozen)
	l.expectPending("a", 1)
	l.run(l.offered()[0])
	if txs := l.offered(); len(txs) != 1 || !bytes.Equal(txs[0].Raw, evidence) {
		t.Fatalf("the next block is offered %d transactions, want the evidence", len(txs))
	}
}

// A source that goes back to its true data must not be shown its fork as a later block.
func TestAForkIsNoSightingOfItsSource(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	twin := a
	if _, heading := l.Admit(a.deliver(t, calls(1, 1))).Attested(); heading == nil || heading.Seal.Head.Segment != 1 {
		t.Errorf("a sound delivery gave %+v", heading)
	}
	fork := l.Admit(twin.deliver(t, calls(2, 1)))
	if _, heading := fork.Attested(); fork.Admission != Accepted || heading != nil {
		t.Errorf("a fork was %v, and gave %+v", fork.Admission, heading)
	}
}

func TestAForkBehindTheCursorReachesABlock_R15(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	restored := a
	first := a.deliver(t, calls(1, 1))
	l.expect(first, Accepted)
	l.expect(a.deliver(t, calls(1, 1)), Accepted)
	l.run(l.offered()...)

	l.expect(first, Duplicate)
	l.expect((&source{name: "a", validator: 9}).deliver(t, calls(2, 1)), Invalid)
	l.expect(restored.deliver(t, calls(2, 1)), Accepted)
	l.run()
	if status, _ := l.Route("a"); !status.Frozen || len(l.offered()) != 1 {
		t.Fatalf("the route is %+v, and the evidence is not offered", status)
	}
}

func TestAPendingRotationAttestsWhatFollows_R14(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	rotation := route.Message{Kind: route.Rotation, Body: rootOf(9).Encode()}
	l.expect(a.deliver(t, rotation.AppendTo(nil)), Accepted)
	old := a
	a.validator = 9
	l.expect(old.deliver(t, calls(1, 1)), Invalid)
	l.expect(a.deliver(t, calls(1, 1)), Accepted)

	l.Drop(l.Pending()[:1])
	l.expectPending("a", 0)
	if status, _ := l.Route("a"); !status.Root.Equal(rootOf(validator)) {
		t.Error("the new root outlived the delivery that announced it")
	}
}

func TestBatchesAreAdmittedInSequence(t *testing.T) {
	l := newLedger(t)
	forged := batch(gateway, 1, 1, 1)
	forged[len(forged)-1] ^= 1
	l.expect(forged, Invalid)
	l.expect(batch(9, 1, 1, 1), Invalid)
	l.expect(batch(gateway, 1, 1, l.config.MaxBatchOps()+1), Invalid)
	l.expect(batch(gateway, 1, 2, 1), Gap)
	l.expect(batch(gateway, 1, 1, l.config.MaxBatchOps()), Accepted)
	l.expect(batch(gateway, 2, 1, 1), Accepted)
	l.expect(batch(gateway, 1, 2, 1), Accepted)
	l.expect(batch(gateway, 1, 1, 1), Duplicate)

	l.Drop(l.Pending()[:1])
	if lost, kept := l.NextSequence(sessionOf(gateway, 1)), l.NextSequence(sessionOf(gateway, 2)); lost != 1 ||
		kept != 2 {
		t.Fatalf("after a loss the sessions expect %d and %d, want 1 and 2", lost, kept)
	}
}

func TestARemovedGatewayLosesItsQueue(t *testing.T) {
	l := newLedger(t)
	l.expect(batch(gateway, 1, 1, 1), Accepted)
	l.expect(batch(otherGateway, 1, 1, 1), Accepted)
	changed := *l.tip.registry
	changed.Gateways = changed.Gateways[1:]
	l.tip.registry = &changed
	l.run()
	l.expect(batch(gateway, 1, 1, 1), Invalid)
	if txs := l.offered(); len(txs) != 1 || txs[0].Batch.Session != sessionOf(otherGateway, 1) {
		t.Fatalf("%d batches are offered, want only the other gateway's", len(txs))
	}
}

func TestAQueueThatDoesNotMoveLapses(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	raw := a.deliver(t, calls(1, 1))
	l.expect(raw, Accepted)
	for range LapseBlocks {
		l.expectPending("a", 1)
		l.run()
	}
	l.expectPending("a", 0)
	l.expect(raw, Accepted)
}

func TestADeliveryThatWaitsThroughTwoBlocksIsPassedOver_R8(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	l.expect(a.deliver(t, calls(1, 1)), Accepted)
	for blocks, want := range []int{0, 0, 1} {
		if got := l.PassedOver(); len(got) != want {
			t.Errorf("after %d blocks, %v are passed over", blocks, got)
		}
		l.run()
	}
	if l.run(l.offered()...); l.PassedOver() != nil {
		t.Error("a delivery that has run is passed over")
	}
}

func TestADeliveryThatWaitsOnItsOwnPeerIsNotPassedOver_R30(t *testing.T) {
	l, waits := newLedger(t, "held", "hasty", "sound"), true
	l.config.IsHeld = func(peer string) bool { return waits && peer == "held" }
	l.config.NowMs = func() int64 { return 1000 }
	for _, peer := range []string{"held", "hasty", "sound"} {
		l.expect((&source{name: peer, validator: validator}).deliver(t, calls(1, 1)), Accepted)
	}
	paidUntilMs := map[string]int64{"hasty": 1001, "sound": 1000}
	expectAfter := func(blocks int, want ...string) {
		t.Helper()
		for range blocks {
			next := *l.tip
			next.paidUntilMs = paidUntilMs
			l.Advance(&next)
		}
		if got := l.PassedOver(); !slices.Equal(got, want) {
			t.Errorf("%v are passed over, want %v", got, want)
		}
	}
	expectAfter(3, "sound")
	waits, paidUntilMs = false, nil
	expectAfter(1, "sound")
	expectAfter(1, "held", "hasty", "sound")
}

func TestOrphansGoAheadAfterAReorg(t *testing.T) {
	l, a := newLedger(t, "a"), source{name: "a", validator: validator}
	before := l.tip
	l.expect(a.deliver(t, calls(1, 1)), Accepted)
	l.expect(a.deliver(t, calls(1, 1)), Accepted)
	orphans := l.offered()
	l.run(orphans...)
	l.expect(a.deliver(t, calls(1, 1)), Accepted)

	l.Rewind(before, orphans)
	l.expectPending("a", 3)
	l.tip = before
	l.run(l.offered()...)
	l.Rewind(before, orphans[:1])
	l.expectPending("a", 1)
}

func TestAFullQueueRefusesOnlyItsOwn_R9(t *testing.T) {
	l := newLedger(t, "a", "b", "c", "live")
	for _, name := range []string{"a", "b", "c"} {
		busy := source{name: name, validator: validator}
		for status := (Route{}); !status.Full; status, _ = l.Route(name) {
			l.expect(busy.deliver(t, calls(blockSteps/4, 1)), Accepted)
		}
		l.expect(busy.deliver(t, calls(1, 1)), Full)
	}
	if l.delivered.steps > 2*laneBlocks*blockSteps {
		t.Errorf("the routes hold %d steps", l.delivered.steps)
	}
	l.expect((&source{name: "live", validator: validator}).deliver(t, calls(1, 1)), Accepted)
	l.expectPending("live", 1)

	sequence := uint64(1)
	for range queueBlocks * blockSteps / 10 {
		l.expect(batch(gateway, 1, sequence, 10), Accepted)
		sequence++
	}
	l.expect(batch(gateway, 1, sequence, 1), Full)
	l.expect(batch(gateway, 2, 1, 1), Full)
	l.expect(batch(otherGateway, 1, 1, 1), Accepted)

	l.run(l.offered()...)
	l.expect(batch(gateway, 1, sequence, 1), Accepted)
}

func TestABacklogLeavesRoomForLiveTraffic_R9(t *testing.T) {
	l := newLedger(t, "backlog", "live")
	backlog, live := source{name: "backlog", validator: validator}, source{name: "live", validator: validator}
	for range 7 {
		l.expect(backlog.deliver(t, calls(1, blockBytes/4-400)), Accepted)
	}
	for sequence := range uint64(3) {
		l.expect(live.deliver(t, calls(2, 500)), Accepted)
		l.expect(batch(gateway, 1, sequence+1, 10), Accepted)
	}
	l.expect(batch(otherGateway, 1, 1, 1), Accepted)

	var order []string
	size := 0
	for _, tx := range l.offered() {
		size += len(tx.Raw)
		switch {
		case tx.Delivery != nil:
			order = append(order, tx.Delivery.Seal.Source)
		case tx.Batch.Session.Signer == publicOf(gateway):
			order = append(order, "busy")
		default:
			order = append(order, "quiet")
		}
	}
	want := []string{"live", "live", "live", "backlog", "backlog", "backlog", "quiet", "busy", "busy", "busy"}
	if !slices.Equal(order, want) || size > blockBytes {
		t.Fatalf("a block of %d bytes is offered %v, want %v", size, order, want)
	}
}

func TestNewCallsGiveWayToABurstOnce_R9(t *testing.T) {
	for _, c := range []struct {
		name      string
		delivered []int
		want      []int
	}{
		{"a burst", []int{blockSteps - 10}, []int{1}},
		{"a burst that goes on", []int{blockSteps - 10, blockSteps - 10, blockSteps - 10}, []int{1, 3, 2}},
		{"two bursts apart", []int{blockSteps - 10, 1, blockSteps - 10}, []int{1, 3, 1}},
		{"a backlog", []int{blockSteps + 1}, []int{2}},
	} {
		l := newLedger(t, "peer")
		peer, sequence := source{name: "peer", validator: validator}, uint64(0)
		var batches []int
		for _, messages := range c.delivered {
			l.expect(peer.deliver(t, calls(messages, 1)), Accepted)
			for range 2 {
				sequence++
				l.expect(batch(gateway, 1, sequence, 10), Accepted)
			}
			txs := l.offered()
			batches = append(batches, len(txs)-1)
			l.run(txs...)
		}
		if !slices.Equal(batches, c.want) {
			t.Errorf("%s: the blocks took %v batches, want %v", c.name, batches, c.want)
		}
	}
}

func TestLargeDeliveriesTakeTurns_R9(t *testing.T) {
	names := []string{"a", "b", "c", "d", "e"}
	l := newLedger(t, names...)
	sources := map[string]*source{}
	for _, name := range names {
		sources[name] = &source{name: name, validator: validator}
	}
	for range 3 {
		for _, name := range names {
			if status, _ := l.Route(name); status.Pending.Segment == status.Included {
				l.expect(sources[name].deliver(t, calls(1, blockBytes*2/5)), Accepted)
			}
		}
		l.run(l.offered()...)
	}
	for _, status := range l.Routes() {
		if status.Included == 0 {
			t.Errorf("in three blocks of two deliveries, route %s had no turn", status.Peer)
		}
	}
}

// Whatever is offered, lost, run or undone, each transaction that reaches a block takes effect there.
func TestBlocksGetOnlyWhatTakesEffect_R12(t *testing.T) {
	var raws [][]byte
	for after := range 5 {
		for count := 1; count <= 2; count++ {
			a := source{name: "a", validator: validator}
			for range after {
				a.deliver(t, calls(1, 1))
			}
			raws = append(raws, a.deliver(t, slices.Repeat([][]byte{calls(1, 1)}, count)...),
				batch(gateway, byte(count), uint64(after+1), 1))
		}
	}
	rapid.Check(t, func(r *rapid.T) {
		l := newLedger(t, "a")
		before, last := l.tip, []*txn.Tx(nil)
		some := func(txs []*txn.Tx) []*txn.Tx {
			return slices.DeleteFunc(slices.Clone(txs), func(*txn.Tx) bool {
				return rapid.IntRange(0, 3).Draw(r, "keep") == 0
			})
		}
		admit := func(r *rapid.T) { l.Admit(rapid.SampledFrom(raws).Draw(r, "transaction")) }
		r.Repeat(map[string]func(*rapid.T){
			"admit": admit, "admit again": admit, "admit more": admit,
			"drop": func(*rapid.T) { l.Drop(some(l.Pending())) },
			"block": func(r *rapid.T) {
				txs := l.offered()
				before, last = l.tip, txs[:rapid.IntRange(0, len(txs)).Draw(r, "taken")]
				l.run(last...)
			},
			"reorg": func(*rapid.T) {
				l.tip = before
				l.Rewind(before, some(last))
			},
		})
		pending, _ := l.Route("a")
		l.run(l.offered()...)
		if got := l.tip.receivers["a"].Cursor; got != pending.Pending {
			r.Fatalf("the pending cursor was %d, and the block reached %d", pending.Pending.Segment, got.Segment)
		}
	})
}

func TestEmptySegmentsFillTheirQueue_R9(t *testing.T) {
	l := newLedger(t, "a")
	flood := source{name: "a", validator: validator}
	l.expect(flood.deliver(t, make([][]byte, queueBlocks*blockSteps)...), Accepted)
	l.expect(flood.deliver(t, nil), Full)
}
