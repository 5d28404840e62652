package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func grantIn(block brokertest.Block) (last route.Grant) {
	for notice, err := range event.Notices(block.Events.Notices) {
		if _, grant, ok := notice.Grant(); ok && err == nil {
			last = grant
		}
	}
	return last
}

// grants has each member make so many calls in each of some blocks, and returns what the last showed to each.
func (s star) grants(blocks int, calls ...int) (grants []route.Grant) {
	for range blocks {
		for i, member := range s.members {
			if calls[i] > 0 {
				member.Do(s.callsTo("a", "app", calls[i], 100)...)
			}
		}
		s.a.Receive(s.members...)
		grants = nil
		for _, member := range s.members {
			grants = append(grants, grantIn(member.Receive(s.a)))
		}
	}
	return grants
}

func TestR30CallersShareHalfOfTheBlocks(t *testing.T) {
	s := newStar(t, 4, 8000, 8<<20, 0, 0)
	part := route.Grant{Calls: 1000, Bytes: 1 << 20}
	s.equal(s.grants(10, 1, 5, 100, 0), []route.Grant{part, part, part, {}})
}

func TestR30PeersThatWaitShareWhatCrowdedBlocksHaveDecided(t *testing.T) {
	s := newStar(t, 4, 8000, 8<<20, 0, 0)
	s.grants(5, 1, 1, 1, 1)
	// The proposer has time for 80 calls a second, and leaves out more of b's.
	s.a.Env.PassedOver = []string{"b"}
	grants := s.grants(10, 20, 20, 20, 20)
	part := route.Grant{Calls: 1000, Bytes: 1 << 20}
	s.equal(grants[1:], []route.Grant{part, part, part})
	if waits := grants[0]; waits.Calls < 18 || waits.Calls > 20 || waits.Bytes < 1800 || waits.Bytes > 2100 {
		t.Errorf("the peer that waits is granted %+v, want a quarter of 80 calls of 100 bytes", waits)
	}
	s.a.Env.PassedOver = nil
	s.equal(s.grants(1, 1, 1, 1, 1)[0], grants[1])
}

func TestR30AWorkersStuckPairIsNotCountedAmongItsOpenCalls(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 100, 0)...)
	for range 5 {
		f.roundTrip()
	}
	f.a.Do(append(f.jobs(1, 7, 0), f.echoes(10)...)...)
	f.equal(f.backlogs(), []event.Queue{{Callee: "worker", Open: 7}, {Passed: 10}})
}

func TestR30AWorkersCallsWaitWhileBlocksAreCrowded(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.b.Env.Steps = 200
	f.a.Do(append(f.jobs(0, 100, 0), f.echoes(190)...)...)
	f.equal(f.backlogs()[0], event.Queue{Callee: "worker", Open: 100, Waiting: 100})
}

func TestR30ExpiredCallsShowNoPace(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.a.Do(append(f.jobs(0, 100, time.Millisecond), f.echoes(10)...)...)
	for range 3 {
		f.b.Step()
	}
	f.equal(f.backlogs(), []event.Queue{{Passed: 10}})
}

// A Cosmos chain charges gas for each message, and validators of the last release count a Load too.
func TestR30ADeliveryCountsItsLoadAmongItsMessagesAndNotItsSteps(t *testing.T) {
	s := newStar(t, 1, 8000, 8<<20, 0, 0)
	member := s.members[0]
	s.grants(3, 1)
	member.Do(s.callsTo("a", "app", 1, 100)...)
	s.a.Receive(member)
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: member.Name}, s.a.Pending(member)[0])
	s.equal(err, nil)
	s.equal([]int{tx.Delivery.Messages(), tx.Delivery.Steps()}, []int{2, 1})
}
