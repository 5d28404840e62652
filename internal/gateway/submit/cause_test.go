package submit

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

func TestAWayThatGrowsLongerIsNoOverloadP5(t *testing.T) {
	for _, rate := range []int{40, 400} {
		for _, rise := range []int{9, 15} {
			m := newModel(t)
			m.run(10, rate)
			// A way that lengthens by half a second in each makes calls as late as an overload does.
			for range rise {
				m.way += time.Second
				m.run(2, rate)
			}
			m.run(300, rate)
			if len(m.refused) > 0 {
				t.Errorf("at %d calls a second, %v were refused on a way of %v", rate, m.refused, m.way)
			}
		}
	}
}

func TestAnOverloadedPeerThatIsFarAwayStaysAtWorkR8(t *testing.T) {
	for _, way := range []time.Duration{6 * time.Second, 17 * time.Second} {
		m := newModel(t)
		m.peerRoom, m.way = capacity/10, way
		m.run(300, capacity/5)
		m.reset()
		m.run(100, capacity/5)
		if m.settled < 99*capacity/10 || m.lateness() > 4*time.Second {
			t.Errorf("%v away, %d calls settled, up to %v late", way, m.settled, m.lateness())
		}
	}
}

func TestAPeerThatLosesCapacityIsNotTakenToBeFarAwayR8(t *testing.T) {
	for _, room := range []int{capacity / 2, capacity / 4, capacity / 10} {
		m := newModel(t)
		m.peerRoom = capacity
		m.run(10, capacity/2)
		m.run(60, 2*capacity)
		m.peerRoom = room
		m.run(100, 2*capacity)
		m.reset()
		m.run(100, 2*capacity)
		if m.settled < 99*room || m.lateness() > 4*time.Second {
			t.Errorf("with room for %d, %d calls settled, up to %v late", room, m.settled, m.lateness())
		}
	}
}

func TestASlowCalleeSetsNoLimitOnAnotherP5(t *testing.T) {
	m := newModel(t)
	m.peerRoom, m.callee = 1, "slow"
	m.run(60, 3)
	m.reset()
	m.offer("busy", "bank", 10)
	if m.refused["busy"] == 0 {
		t.Fatal("the slow callee has no limit")
	}
	m.reset()
	m.callee = "sound"
	m.offer("busy", "bank", 100)
	if len(m.refused) > 0 {
		t.Errorf("%v were refused for the sound callee", m.refused)
	}
}

func TestAPeerThatIsOverloadedByCalleesWithOneCallEachIsLimitedR8(t *testing.T) {
	m := newModel(t)
	m.peerRoom = capacity
	m.run(10, capacity/2)
	for second := range 120 {
		if second == 60 {
			m.reset()
		}
		for i := range 2 * capacity {
			m.callee = fmt.Sprint("s", second, "-", i)
			m.offer("busy", "bank", 1)
		}
		m.block()
	}
	if m.settled < 59*capacity || m.lateness() > 4*time.Second {
		t.Errorf("%d calls settled, up to %v late", m.settled, m.lateness())
	}
}

func TestTwoPausesOfTheOwnLedgerAreNoOverloadP5(t *testing.T) {
	const rate = capacity / 2
	for first := 1; first <= 8; first++ {
		for second := 1; second <= 8; second++ {
			m := newModel(t)
			m.run(10, rate)
			for _, pause := range []int{first, second} {
				for range pause {
					m.offer("busy", "bank", rate)
					m.now = m.now.Add(time.Second)
				}
				m.run(1, rate)
			}
			m.run(30, rate)
			if len(m.refused) > 0 {
				t.Errorf("after pauses of %d and %d s, %v were refused", first, second, m.refused)
			}
		}
	}
}

func TestWhatFaltersForSecondsRefusesNothingP5(t *testing.T) {
	const rate = capacity / 5
	for name, shorten := range shortages {
		for seconds := 1; seconds <= 4; seconds++ {
			for _, room := range []int{1, rate / 5, rate / 2} {
				m := newModel(t)
				m.run(10, rate)
				shorten(m, room)
				m.run(seconds, rate)
				shorten(m, capacity)
				m.run(30, rate)
				if len(m.refused) > 0 {
					t.Errorf("%s passed %d a second for %d s, and %v were refused", name, room, seconds, m.refused)
				}
			}
		}
	}
}

// Its load has only just come over from another gateway, so its earlier pace says nothing.
func TestALedgerThatLosesBatchesForSecondsRefusesNothingP5(t *testing.T) {
	const rate = capacity / 5
	for seconds, refuses := range map[int]bool{5: false, 15: true} {
		m := newModel(t)
		m.run(10, rate/10)
		m.blockRoom = rate / 5
		for range seconds {
			m.run(1, rate)
		}
		m.blockRoom = capacity
		if m.run(30, rate); len(m.refused) > 0 != refuses {
			t.Errorf("after %d s of losses, %v were refused", seconds, m.refused)
		}
	}
}

func TestWhatSlowsDownForGoodIsSoonLimitedR8(t *testing.T) {
	const rate = capacity / 5
	for name, shorten := range shortages {
		m := newModel(t)
		m.run(10, rate)
		shorten(m, rate/5)
		if m.run(12, rate); len(m.refused) == 0 {
			t.Errorf("%s has no limit after 12 s", name)
		}
	}
}

// The app keeps a fixed number of calls unanswered, so the queue is at its longest before any call is late.
func TestALedgerWhoseLongQueueStandsIsLimitedR8(t *testing.T) {
	const window = 12 * capacity
	m := newModel(t)
	m.blockRoom = capacity
	m.run(10, capacity/10)
	for second := range 60 {
		if second == 30 {
			m.reset()
		}
		m.run(1, window-len(m.held))
	}
	if m.settled < 29*capacity || m.lateness() > 4*time.Second {
		t.Errorf("%d calls settled, up to %v late", m.settled, m.lateness())
	}
}

func TestAServiceWhoseCallsFillItsShareCanStillFinishItsWork(t *testing.T) {
	for _, limits := range []Limits{{Calls: 64, Bytes: 1 << 30}, {Calls: 1 << 20, Bytes: 1 << 14}} {
		for _, kind := range []txn.Kind{txn.Vote, txn.Cancel, txn.Withdraw} {
			m := newModel(t)
			m.admission = newAdmission(limits)
			m.offer("busy", "bank", 1000)
			op, taken := &txn.Op{Kind: kind, Service: "busy"}, 0
			for range 1000 {
				if _, failure := m.admit(op, new(m.ticketFor(op, m.box, 0)), maxBatchBytes, m.now); failure == nil {
					taken++
				}
			}
			if m.refused["busy"] == 0 || taken < len(m.held) || taken == 1000 {
				t.Errorf("beside %d calls, %d operations of kind %d were taken", len(m.held), taken, kind)
			}
		}
	}
}
