package submit

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Calls and deals with any timeouts go to peers that have room now and then.
func TestEachCallLeavesItsLinesOnceAndInItsPairsOrderR8(t *testing.T) {
	peers := []string{"bank", "customs", "port"}
	timeouts := []time.Duration{time.Second, 10 * time.Second, time.Hour}
	for seed := range uint64(20) {
		m, random := newModel(t), rand.New(rand.NewPCG(seed, 0))
		last, answered, waited := map[linePair]uint64{}, map[uint64]int{}, 0
		let := func(op *txn.Op, t ticket) {
			for _, pair := range pairsOf(op, t.service) {
				if last[pair] > t.position {
					m.Fatalf("with seed %d, call %d to %v left after %d", seed, t.position, pair.callee, last[pair])
				}
				last[pair] = t.position
			}
			answered[t.position]++
			m.release(&t, &Reply{Code: event.Saved})
		}
		refuse := func(t *ticket, failure *ferryv1.Failure) {
			answered[t.position]++
			m.release(t, &Reply{Failure: failure})
		}
		const calls = 3000
		for position := uint64(1); position <= calls || len(m.lines.ring) > 0; position++ {
			op := &txn.Op{Kind: txn.Send, Service: fmt.Sprint("s", random.IntN(2)), Timeout: timeouts[random.IntN(3)]}
			order := random.Perm(len(peers))
			op.Lane = uint8(position / 7 % 2)
			if op.Peer = txn.AddressOf(peers[order[0]] + "/desk"); random.IntN(4) == 0 {
				op.SetLegs([]contract.Leg{{To: op.Peer}, {To: txn.AddressOf(peers[order[1]] + "/desk")}})
			}
			if t := m.ticketFor(op, m.box, position); position > calls {
				m.now = m.now.Add(time.Second)
			} else if waits, failure := m.admit(op, &t, maxBatchBytes, m.now); failure != nil {
				answered[position]++
			} else if waits {
				waited++
			} else {
				let(op, t)
			}
			if m.now = m.now.Add(20 * time.Millisecond); position%25 == 0 || position > calls {
				p := entryOf(m.peers, peers[order[0]])
				passed := min(p.open, random.IntN(20))
				open := uint64(p.open - passed)
				p.hear(event.Queue{Open: open, Waiting: open, Passed: uint64(passed)}, m.now, m.limits)
				m.turn(m.now, let, refuse)
				m.shedLines(m.now, refuse)
			}
		}
		for position := range uint64(calls) {
			if answered[position+1] != 1 {
				t.Fatalf("with seed %d, call %d left %d times", seed, position+1, answered[position+1])
			}
		}
		for name, p := range m.peers {
			if p.inLine != 0 || p.bytesInLine != 0 || len(p.inLineFor) != 0 || p.unsaved != 0 {
				t.Errorf("with seed %d, %s still counts %d calls in line", seed, name, p.inLine)
			}
		}
		left := len(m.lines.byEnd) + len(m.lines.byPair) + len(m.lines.due)
		if m.admission.held != (Usage{}) || left > 0 || waited < calls/4 {
			t.Errorf("with seed %d, %d calls waited, and %+v is still held", seed, waited, m.admission.held)
		}
	}
}

func TestTheLineForADeadPeerLeavesItsServiceRoomForOthersP5(t *testing.T) {
	m := newHurried(t)
	m.admission = newAdmission(Limits{Calls: 6000, Bytes: 1 << 30, Interval: time.Second})
	m.offer("busy", "dead", 10000)
	if f := m.refusal; f.GetCause() != ferryv1.Cause_CAUSE_BACKPRESSURE || !strings.HasPrefix(f.Message, "dead is") {
		t.Errorf("the refusal is %v", f)
	}
	m.reset()
	m.timeout = time.Hour
	if m.offer("busy", "bank", 900); len(m.refused) > 0 {
		t.Errorf("%v were refused for another peer", m.refused)
	}
}

func TestACallWaitsInLineForItsTimeoutAtMostR8(t *testing.T) {
	m := newHurried(t)
	m.peerRoom = 0
	m.offer("busy", "bank", 1000)
	if m.run(10, 0); len(m.refused) > 0 {
		t.Errorf("%v were refused within their timeout", m.refused)
	}
	// One call a second at most has gone to ask the peer.
	if m.run(1, 0); m.refused["busy"] < 1000-fewCalls-11 || m.refusal.GetRetryAfterMs() == 0 {
		t.Errorf("%v were then refused, with %v", m.refused, m.refusal)
	}
}

func TestAnOverloadedPeerHasOnlyItsOwnLinesShedP5(t *testing.T) {
	m := newHurried(t)
	m.peerRoom, m.timeout = capacity/10, 50*time.Second
	m.run(10, capacity/20)
	// The longest line is for a peer that is only silent.
	m.offer("patient", "port", 20*capacity)
	for range 30 {
		if m.run(1, capacity); m.refusal != nil && strings.Contains(m.refusal.Message, "limit is 0") {
			t.Fatal(m.refusal)
		}
	}
	if m.refused["busy"] == 0 || m.refused["patient"] > 0 || m.peers["bank"].inLine > capacity {
		t.Errorf("%v were refused, and %d wait for the overloaded peer", m.refused, m.peers["bank"].inLine)
	}
}

func TestAShortTimeoutHoldsUpNoLongOneOfItsPairThroughAnOutageP5(t *testing.T) {
	const seconds, long = 120, 19
	m := granting(t, time.Hour)
	m.peerRoom = 0
	for second := range seconds {
		m.timeout = 40 * time.Second
		m.offer("busy", "bank", 1)
		m.timeout = time.Hour
		if m.run(1, long); second > 30 && m.peers["bank"].inLine > 0 || len(m.refused) > 0 {
			t.Fatalf("after %d s, %d calls are in line and %v were refused", second, m.peers["bank"].inLine, m.refused)
		}
	}
}
