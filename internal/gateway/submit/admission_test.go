package submit

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// capacity is the calls that the short part of a model carries in a second.
const capacity = 400

// model takes calls from an admission through their own ledger and a peer, in a time of its own, with blocks of 1 s.
type model struct {
	*testing.T
	admission
	box *Mailbox
	now time.Time
	// blockRoom and peerRoom are the calls that the ledger saves in a block, and that the peer answers.
	blockRoom, peerRoom int
	// timeout is that of the calls, and granted what the peer grants in a second, if it states that.
	timeout time.Duration
	granted uint64
	payload []byte
	// way is the least time to an outcome.
	way time.Duration
	// held are unsaved, sent are saved, and stuck wait behind a stalled call of the service "hot".
	held, sent, stuck []modelCall
	// linkRoom, if set, is the saved calls that reach the peer in a second. The others are onLink, in nobody's queue.
	linkRoom int
	onLink   []modelCall
	stalling bool
	// overtaking has the peer answer one call in each block ahead of all that wait.
	overtaking bool
	// callee is the service that calls are offered to.
	callee string
	// offered has when each call came, by its position.
	offered []time.Time

	// These are since the last reset.
	refused map[string]int
	refusal *ferryv1.Failure
	settled int
	// slowest counts as a timeout does, and longest from the call's coming, with its wait in line.
	slowest, longest time.Duration
	mostHeld         int
}

type modelCall struct {
	ticket
	op                    *txn.Op
	came, admitted, saved time.Time
}

func newModel(t *testing.T) *model {
	m := &model{
		T: t, admission: newAdmission(LimitsFor(1<<20, 1<<28, time.Second, 0)), box: NewMailbox(new(Usage)),
		now: time.Now(), blockRoom: 10 * capacity, peerRoom: 10 * capacity, way: 2 * time.Second,
	}
	m.reset()
	return m
}

// newHurried has calls whose timeouts a long queue would use up.
func newHurried(t *testing.T) *model {
	m := newModel(t)
	m.timeout = 10 * time.Second
	return m
}

func (m *model) reset() {
	m.refused, m.settled, m.slowest, m.longest, m.mostHeld = map[string]int{}, 0, 0, 0, 0
}

func (m *model) offer(service, peer string, count int) {
	op := &txn.Op{
		Kind: txn.Send, Service: service, Peer: contract.Address{Ledger: peer, Service: m.callee}, Timeout: m.timeout,
		Body: m.payload,
	}
	for range count {
		m.take(op)
	}
	m.mostHeld = max(m.mostHeld, len(m.held))
}

func (m *model) take(op *txn.Op) {
	t := m.ticketFor(op, m.box, uint64(len(m.offered)))
	m.offered = append(m.offered, m.now)
	if waits, failure := m.admit(op, &t, maxBatchBytes, m.now); failure != nil {
		m.refused[op.Service]++
		m.refusal = failure
	} else if !waits {
		m.hold(op, t)
	}
}

func (m *model) hold(op *txn.Op, t ticket) {
	m.held = append(m.held, modelCall{ticket: t, op: op, came: m.offered[t.position], admitted: m.now})
}

// turnLines follows a block.
func (m *model) turnLines() {
	refuse := func(t *ticket, failure *ferryv1.Failure) {
		for name, service := range m.services {
			if service == t.service {
				m.refused[name]++
			}
		}
		m.refusal = failure
		m.release(t, &Reply{Failure: failure})
	}
	if surplus := m.ledger.surplus(m.ledger.open, m.now); surplus > 0 {
		var b backlog
		for i, call := range m.held {
			call.position = uint64(i)
			b.push(line{[]txn.Op{{}}, []ticket{call.ticket}}, 0)
		}
		limit := m.ledger.limit(m.now)
		for _, t := range b.shed(surplus, int(sparable(limit))) {
			refuse(&t, m.overloaded(limit))
			m.held[t.position].op = nil
		}
		m.held = slices.DeleteFunc(m.held, func(c modelCall) bool { return c.op == nil })
	}
	m.turn(m.now, m.hold, refuse)
	m.shedLines(m.now, refuse)
}

// block ends a second.
func (m *model) block() {
	m.now = m.now.Add(time.Second)
	passed := m.answer()
	saved := min(len(m.held), m.blockRoom)
	for _, call := range m.held[:saved] {
		m.release(&call.ticket, &Reply{Code: event.Saved})
		m.onLink = append(m.onLink, call)
	}
	carried := min(len(m.onLink), cmp.Or(m.linkRoom, len(m.onLink)))
	for _, call := range m.onLink[:carried] {
		call.saved = m.now
		m.sent = append(m.sent, call)
	}
	m.onLink = m.onLink[carried:]
	m.held = m.held[saved:]
	own := reading{waiting: len(m.held), passed: saved}
	if err := m.observe(&ledgerv1.Block{Notices: m.notices(passed)}, own, m.now); err != nil {
		m.Fatal(err)
	}
	m.turnLines()
}

func (m *model) hasArrived(c modelCall) bool { return m.now.Sub(c.saved) >= m.way }

// queueOf is the callee, if the peer states its calls apart.
func (m *model) queueOf(c modelCall) string {
	if strings.HasPrefix(c.op.Peer.Service, "slow") {
		return c.op.Peer.Service
	}
	return ""
}

// answer is the peer's block. It counts the receipts of each queue.
func (m *model) answer() map[string]uint64 {
	m.sent, m.stuck = append(m.stuck, m.sent...), nil
	newest := slices.IndexFunc(m.sent, func(c modelCall) bool { return m.now.Sub(c.saved) == m.way })
	if m.overtaking && newest > 0 {
		call := m.sent[newest]
		m.sent = slices.Insert(slices.Delete(m.sent, newest, newest+1), 0, call)
	}
	passed, room := map[string]uint64{}, m.peerRoom
	m.sent = slices.DeleteFunc(m.sent, func(call modelCall) bool {
		switch {
		case room == 0 && !m.stalling || !m.hasArrived(call):
			return false
		case m.stalling && call.op.Service == "hot":
			m.stuck = append(m.stuck, call)
		default:
			passed[m.queueOf(call)]++
			room, m.settled, m.slowest = room-1, m.settled+1, max(m.slowest, m.now.Sub(call.admitted))
			m.longest = max(m.longest, m.now.Sub(call.came))
		}
		return true
	})
	return passed
}

// notices are those of a block that takes these receipts.
func (m *model) notices(passed map[string]uint64) (section []byte) {
	if len(passed) == 0 {
		return nil
	}
	if m.granted > 0 {
		section = event.AppendGrant(section, "bank", route.Grant{Calls: m.granted, Bytes: m.granted << 10})
	}
	queues := map[string]*event.Queue{"": {Open: uint64(len(m.onLink))}}
	for _, call := range m.sent {
		q := entryOf(queues, m.queueOf(call))
		if q.Open++; m.hasArrived(call) {
			q.Waiting++
		}
	}
	for _, callee := range slices.Backward(slices.Sorted(maps.Keys(queues))) {
		notice := event.Notice{Kind: event.Backlog, Peer: "bank", Queue: *queues[callee]}
		notice.Queue.Callee, notice.Queue.Passed = callee, passed[callee]
		section = notice.AppendTo(section)
	}
	return section
}

func (m *model) run(seconds, rate int) {
	for range seconds {
		m.offer("busy", "bank", rate)
		m.block()
	}
}

// lateness is how much longer than an empty model's the slowest call took.
func (m *model) lateness() time.Duration { return m.longest - time.Second - m.way }

var shortages = map[string]func(m *model, room int){
	"the ledger": func(m *model, room int) { m.blockRoom = room },
	"the peer":   func(m *model, room int) { m.peerRoom = room },
}

func TestWhateverIsOverloadedStaysAtWorkBehindAShortQueueR8(t *testing.T) {
	for name, shorten := range shortages {
		// The thin route has a few calls in a block.
		for _, room := range []int{capacity, 3} {
			for _, rate := range []int{room*11/10 + 1, room * 2, room * 10} {
				m := newModel(t)
				shorten(m, room)
				m.run(10, room/2)
				m.run(90, rate)
				if rate <= 2*room && m.lateness() >= 10*time.Second {
					t.Errorf("as %s was offered %d for its %d, a call was %v late", name, rate, room, m.lateness())
				}
				m.reset()
				m.run(100, rate)
				if m.settled < 100*room*99/100 || m.lateness() > 4*time.Second || m.mostHeld > 4*room+4 {
					t.Errorf("%s, offered %d for its %d, settled %d up to %v late, and %d were held", name, rate, room,
						m.settled/100, m.lateness(), m.mostHeld)
				}
				m.run(10, room/3)
				if limit := m.ledger.limit(m.now) + m.peers["bank"].limit(m.now); limit != 0 {
					t.Errorf("after %s was offered %d for its %d, the limit stayed at %d", name, rate, room, limit)
				}
			}
		}
	}
}

func TestPromptPairsDoNotHideAnOverloadedPeersQueueR8(t *testing.T) {
	m := newModel(t)
	m.peerRoom = capacity
	m.run(30, 2*capacity)
	m.overtaking = true
	m.reset()
	m.run(100, 2*capacity)
	if m.settled < 99*capacity || m.lateness() >= 10*time.Second {
		t.Errorf("%d calls settled, up to %v late", m.settled, m.lateness())
	}
}

func TestALimitOpensSoonAfterItsShortageEnds(t *testing.T) {
	for name, shorten := range shortages {
		m := newModel(t)
		shorten(m, capacity)
		m.run(10, capacity/2)
		m.run(60, 3*capacity)
		shorten(m, 10*capacity)
		m.run(8, 3*capacity)
		m.reset()
		m.run(30, 3*capacity)
		if len(m.refused) > 0 {
			t.Errorf("%s had room again, and the refusals went on: %v", name, m.refused)
		}
	}
}

func TestWhatTheNetworkCanAbsorbIsNotRefusedP5(t *testing.T) {
	const rate = capacity / 5
	for where, shorten := range shortages {
		outage := func(seconds int) func(*model) {
			return func(m *model) {
				shorten(m, 0)
				m.run(seconds, rate)
				shorten(m, capacity)
			}
		}
		for name, disturb := range map[string]func(*model){
			"nearly its capacity": func(m *model) { m.run(60, capacity*95/100) },
			"a burst":             func(m *model) { m.run(1, 10*capacity) },
			"a short surge":       func(m *model) { m.run(4, 2*capacity) },
			"a pause":             outage(4),
			"a long pause":        outage(10),
			"a partition":         outage(600),
			"a busy neighbour": func(m *model) {
				for range 10 {
					outage(3)(m)
					m.run(1, rate)
				}
			},
			"a backlog of outcomes": func(m *model) {
				shorten(m, capacity/4)
				m.run(5, rate)
				shorten(m, capacity)
			},
			"a longer way": func(m *model) { m.way += 8 * time.Second },
			"a stalled pair": func(m *model) {
				m.stalling = true
				for range 60 {
					m.offer("hot", "bank", 2*rate)
					m.run(1, rate)
				}
				m.stalling = false
			},
		} {
			m := newModel(t)
			shorten(m, capacity)
			m.run(10, rate)
			disturb(m)
			m.run(200, rate)
			if len(m.refused) > 0 || m.lateness() > 0 && len(m.sent) > 11*rate {
				t.Errorf("%s at %s: %v were refused, and %d are open", name, where, m.refused, len(m.sent))
			}
		}
	}
}

func TestAnOverloadedPeerThatIsCutOffHasItsWholeWindowAgainR8(t *testing.T) {
	m := newModel(t)
	m.peerRoom = capacity
	m.run(30, 2*capacity)
	m.peerRoom = 0
	m.run(20, capacity)
	m.reset()
	m.run(60, capacity)
	if len(m.refused) > 0 {
		t.Errorf("%v were refused", m.refused)
	}
}

func TestLateBlocksOfAnIdleLedgerSetNoLimit(t *testing.T) {
	m := newModel(t)
	for late := range time.Duration(30) {
		m.now = m.now.Add(late * time.Second)
		err := m.observe(&ledgerv1.Block{}, reading{waiting: 1, passed: 1}, m.now)
		if err != nil || m.ledger.limit(m.now) != 0 {
			t.Fatalf("a wait of %d s set the limit to %d: %v", late, m.ledger.limit(m.now), err)
		}
	}
}

func TestALimitSparesQuietServicesOtherPeersAndOldWorkR8(t *testing.T) {
	for name, want := range map[string]*ferryv1.Failure{
		"the ledger": {Cause: ferryv1.Cause_CAUSE_GATEWAY_FULL, Message: "overloaded: the limit is 1000 calls"},
		"the peer":   {Cause: ferryv1.Cause_CAUSE_BACKPRESSURE, Message: "bank is answering more slowly"},
	} {
		m := newModel(t)
		shortages[name](m, capacity)
		m.run(10, capacity/2)
		for range 60 {
			m.offer("busy", "bank", 2*capacity)
			m.offer("quiet", "bank", capacity/10)
			m.block()
		}
		m.offer("busy", "bank", 2*capacity)
		f := m.refusal
		if f.Cause != want.Cause || f.RetryAfterMs != 1000 || !strings.Contains(f.Message, want.Message) {
			t.Errorf("the refusal for %s is %v", name, f)
		}
		if m.refused["quiet"] > 0 {
			t.Errorf("%s refused %d calls of the quiet service", name, m.refused["quiet"])
		}
		cancel := &txn.Op{Kind: txn.Cancel, Service: "busy", Key: "k"}
		if _, failure := m.admit(cancel, new(m.ticketFor(cancel, m.box, 0)), maxBatchBytes, m.now); failure != nil {
			t.Errorf("%s refused a cancel: %v", name, failure)
		}
		m.reset()
		m.offer("busy", "insurer", capacity)
		if name == "the peer" && len(m.refused) > 0 {
			t.Errorf("%v were refused for another peer", m.refused)
		}
	}
}
