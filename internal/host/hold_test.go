package host_test

import (
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
)

// gossiping restarts the ledger as one of several nodes, whose next cut is always a second away.
func (f *fixture) gossiping() <-chan time.Duration { return f.gossipingWithCutIn(time.Second) }

func (f *fixture) gossipingWithCutIn(left time.Duration) <-chan time.Duration {
	holds := make(chan time.Duration, 16)
	f.Configure = func(config *host.Config) {
		config.Interval = 2 * left
		config.Cuts = func(now time.Time) []time.Time { return []time.Time{now.Add(left)} }
		config.GossipLag = func() time.Duration { return 0 }
		config.Gossip = func(_ []byte, _ string, within time.Duration) { holds <- within }
	}
	f.Stop()
	f.Start()
	return holds
}

func TestOnlyASteadyCarriersDeliveriesAreHeld(t *testing.T) {
	f := newFixture(t)
	holds, stream := f.gossiping(), f.watch(f.relay)
	deliver := func(want time.Duration) []byte {
		t.Helper()
		f.calls++
		delivery := f.peer.Call("echo", string(rune('a'+f.calls)))
		f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.envelope(delivery)}})
		if got := <-holds; got != want {
			t.Fatalf("delivery %d may wait for %v, want %v", f.calls, got, want)
		}
		return delivery
	}
	const held = 600 * time.Millisecond
	deliver(0)
	deliver(0)
	last := deliver(held)

	f.Host.Offer(last, "") // as when a peer sends its whole mempool
	deliver(held)

	f.Host.Offer(last, "rival")
	deliver(0)
	deliver(0)
	deliver(held)

	f.Host.Offer(f.peer.Call("echo", "taken over"), "rival")
	deliver(0)
}

func TestRelaysAreToldOfHolding(t *testing.T) {
	f := newFixture(t)
	f.gossiping()
	stream := f.watch(f.dial(f.world.Relays[peerName]))
	f.must(stream.Send(&ledgerv1.CarryRequest{Echo: 1}))
	response, err := stream.Receive()
	if f.must(err); response.GetHoldIntervalUs() != (2 * time.Second).Microseconds() {
		t.Errorf("the answer is %v", response)
	}
}

func TestATacitDeliveryIsAnsweredOnlyIfItIsNotAccepted(t *testing.T) {
	f := newFixture(t)
	stream, standby := f.watch(f.relay), f.watch(f.dial(f.world.Relays[peerName]))
	request := &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "a")}, Tacit: true}
	if _, answers := f.exchange(stream, request); len(answers) != 0 {
		t.Errorf("an accepted delivery is answered with %v", answers)
	}
	if _, notices := f.news(standby); len(notices) != 1 || notices[0].GetPending() != 1 {
		t.Errorf("a standby hears %v", notices)
	}
	request.Echo = 0
	f.must(stream.Send(request))
	response, err := stream.Receive()
	f.must(err)
	if got := response.GetCursors(); len(got) != 1 || got[0].GetAdmission() != ledgerv1.Admission_ADMISSION_DUPLICATE {
		t.Errorf("a duplicate is answered with %v", got)
	}
}

func TestParkedDeliveriesAreAdmittedInOrder(t *testing.T) {
	f := newFixture(t)
	holds, stream := f.gossipingWithCutIn(time.Hour), f.watch(f.relay)
	send := func(tacit bool, keys ...string) {
		request := &ledgerv1.CarryRequest{Tacit: tacit}
		for _, key := range keys {
			request.Deliveries = append(request.Deliveries, f.call("echo", key))
		}
		f.must(stream.Send(request))
	}
	f.Host.OpenParking()
	send(false, "a", "b")
	send(true, "c", "d")
	send(false, "e")
	if _, answers := f.news(stream); len(answers) != 3 || answers[2].GetPending() != 5 {
		t.Fatalf("the answers are %v", answers)
	}
	send(true, "f")
	f.news(stream)
	f.Host.Release()
	// The first two tacit ones are one delivery, which the next drives out. The last leaves with the release.
	for i, want := range []time.Duration{0, 0, 2600, 2600, 5} {
		if got := <-holds; got != want*time.Millisecond {
			t.Errorf("delivery %d may wait for %v, want %d ms", i+1, got, want)
		}
	}
}

func TestWhatWaitsForAReleaseIsPassedOnOrRefusedAloudWithNoOtherRequest(t *testing.T) {
	f := newFixture(t)
	holds, stream := f.gossipingWithCutIn(500*time.Millisecond), f.watch(f.relay)
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", key)}, Tacit: true}))
		if within := <-holds; within > 5*time.Millisecond {
			t.Errorf("after its release, delivery %s may wait for %v more", key, within)
		}
	}
	f.call("echo", "lost")
	f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "after a gap")}, Tacit: true}))
	response, err := stream.Receive()
	f.must(err)
	if got := response.GetCursors(); len(got) != 1 || got[0].GetAdmission() != ledgerv1.Admission_ADMISSION_GAP {
		t.Errorf("a gap is answered with %v", got)
	}
}

func TestR10ParkedDeliveriesShareAHeaderUnlessThatWouldHideARotationOrAFork(t *testing.T) {
	for name, test := range map[string]struct {
		tacit    func(*fixture) (older, newer []byte)
		segments []int
		frozen   bool
	}{
		"calls": {segments: []int{1, 1, 2}, tacit: func(f *fixture) (older, newer []byte) {
			return f.peer.Call("echo", "c"), f.peer.Call("echo", "d")
		}},
		"a rotation": {segments: []int{1, 1, 1, 1}, tacit: func(f *fixture) (older, newer []byte) {
			return f.peer.Rotate(), f.peer.Call("echo", "d")
		}},
		"a fork": {segments: []int{1, 1, 1, 1}, frozen: true, tacit: func(f *fixture) (older, newer []byte) {
			twin := f.peer.Fork()
			twin.Call("echo", "another")
			return f.peer.Call("echo", "c"), twin.Call("echo", "d")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.gossipingWithCutIn(time.Hour)
			f.Host.OpenParking()
			stream := f.watch(f.relay)
			f.exchange(stream, &ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", "a"), f.call("echo", "b")}})
			older, newer := test.tacit(f)
			tacit := &ledgerv1.CarryRequest{Deliveries: [][]byte{f.envelope(older), f.envelope(newer)}, Tacit: true}
			f.must(stream.Send(tacit))
			// A question about the route brings in what is parked.
			ask := []*ledgerv1.Watch{{Peer: peerName, Interest: ledgerv1.Interest_INTEREST_PROGRESS}}
			_, cursors := f.exchange(stream, &ledgerv1.CarryRequest{Incoming: ask})
			var segments []int
			for _, tx := range f.Host.Pending() {
				if tx.Delivery != nil {
					segments = append(segments, tx.Delivery.Segments())
				}
			}
			if !slices.Equal(segments, test.segments) || cursors[len(cursors)-1].GetFrozen() != test.frozen {
				t.Errorf("the mempool has deliveries of %v segments, and the relay hears %v", segments, cursors)
			}
		})
	}
}

func TestALedgerThatCutsAtOnceHoldsNothing(t *testing.T) {
	f := newFixture(t)
	holds := f.gossipingWithCutIn(time.Hour)
	paced := f.Configure
	f.Configure = func(config *host.Config) {
		paced(config)
		config.CutsAtOnce = func() bool { return true }
	}
	f.Stop()
	f.Start()
	stream := f.watch(f.relay)
	for _, key := range []string{"a", "b", "c", "d"} {
		f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{f.call("echo", key)}}))
		if within := <-holds; within > 0 {
			t.Errorf("delivery %s may wait for %v", key, within)
		}
	}
}

func TestADeliveryThatIsNotWorthParkingStillWaitsForTheRelease(t *testing.T) {
	f := newFixture(t)
	holds, stream := f.gossipingWithCutIn(time.Hour), f.watch(f.relay)
	f.Host.RestParking()
	for i, want := range []time.Duration{0, 0, 2600 * time.Millisecond} {
		delivery := f.call("echo", string(rune('a'+i)))
		f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{delivery}, Tacit: true}))
		if got := <-holds; got != want {
			t.Errorf("delivery %d may wait for %v, want %v", i+1, got, want)
		}
	}
}
