package host_test

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/testkit/ledgertest"
)

// gossiping restarts the ledger as one of several nodes, whose next cut is always a second away.
func (f *fixture) gossiping() <-chan time.Duration {
	holds := make(chan time.Duration, 16)
	f.Configure = func(config *host.Config) {
		config.Interval = 2 * time.Second
		config.Cuts = func(now time.Time) []time.Time { return []time.Time{now.Add(time.Second)} }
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

func TestRelaysAreToldOfHoldingFromRules3(t *testing.T) {
	for rules, want := range map[uint32]time.Duration{2: 0, 3: 2 * time.Second} {
		f := newFixture(t)
		f.world.Genesis.Versions.Rules = rules
		f.Memory = ledgertest.NewMemory(t, f.world.Spec)
		f.gossiping()
		stream := f.watch(f.dial(f.world.Relays[peerName]))
		f.must(stream.Send(&ledgerv1.CarryRequest{Echo: 1}))
		response, err := stream.Receive()
		if f.must(err); response.GetHoldIntervalUs() != want.Microseconds() {
			t.Errorf("under rules %d the answer is %v", rules, response)
		}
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

func TestParkedDeliveriesAreAdmittedInOrderAndRefusedAloud(t *testing.T) {
	f := newFixture(t)
	holds, stream := f.gossiping(), f.watch(f.relay)
	send := func(tacit bool, envelope []byte) {
		f.must(stream.Send(&ledgerv1.CarryRequest{Deliveries: [][]byte{envelope}, Tacit: tacit}))
	}
	for i, key := range []string{"a", "b", "c", "d", "e"} {
		send(i == 2 || i == 3, f.call("echo", key))
	}
	if _, answers := f.news(stream); len(answers) != 3 || answers[2].GetPending() != 5 {
		t.Fatalf("the answers are %v", answers)
	}
	for i, want := range []time.Duration{0, 0, 5, 5, 600} {
		if got := <-holds; got != want*time.Millisecond {
			t.Errorf("delivery %d may wait for %v, want %d ms", i+1, got, want)
		}
	}

	f.call("echo", "lost")
	send(true, f.call("echo", "after a gap"))
	response, err := stream.Receive()
	f.must(err)
	if got := response.GetCursors(); len(got) != 1 || got[0].GetAdmission() != ledgerv1.Admission_ADMISSION_GAP {
		t.Errorf("a gap is answered with %v", got)
	}
}
