package courier

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

const stall = time.Second

var block = decide.BlockID{Parts: 1}

// set is validators that go from stage to stage as soon as they have a quorum. Validator 0 proposes.
type set struct {
	now   time.Time
	nodes []*node
	// tamper may change a message on its way, and says whether it arrives.
	tamper func(from int, m *Message) bool
	// writes counts the batches sent from one node to another, and checks the messages that were checked.
	writes, checks int
	inFlight       []func()
}

type node struct {
	Courier
	stage Stage
	has   [stages]map[byte]bool
}

func newSet(size int, collected bool) *set {
	s := &set{now: time.Unix(1, 0), tamper: func(int, *Message) bool { return true }}
	for i := range size {
		n, source := &node{has: [stages]map[byte]bool{{}, {}, {}}}, 0
		if i == 0 {
			source = Self
		}
		n.Open(s.now, Proposal{Height: 5, Block: block, Validators: size, Source: source, Stall: stall})
		if collected {
			n.CollectAt(source, 5)
		}
		s.nodes = append(s.nodes, n)
	}
	return s
}

// A message's body is its validator, and a second byte if it is forged.
func usual(stage Stage, validator int) Message {
	return Message{Stage: stage, Height: 5, Block: block, Body: []byte{byte(validator)}}
}

func (n *node) count(m Message) {
	if len(m.Body) == 1 && !n.has[m.Stage][m.Body[0]] {
		n.has[m.Stage][m.Body[0]] = true
		n.Count(m)
	}
}

func (s *set) send(from int, messages ...Message) {
	for to, n := range s.nodes {
		batch := slices.DeleteFunc(slices.Clone(messages), func(m Message) bool {
			return to == from || m.Peer != to && m.Peer != Everyone
		})
		if len(batch) > 0 {
			s.writes++
		}
		for _, m := range batch {
			m.Peer = to
			if !s.tamper(from, &m) {
				continue
			}
			s.inFlight = append(s.inFlight, func() {
				kept, enough := n.Pile(m)
				if !kept {
					n.count(m)
				}
				if !kept || enough {
					s.drive(to)
				}
			})
		}
	}
}

func (s *set) drive(i int) {
	for n, moved := s.nodes[i], true; moved; {
		take, send := n.Next(s.now)
		s.send(i, send...)
		for _, m := range take {
			s.checks++
			n.count(m)
		}
		moved = len(take) > 0
		if n.stage < stages && !n.has[n.stage][byte(i)] {
			n.count(usual(n.stage, i))
			s.send(i, n.Address(s.now, usual(n.stage, i)))
			moved = true
		} else if n.stage < stages && len(n.has[n.stage]) >= quorum.Threshold(len(s.nodes)) {
			n.stage, moved = n.stage+1, true
		}
	}
}

// run lets time pass, and returns how many validators then have an attestation.
func (s *set) run(passed time.Duration) (done int) {
	s.now = s.now.Add(passed)
	for i := range s.nodes {
		s.drive(i)
	}
	for ; len(s.inFlight) > 0; s.inFlight = s.inFlight[1:] {
		s.inFlight[0]()
	}
	for _, n := range s.nodes {
		if n.stage == stages {
			done++
		}
	}
	return done
}

func TestOnlyAQuorumIsChecked(t *testing.T) {
	s := newSet(16, false)
	if done := s.run(0); done != 16 || s.checks != 16*3*10 || s.writes != 16*3*15 {
		t.Errorf("%d are done after %d checks and %d writes", done, s.checks, s.writes)
	}
}

func TestACollectorsWritesGrowWithTheSetAndNotItsSquare(t *testing.T) {
	for _, size := range []int{7, 16, 100} {
		s := newSet(size, true)
		if done := s.run(0) + s.run(stall); done != 2*size || s.writes != 3*2*(size-1) {
			t.Errorf("%d validators made %d writes", size, s.writes)
		}
	}
}

func TestAFaultyCollectorCostsOneWait(t *testing.T) {
	faults := map[string]func(*Message) bool{
		"forges":             func(m *Message) bool { m.Body = []byte{m.Body[0], 0}; return true },
		"sends too few":      func(m *Message) bool { return m.Body[0] == 0 },
		"repeats one's vote": func(m *Message) bool { m.Body = []byte{0}; return true },
	}
	for stage := range stages {
		faults[fmt.Sprint("dies at stage ", stage)] = func(m *Message) bool { return m.Stage < stage }
	}
	for name, fault := range faults {
		s := newSet(10, true)
		s.tamper = func(from int, m *Message) bool { return from != 0 || fault(m) }
		if early, late := s.run(0)+s.run(collectorWait-1), s.run(1); early > 2 || late != 10 {
			t.Errorf("a collector that %s: %d are done before the wait's end, and %d after", name, early, late)
		}
	}
}

func TestAnythingUnusualGivesUpAllThatWasHeld(t *testing.T) {
	start, later := time.Unix(1, 0), Message{Height: 5, Round: 1, Block: block}
	for name, happen := range map[string]func(*Courier) time.Time{
		"a vote for nothing": func(c *Courier) time.Time { c.Count(Message{Height: 5}); return start },
		"a later round":      func(c *Courier) time.Time { c.Count(later); return start },
		"a second proposal":  func(c *Courier) time.Time { c.Open(start, Proposal{Height: 5, Round: 1}); return start },
		"a stall":            func(*Courier) time.Time { return start.Add(stall) },
	} {
		c := &newSet(10, true).nodes[1].Courier
		c.Pile(usual(Prevotes, 2))
		if own := c.Address(start, usual(Prevotes, 1)); own.Peer != 0 || len(c.Piled()) != 1 {
			t.Fatalf("its vote goes to %d, and it holds %v", own.Peer, c.Piled())
		}
		never := start.Add(time.Hour)
		if due := c.Sooner(never); due != start.Add(collectorWait) {
			t.Errorf("it relies on the collector until %v", due)
		}
		take, send := c.Next(happen(c))
		if len(take) != 1 || len(send) != 1 || send[0].Peer != Everyone || c.Sooner(never) != never {
			t.Errorf("after %s it takes %v, sends %v, and waits until %v", name, take, send, c.Sooner(never))
		}
		if kept, _ := c.Pile(usual(Prevotes, 3)); kept || c.Address(start, usual(Precommits, 1)).Peer != Everyone {
			t.Errorf("after %s it still holds messages back", name)
		}
	}
}

func TestOnlyTheProposalsSourceCollects(t *testing.T) {
	s := newSet(10, false)
	c := s.nodes[1]
	c.CollectAt(2, 5)
	c.CollectAt(0, 6)
	if to := c.Address(s.now, usual(Prevotes, 1)).Peer; to != Everyone {
		t.Errorf("its vote goes to %d", to)
	}
}

func TestAPileIsBounded(t *testing.T) {
	c, large := newSet(4, false).nodes[1], usual(Precommits, 2)
	large.Body = make([]byte, maxBodyBytes+1)
	for range 100 {
		c.Pile(usual(Prevotes, 2))
		c.Pile(large)
	}
	if piled := len(c.Piled()); piled != 8 {
		t.Errorf("it holds %d messages", piled)
	}
}
