package submit

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// send offers a call, or a deal if there are several peers.
func (m *model) send(service string, lane uint8, peers ...string) {
	op := &txn.Op{Kind: txn.Send, Service: service, Timeout: m.timeout, Lane: lane}
	var legs []contract.Leg
	for _, peer := range peers {
		legs = append(legs, contract.Leg{To: txn.AddressOf(peer + "/desk"), Lane: lane})
	}
	if op.Peer = legs[0].To; len(legs) > 1 {
		op.SetLegs(legs)
	}
	m.take(op)
}

// withFull has peers of which nothing is known, and that have no more room for one second.
func withFull(t *testing.T, timeout time.Duration, peers ...string) *model {
	m := newModel(t)
	m.timeout = timeout
	for _, peer := range peers {
		for range fewCalls {
			m.send("first", 0, peer)
		}
		m.peers[peer].grant = route.Grant{Calls: 1, Bytes: 1}
	}
	m.held = nil
	return m
}

func (m *model) pass(span time.Duration) {
	for range span / firstProbe {
		m.now = m.now.Add(firstProbe)
		m.turnLines()
	}
}

// loseScout has a pair's scout go and become late, so that its further calls wait.
func (m *model) loseScout(service, peer string) {
	before := len(m.held)
	m.send(service, 0, peer)
	m.pass(5 * time.Second)
	m.held = m.held[:before]
}

func TestOneTurnEmptiesLinesThatShareDealsC40(t *testing.T) {
	const calls = 6000
	m, random := withFull(t, 20*time.Second, "bank", "customs"), rand.New(rand.NewPCG(1, 0))
	for range calls {
		m.send("busy", 0, [][]string{{"bank"}, {"customs"}, {"bank", "customs"}}[random.IntN(3)]...)
	}
	waited := calls - len(m.held)
	for _, p := range m.peers {
		p.grant = route.Grant{Calls: calls, Bytes: 1 << 30}
	}
	if m.turnLines(); len(m.held) != calls || waited != calls {
		t.Errorf("%d calls waited, and %d have gone now that both peers have room", waited, len(m.held))
	}
}

func TestADealWithADeadLegGivesWayOnItsOtherPairsP5(t *testing.T) {
	m := withFull(t, 40*time.Second, "dead")
	m.send("busy", 0, "dead", "bank")
	m.send("busy", 0, "bank", "dead")
	if m.send("busy", 7, "bank"); len(m.held) != 1 {
		t.Error("a call on another lane waits")
	}
	m.send("busy", 0, "bank")
	if m.pass(2 * time.Second); len(m.held) != 2 || m.refused["busy"] != 2 {
		t.Errorf("%d calls to the sound peer have gone, and %v are refused", len(m.held), m.refused)
	}
}

func TestDealsThatHoldUpOnlyTheirLikeWaitForRoomR8(t *testing.T) {
	m := withFull(t, 40*time.Second, "slow")
	for range 10 {
		m.send("busy", 0, "bank", "slow")
	}
	if m.pass(30 * time.Second); len(m.refused) > 0 || m.peers["slow"].inLine != 10 {
		t.Errorf("%v are refused, and %d wait", m.refused, m.peers["slow"].inLine)
	}
}

func TestACallIsRefusedAtItsTimeoutWhereverItStandsR8(t *testing.T) {
	m := withFull(t, 55*time.Second, "dead")
	m.loseScout("busy", "dead")
	m.send("busy", 0, "dead")
	m.timeout = time.Second
	m.send("busy", 0, "dead")
	if m.pass(6 * time.Second); m.refused["busy"] != 1 || m.peers["dead"].inLine != 1 {
		t.Errorf("%v are refused, and %d wait", m.refused, m.peers["dead"].inLine)
	}
}

func TestLanesGiveAServiceNoMoreTurnsP5(t *testing.T) {
	m := withFull(t, 40*time.Second, "bank")
	for lane := range uint8(100) {
		m.send("wide", lane, "bank")
		m.send("narrow", 0, "bank")
	}
	m.peers["bank"].open -= 19 // One more goes as a scout.
	if m.turnLines(); len(m.held) != 20 || m.services["narrow"].inLine.calls != 90 {
		t.Errorf("%d have gone, and the service with one lane has %+v left", len(m.held), m.services["narrow"].inLine)
	}
}

func TestTheLinesForDeadPeersKeepOutNoCallThatCanGoP5(t *testing.T) {
	m := newHurried(t)
	m.admission = newAdmission(Limits{Calls: 6000, Bytes: 1 << 30, Interval: time.Second})
	for _, name := range []string{"one", "two", "three"} {
		m.offer(name, "dead-"+name, 6000)
	}
	m.reset()
	if m.offer("one", "bank", fewCalls); len(m.refused) > 0 {
		t.Errorf("%v were refused for a sound peer: %v", m.refused, m.refusal)
	}
}

func TestAPeerWhoseLastWordWasAQueueIsAskedAgainR8(t *testing.T) {
	m := withFull(t, 5*time.Second, "bank")
	m.peers["bank"].hear(event.Queue{Open: 30000, Waiting: 30000}, m.now, m.limits)
	m.send("busy", 1, "bank")
	if m.pass(2 * time.Second); len(m.held) != 1 {
		t.Error("no call has gone, so the peer has no cause to say that those calls only hang")
	}
}

func TestAResendOfASavedCallReachesItsLedgerInAnOutageR7(t *testing.T) {
	m := withFull(t, 10*time.Second, "dead")
	call := &txn.Op{Kind: txn.Send, Service: "busy", Key: "k", Peer: txn.AddressOf("dead/desk"), Timeout: m.timeout}
	m.peers["dead"].open--
	if m.take(call); len(m.held) != 1 {
		t.Fatal("the first attempt found no room")
	}
	m.release(&m.held[0].ticket, &Reply{Code: event.Saved})
	m.loseScout("busy", "dead")
	m.take(call)
	m.pass(5 * time.Second)
	standing := m.lines.firstUnasked(10, m.now)
	if len(m.held) != 1 || len(standing) != 1 || standing[0].Key != "k" {
		t.Fatalf("the ledger is to be read for %v", standing)
	}
	if m.asked(standing, []bool{true}, m.now, m.hold); len(m.held) != 2 || len(m.lines.unasked) != 0 {
		t.Error("the resend still waits for room that it does not need")
	}
}

func TestATiedCallWaitsOnlyForALineThatMovesP5(t *testing.T) {
	for room, refused := range map[int]int{0: 1, 10: 0} {
		m := newModel(t)
		m.peerRoom, m.timeout = room, 50*time.Second
		m.offer("busy", "bank", 200)
		op := &txn.Op{Kind: txn.Send, Service: "busy", Peer: contract.Address{Ledger: "bank"}, Timeout: m.timeout}
		tied := m.ticketFor(op, m.box, 0)
		tied.tied = true
		if waits, _ := m.admit(op, &tied, maxBatchBytes, m.now); !waits {
			t.Fatal("the call is in no line")
		}
		if m.run(10, 0); m.refused["busy"] != refused {
			t.Errorf("with a peer that passes %d a second, %d calls were refused", room, m.refused["busy"])
		}
	}
}
