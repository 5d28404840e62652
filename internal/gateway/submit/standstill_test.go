package submit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A sound route has fast blocks and room to spare. Its payments have timeouts of 10 s, and its other calls long ones.
type sound struct {
	*model
	random *rand.Rand
	// room is the calls that the peer decides in a second, and spare what it has left of that.
	room, spare float64
	// sending have yet to be read by the gateway. returning has the times of the receipts that no block of the source
	// has, which takes them and its calls late by home.
	sending   int
	returning []time.Time
	home      time.Duration
	// crowded is when the peer last left calls waiting.
	crowded time.Time
}

// A standstill names the parts that do not move.
type standstill struct{ gateway, source, peer bool }

func (s *sound) carry(span time.Duration, rate float64, still standstill) {
	for range span / fastBlock {
		for at := s.random.ExpFloat64(); at < rate*fastBlock.Seconds(); at += s.random.ExpFloat64() {
			s.sending++
		}
		for ; s.sending > 0 && !still.gateway; s.sending-- {
			if s.timeout = 10 * time.Minute; s.random.IntN(5) < 2 {
				s.timeout = 10 * time.Second
			}
			s.offer(fmt.Sprint("app", s.timeout), "bank", 1)
		}
		if s.now = s.now.Add(fastBlock); !still.peer {
			s.decide()
		}
		if !still.source {
			s.save()
		}
	}
}

func (s *sound) decide() {
	for s.spare = min(s.spare, 1) + s.room*fastBlock.Seconds(); len(s.sent) > 0 && s.hasArrived(s.sent[0]); {
		if s.spare < 1 {
			s.crowded = s.now
			break
		}
		s.slowest = max(s.slowest, s.now.Sub(s.sent[0].saved))
		s.sent, s.spare = s.sent[1:], s.spare-1
		s.returning = append(s.returning, s.now)
	}
}

func (s *sound) save() {
	var saved, back int
	for saved < len(s.held) && s.now.Sub(s.held[saved].admitted) >= s.home {
		saved++
	}
	for back < len(s.returning) && s.now.Sub(s.returning[back]) >= s.home {
		back++
	}
	block, own := &ledgerv1.Block{}, reading{passed: saved}
	for _, call := range s.held[:saved] {
		s.release(&call.ticket, &Reply{Code: event.Saved})
		call.saved = s.now
		s.sent = append(s.sent, call)
	}
	for range back {
		outcome := event.Outcome{Place: event.Place{Peer: "bank"}}
		block.Outcomes = outcome.AppendTo(block.Outcomes)
	}
	// A peer that leaves calls waiting shares what it has just decided among all that are in touch.
	grant, waits := route.Grant{Calls: 2000, Bytes: 8 << 20}, s.crowded.Equal(s.now)
	if waits {
		grant.Calls = 1 + uint64(s.room/10)
	}
	if back > 0 {
		block.Notices = event.AppendGrant(nil, "bank", grant)
	}
	q := event.Queue{Open: uint64(len(s.sent) + len(s.returning) - back), Passed: uint64(back)}
	if q.Passed > 0 && q.Open+q.Passed >= leastLimit/2 {
		if waits {
			q.Waiting = q.Open
		}
		block.Notices = (&event.Notice{Kind: event.Backlog, Peer: "bank", Queue: q}).AppendTo(block.Notices)
	}
	if err := cmp.Or(s.observe(block, own, s.now), s.countOutcomes(block, s.now)); err != nil {
		s.Fatal(err)
	}
	s.held, s.returning = s.held[saved:], s.returning[back:]
	s.turnLines()
}

func TestAHostThatStandsStillForAFewSecondsHasNothingRefusedR30(t *testing.T) {
	stills := []standstill{{true, true, true}, {true, true, false}, {false, true, false}, {false, false, true}, {}}
	for _, rate := range []float64{3, 30, 300} {
		refused, runs := map[string]int{}, 0
		for seed := range uint64(200) {
			d := newDistant(t, seed)
			s := &sound{model: d.model, random: d.random}
			s.callee, s.way = "", 600*time.Millisecond
			// The load may rise just before the trouble, which takes about 4 s at most.
			burst, troubles := []float64{1, 2, 5}[s.random.IntN(3)], 1+s.random.IntN(2)
			s.room = rate * burst * []float64{1.5, 3, 10}[s.random.IntN(3)]
			s.carry(10*time.Second, rate, standstill{})
			s.carry(time.Duration(s.random.IntN(15))*fastBlock, rate*burst, standstill{})
			for range troubles {
				span := time.Duration(4+s.random.IntN(20/troubles-3)) * fastBlock
				still, room := stills[s.random.IntN(len(stills))], s.room
				if still == (standstill{}) {
					s.room = rate / 4 // It crawls.
				}
				s.carry(span, rate*burst, still)
				s.room = room
				s.carry(time.Duration(s.random.IntN(3))*fastBlock, rate*burst, standstill{})
			}
			s.carry(20*time.Second, rate*burst, standstill{})
			if s.slowest > 8*time.Second {
				t.Fatalf("with seed %d a call took %v, so the route is not sound", seed, s.slowest)
			}
			for service, count := range s.refused {
				refused[service] += count
			}
			if len(s.refused) > 0 {
				runs++
			}
		}
		if runs > 0 {
			t.Errorf("at %v calls a second, %d runs had calls refused: %v", rate, runs, refused)
		}
	}
}

// A timeout runs from the call's block until its verdict, and a trip has the source's delay twice beside that.
func TestASlowSourceDoesNotBlameItsPeerR30(t *testing.T) {
	for _, rate := range []float64{30, 300} {
		d := newDistant(t, 0)
		s := &sound{model: d.model, random: d.random, room: 10000}
		s.callee, s.way = "", time.Second
		s.carry(10*time.Second, rate, standstill{})
		for ; s.home < 6*time.Second; s.home += 2 * fastBlock {
			s.carry(time.Second, 2*rate, standstill{})
		}
		for ; s.home > 0; s.home -= 2 * fastBlock {
			s.carry(time.Second, 2*rate, standstill{})
		}
		if len(s.refused) > 0 {
			t.Errorf("%v were refused, though none took over %v to its verdict", s.refused, s.slowest)
		}
	}
}

func TestAQuietTimeDoesNotCountAsPartOfAStandstillR30(t *testing.T) {
	for _, rate := range []float64{10, 100} {
		d := newDistant(t, 0)
		s := &sound{model: d.model, random: d.random, room: 10 * rate}
		s.callee, s.way = "", 600*time.Millisecond
		s.carry(10*time.Second, rate, standstill{})
		s.carry(time.Minute, 0, standstill{})
		s.carry(2*time.Second, rate, standstill{peer: true})
		s.room = rate / 10
		s.carry(2*time.Second, rate, standstill{})
		s.room = 10 * rate
		if s.carry(10*time.Second, rate, standstill{}); len(s.refused) > 0 {
			t.Errorf("at %v calls a second, %v were refused: %s", rate, s.refused, s.refusal.Message)
		}
	}
}
