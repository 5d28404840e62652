package host_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
)

func TestNothingShowsBeforePublish_R11(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	f.submit(1, 10)
	f.Execute()
	prepared, err := f.Prepare()
	f.must(err)

	read, err := f.relay.ReadRoute(f.ctx, &ledgerv1.ReadRouteRequest{Peer: peerName})
	f.must(err)
	heads, _ := f.exchange(stream,
		&ledgerv1.CarryRequest{Outgoing: []*ledgerv1.Watch{{
			Peer: peerName, Interest: ledgerv1.Interest_INTEREST_DELIVERIES,
		}}})
	if f.height() != 0 || len(read.GetDeliveries()) > 0 || len(heads) != 1 || heads[0].GetSegment() != 0 {
		t.Errorf("a prepared block shows: height %d, read %v, heads %v", f.height(), read, heads)
	}

	f.Host.Publish(prepared)
	// The block has two segments: the call, and the route's greeting.
	read, err = f.relay.ReadRoute(f.ctx, &ledgerv1.ReadRouteRequest{Peer: peerName, After: 1})
	f.must(err)
	if heads, _ = f.news(stream); len(heads) != 2 || len(read.GetDeliveries()) != 1 ||
		!bytes.Equal(f.peer.Open(heads[1].GetDelivery()), f.peer.Open(read.GetDeliveries()[0])) {
		t.Errorf("after Publish the push is %v and the read %v, want the same delivery", heads, read)
	}
}

func TestWatchersHearACursorFallBack_R12(t *testing.T) {
	losses := map[string]func(*fixture){
		"reorg":   func(f *fixture) { f.Execute(); f.Undo(false) },
		"dropped": func(f *fixture) { f.Faults.Set(fault.Faults{DropShare: 1}); f.Step() },
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Step()
			owner, standby := f.watch(f.relay), f.watch(f.relay)
			request := &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "a"), f.call("echo", "b")}}
			f.exchange(owner, request)
			f.news(standby)
			lose(f)
			for _, stream := range []*ledger.Carry{owner, standby} {
				if _, cursors := f.news(stream); len(cursors) != 1 || cursors[0].GetPending() != 0 {
					t.Errorf("after the loss a relay heard %v, want cursor 0", cursors)
				}
			}
			if _, answers := f.exchange(owner,
				request); answers[1].GetAdmission() != ledgerv1.Admission_ADMISSION_ACCEPTED {
				t.Errorf("sent again, the deliveries got %v", answers)
			}
		})
	}
}

func TestInclusionAndAHarmlessReorgWakeNoRelay(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "a")}})
	f.Execute()
	f.Undo(true)
	if !f.Host.Backlogged() {
		t.Error("the orphan is not in the mempool")
	}
	f.Execute()
	if _, cursors := f.news(stream); len(cursors) > 0 || f.Host.Backlogged() {
		t.Errorf("the relay heard %v, and backlogged is %t", cursors, f.Host.Backlogged())
	}
}

func TestAPausedRelayHoldsUpNobody(t *testing.T) {
	f := newFixture(t)
	paused, live := f.watch(f.dial(f.world.Relays[peerName])), f.watch(f.relay)
	// Each call fills a segment, and together they are well over what the network and the queue hold.
	const blocks, perBlock, greetings = 40, 25, 1
	pushed := 0
	for range blocks {
		f.submit(perBlock, 60<<10)
		f.Step()
		heads, _ := f.news(live)
		for _, head := range heads {
			if pushed++; head.GetSegment() != uint64(pushed) || head.GetDelivery() == nil {
				t.Fatalf("push %d to the live relay is of segment %d, with %d bytes", pushed, head.GetSegment(),
					len(head.GetDelivery()))
			}
		}
	}
	heads, _ := f.news(paused)
	if last := heads[len(heads)-1].GetSegment(); pushed != blocks*perBlock+greetings || last != uint64(pushed) ||
		len(heads) >= pushed || f.metric("pushes_shed_total") == 0 {
		t.Errorf("of %d pushes the paused relay got %d, the last for segment %d; want fewer, and the head", pushed,
			len(heads), last)
	}

	// What it lost comes back in reads of a bounded size.
	for reads := 0; f.peer.Receiver().Cursor.Segment < uint64(pushed); reads++ {
		response, err := f.relay.ReadRoute(f.ctx,
			&ledgerv1.ReadRouteRequest{Peer: peerName, After: f.peer.Receiver().Cursor.Segment})
		f.must(err)
		if size := len(bytes.Join(response.GetDeliveries(), nil)); size == 0 || size > 4<<20 || reads > blocks {
			t.Fatalf("read %d brought %d bytes", reads, size)
		}
		for _, encoded := range response.GetDeliveries() {
			f.peer.Block(f.peer.Open(encoded))
		}
	}
}

func TestABlockLargerThanAMessageCanBeFollowed(t *testing.T) {
	f := newFixture(t)
	f.Execute()
	block, err := f.Block(1)
	f.must(err)
	block.Outcomes, block.Logs = make([]byte, rpc.DefaultMaxMessageBytes+1), make([]byte, 4<<20)
	_, _ = rand.Read(block.Outcomes)
	f.Step()
	f.Step()
	var got []*ledgerv1.Block
	request := &ledgerv1.FollowRequest{
		From: 1, To: 2, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES, ledgerv1.Section_SECTION_LOGS},
	}
	f.must(f.gateway.Follow(f.ctx, request, func(response *ledgerv1.FollowResponse) error {
		got = append(got, response.GetBlock())
		return nil
	}))
	if !bytes.Equal(got[0].GetOutcomes(), block.Outcomes) || len(got[0].GetLogs()) != 4<<20 ||
		len(got[1].GetOutcomes()) != 0 {
		t.Errorf("the blocks came with %d and %d bytes of outcomes", len(got[0].GetOutcomes()),
			len(got[1].GetOutcomes()))
	}
}

func TestANodeThatIsNotServingAnswersNothing(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	f.Host.SetServing(false)
	_, streamErr := stream.Receive()
	_, readErr := f.gateway.Info(f.ctx, &ledgerv1.InfoRequest{})
	if connect.CodeOf(streamErr) != connect.CodeUnavailable || connect.CodeOf(readErr) != connect.CodeUnavailable {
		t.Errorf("a stream got %v and a read %v, want unavailable", streamErr, readErr)
	}
	f.Step()
	if f.Host.SetServing(true); f.height() != 1 {
		t.Error("the block that it caught up on is missing")
	}
}

func TestDeadStreamsDoNotLockARelayOut(t *testing.T) {
	f := newFixture(t)
	oldest := f.watch(f.relay)
	for range 4 {
		f.watch(f.relay)
	}
	if _, err := oldest.Receive(); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("the oldest stream got %v, want aborted", err)
	}
}

func TestStaleReads(t *testing.T) {
	f := newFixture(t)
	f.Faults.Set(fault.Faults{StaleShare: 1, StaleBlocks: 3})
	for range 5 {
		f.Step()
	}
	stale := f.height()
	f.Faults.Set(fault.Faults{})
	if fresh := f.height(); stale != 2 || fresh != 5 {
		t.Errorf("the heights are %d during the fault and %d after it, want 2 and 5", stale, fresh)
	}
}

func TestMetricsFollowTheLedger(t *testing.T) {
	f := newFixture(t)
	stream, twin := f.watch(f.relay), f.peer.Fork()
	waiting := f.call("worker", "a")
	f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{waiting, waiting}})
	f.submit(3, 10)
	f.Step()
	f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.envelope(twin.Call("worker", "b"))}})
	f.Step()
	f.submit(1, 10)
	first, _ := f.Block(1)
	last, _ := f.Block(2)
	for name, want := range map[string]float64{
		"height": 2, "steps_total": 3, "mempool_transactions": 1, "deliveries_total": 3, "streams": 1,
		"unsettled_calls": 3, "unacked_segments": 2, "undecided_calls": 1, "held_pairs": 1, "peer_frozen": 1,
		"failing_handlers": 0, "oldest_held_seconds": float64(last.GetTimeUnixMs()-first.GetTimeUnixMs()) / 1e3,
	} {
		if got := f.metric(name); got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}
