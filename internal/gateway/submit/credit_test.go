package submit

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func granting(t *testing.T, timeout time.Duration) *model {
	m := newModel(t)
	m.peerRoom, m.granted, m.timeout = capacity, capacity, timeout
	m.run(10, capacity/10)
	m.reset()
	return m
}

func TestNoCallOfASurgeExpiresAtAPeerThatGrantsR30(t *testing.T) {
	for _, times := range []int{2, 5, 100} {
		m := granting(t, 10*time.Second)
		if m.run(40, times*capacity); m.slowest >= m.timeout || m.settled < 37*capacity {
			t.Errorf("offered %d times its grant, it ended %d calls after up to %v", times, m.settled, m.slowest)
		}
		if f := m.refusal; f.GetCause() != ferryv1.Cause_CAUSE_BACKPRESSURE || f.GetRetryAfterMs() < 1000 {
			t.Errorf("the refusal is %v", f)
		}
		m.run(6, capacity/10)
		m.reset()
		if m.run(10, capacity/10); len(m.refused) > 0 {
			t.Errorf("after the surge, %v were refused", m.refused)
		}
	}
}

func TestABurstIsTakenAsFarAsItCanEndInTimeR30(t *testing.T) {
	// A call may use two thirds of its timeout. The others wait in line.
	for timeout, seconds := range map[time.Duration]int{12 * time.Second: 8, 42 * time.Second: 28} {
		m := granting(t, timeout)
		m.offer("busy", "bank", 100*capacity)
		if taken := len(m.held); taken > seconds*capacity || len(m.refused) > 0 || taken < (seconds-1)*capacity {
			t.Errorf("with a timeout of %v, it took %d calls, want %d s of them", timeout, taken, seconds)
		}
	}
}

func TestLargeCallsHaveTheGrantInBytesR30(t *testing.T) {
	m := granting(t, 13*time.Second)
	m.payload = make([]byte, 8<<10)
	m.offer("busy", "bank", 10*capacity)
	if taken := len(m.held); taken > capacity || taken < capacity*3/4 {
		t.Errorf("it took %d calls of eight times the granted size, want about %d", taken, capacity)
	}
}

func TestAFloodDoesNotUseUpAQuietServicesGrantR30(t *testing.T) {
	m := granting(t, 10*time.Second)
	for range 30 {
		m.offer("busy", "bank", 5*capacity)
		m.offer("quiet", "bank", capacity/50)
		m.block()
	}
	if m.refused["busy"] == 0 || m.refused["quiet"] > 0 {
		t.Errorf("%v were refused", m.refused)
	}
}

func TestABurstWithLongTimeoutsCostsAServiceWithShortOnesNothingR30(t *testing.T) {
	m := granting(t, 10*time.Minute)
	m.offer("manifest", "bank", 8*capacity)
	m.timeout = 10 * time.Second
	if m.offer("busy", "bank", capacity/2); len(m.refused) > 0 {
		t.Errorf("%v were refused", m.refused)
	}
}

func TestCallsWithLongTimeoutsAreSavedThroughAnOutageWhateverTheGrantP5(t *testing.T) {
	m := granting(t, 10*time.Minute)
	m.peerRoom, m.blockRoom = 0, capacity
	m.run(400, capacity*3/4)
	m.peerRoom = capacity
	if m.run(100, capacity*3/4); len(m.refused) > 0 {
		t.Errorf("%v were refused", m.refused)
	}
}

func TestOneHighGrantDoesNotLetAFloodInR30(t *testing.T) {
	m := granting(t, 10*time.Second)
	m.run(10, 5*capacity)
	m.granted = 100 * capacity
	m.run(1, 5*capacity)
	m.granted = capacity
	if m.run(20, 20*capacity); m.slowest > m.timeout {
		t.Errorf("a call took %v", m.slowest)
	}
}

// The peer's last word is that it has room again, and an idle route hears no more.
func TestAnOverloadThatIsLongOverRefusesNoBurstR30(t *testing.T) {
	m := granting(t, 13*time.Second)
	m.granted = capacity / 100
	m.run(5, 1)
	m.run(1, 0)
	m.granted = capacity
	m.run(1, 0)
	m.granted = 0
	m.run(60, 0)
	m.reset()
	if m.offer("busy", "bank", 5*capacity); len(m.refused) > 0 {
		t.Errorf("%v of 5 s of the last grant were refused", m.refused)
	}
}

func TestACalleeThatIsNoLongerNamedHasItsRoutesGrantR30(t *testing.T) {
	m := granting(t, 13*time.Second)
	m.granted, m.callee = capacity/100, "slow"
	m.run(5, 1)
	m.run(3, 0)
	m.granted, m.callee = capacity, ""
	m.run(20, 1)
	m.callee = "slow"
	m.reset()
	if m.offer("busy", "bank", 5*capacity); len(m.refused) > 0 {
		t.Errorf("%v of 5 s of the last grant were refused", m.refused)
	}
}
