package silence

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// peer echoes after its round trip.
type peer struct {
	*Watch
	trip, probes, verdicts atomic.Int64
	excused                atomic.Bool
}

func withPeer(t *testing.T, trip time.Duration, test func(*testing.T, *peer)) {
	synctest.Test(t, func(t *testing.T) {
		p := new(peer)
		p.Watch = New(Config{
			Probe: func() {
				p.probes.Add(1)
				time.AfterFunc(time.Duration(p.trip.Load()), func() { p.Echoed() })
			},
			Judged:  func() { p.verdicts.Add(1) },
			Excused: func(time.Duration) bool { return p.excused.Load() },
		})
		p.trip.Store(int64(trip))
		p.Measure()
		time.Sleep(time.Second)
		p.probes.Store(0)
		test(t, p)
	})
}

// await reports whether the peer is silent after so long a wait.
func (p *peer) await(length time.Duration) bool {
	defer p.Await(time.Now())()
	time.Sleep(length)
	return p.Silent()
}

func TestAHungPeerIsFoundInAFewRoundTrips(t *testing.T) {
	for trip, within := range map[time.Duration]time.Duration{ms: 90 * ms, 150 * ms: 420 * ms} {
		withPeer(t, trip, func(t *testing.T, p *peer) {
			if p.await(time.Minute); p.verdicts.Load() > 0 || p.probes.Load() > 80 {
				t.Errorf("a slow answer cost %d probes and %d verdicts", p.probes.Load(), p.verdicts.Load())
			}
			time.Sleep(time.Second)
			if p.trip.Store(int64(time.Hour)); !p.await(within) {
				t.Errorf("it is not silent after %v", within)
			}
			if p.Heard(); p.Silent() || p.verdicts.Load() != 2 {
				t.Error("its return went unnoticed")
			}
		})
	}
}

func TestNothingIsSentWhileNothingIsLate(t *testing.T) {
	withPeer(t, ms, func(t *testing.T, p *peer) {
		p.trip.Store(int64(time.Hour))
		for range 100 {
			p.await(leastWait)
			time.Sleep(time.Second)
		}
		defer p.Await(time.Now().Add(time.Minute))()
		if time.Sleep(time.Minute); p.probes.Load() > 0 || p.Silent() {
			t.Errorf("it sent %d probes", p.probes.Load())
		}
	})
}

func TestAPeerThatHasBecomeSlowIsSoonWaitedForAndOnlyWhileItIs(t *testing.T) {
	withPeer(t, ms, func(t *testing.T, p *peer) {
		p.trip.Store(int64(time.Second))
		p.await(5 * time.Second)
		p.verdicts.Store(0)
		if p.await(10 * time.Minute); p.verdicts.Load() > 0 {
			t.Errorf("%d more verdicts", p.verdicts.Load())
		}
		time.Sleep(10 * fadeTime)
		if p.trip.Store(int64(time.Hour)); !p.await(100 * ms) {
			t.Error("its slow echoes are still allowed for")
		}
	})
}

func TestALinkAtWorkIsNotSilent(t *testing.T) {
	withPeer(t, ms, func(t *testing.T, p *peer) {
		p.trip.Store(int64(time.Hour))
		if p.excused.Store(true); p.await(time.Minute) {
			t.Error("it is silent")
		}
	})
}

func TestEachMoveFromASilentPeerDoublesTheWait(t *testing.T) {
	withPeer(t, ms, func(t *testing.T, p *peer) {
		p.trip.Store(int64(time.Hour))
		for range 3 {
			p.Succeed(p.Watch)
		}
		if p.await(time.Second) || !p.await(2*time.Second) {
			t.Error("after three moves, it must take between one and two seconds to be found silent")
		}
	})
}

func TestAHandshakeAcrossAnOceanIsWaitedFor(t *testing.T) {
	for trip, within := range map[time.Duration]time.Duration{0: 401 * ms, 210 * ms: 600 * ms, 280 * ms: 700 * ms} {
		synctest.Test(t, func(t *testing.T) {
			w := New(Config{Probe: func() {}, Judged: func() {}, Excused: func(time.Duration) bool { return false }})
			defer w.Await(time.Now())()
			time.Sleep(trip)
			w.Connected(trip)
			if time.Sleep(trip + 10*ms); w.Silent() {
				t.Errorf("%v away, the peer is silent before its handshake can have come", trip)
			}
			if time.Sleep(within - 2*trip - 10*ms); !w.Silent() {
				t.Errorf("%v away, a hung peer is not silent after %v", trip, within)
			}
		})
	}
}

func TestAMoveFromAFarPeerAddsNoRoundTripsToTheWait(t *testing.T) {
	withPeer(t, 200*ms, func(t *testing.T, p *peer) {
		p.trip.Store(int64(time.Hour))
		if p.Succeed(p.Watch); !p.await(800 * ms) {
			t.Error("it is not silent after four round trips")
		}
	})
}
