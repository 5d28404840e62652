package golden_test

import (
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// acquainted has each ledger learn what the others read, and sets their clocks alike.
func (s *stage) acquainted() *stage {
	for _, l := range s.all {
		var greetings []txn.Op
		for _, peer := range s.all {
			greetings = append(greetings, s.long(peer.Name+"/app", time.Minute))
		}
		s.do(l, greetings...)
	}
	s.rounds(3)
	return s
}

// jump moves time on with no block.
func (s *stage) jump(d time.Duration) {
	for _, l := range s.all {
		l.Env.Time = l.Env.Time.Add(d)
	}
}

func last(l *brokertest.Ledger) brokertest.Block { return l.Blocks[len(l.Blocks)-1] }

// try runs operations, and counts those that are not refused.
func (s *stage) try(l *brokertest.Ledger, ops ...txn.Op) int {
	s.do(l, ops...)
	return len(slices.DeleteFunc(slices.Clone(last(l).Results), func(r event.Result) bool { return r.Code.Refusal() }))
}

func times(count int, op func() txn.Op) (ops []txn.Op) {
	for range count {
		ops = append(ops, op())
	}
	return ops
}

func (s *stage) call(to, payload string) txn.Op {
	op := s.op(txn.Send, payload)
	op.Peer = txn.AddressOf(to)
	return op
}

func (s *stage) long(to string, timeout time.Duration) txn.Op {
	op := s.call(to, "")
	op.Long, op.Timeout = true, timeout
	return op
}

// deal gives each leg the same payload.
func (s *stage) deal(payload string, timeout time.Duration, to ...string) txn.Op {
	var legs []contract.Leg
	for _, address := range to {
		legs = append(legs, contract.Leg{To: txn.AddressOf(address), Payload: []byte(payload)})
	}
	op := s.long("", timeout)
	op.SetLegs(legs)
	return op
}

func reasons(l *brokertest.Ledger) (all []contract.Reason) {
	for _, outcome := range l.Outcomes() {
		all = append(all, outcome.Reason)
	}
	return all
}
