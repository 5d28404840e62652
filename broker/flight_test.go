package broker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// callsTo makes calls of one size that outlast any test, on up to 200 lanes.
func (f *fixture) callsTo(ledger, service string, count, size int) []txn.Op {
	ops := f.calls(0, many(strings.Repeat("x", size), count)...)
	for i := range ops {
		ops[i].Peer, ops[i].Lane = contract.Address{Ledger: ledger, Service: service}, uint8(i%200)
		ops[i].Timeout = time.Hour
	}
	return ops
}

// star is a hub and its members. A block of the hub holds fewer calls than they can send, and a segment takes some
// blocks to arrive.
type star struct {
	*fixture
	members []*brokertest.Ledger
	delay   uint64
}

const starBlockCalls = 1000

func newStar(t *testing.T, members, blockSteps, blockBytes int, delay uint64, resultBytes int) star {
	sink := contract.Contract{Execute: func(contract.Context, contract.Call) ([]byte, error) {
		return make([]byte, resultBytes), nil
	}}
	var specs []brokertest.Spec
	for _, name := range "abcde"[:1+members] {
		specs = append(specs, brokertest.Spec{Name: string(name), Services: map[string]contract.Contract{"app": sink}})
	}
	ledgers := brokertest.New(t, registry.DefaultTerms(blockSteps, blockBytes, time.Second), specs...)
	ledgers[0].Env.Steps, ledgers[0].Env.Bytes = blockSteps, blockBytes
	return star{&fixture{T: t, a: ledgers[0], b: ledgers[1]}, ledgers[1:], delay}
}

// arrived returns up to a block of the segments that the destination lacks.
func (s star) arrived(from, to *brokertest.Ledger) (deliveries [][]byte) {
	receiver, _, _ := to.View().Receiver(from.Name)
	for number, size := receiver.Cursor.Segment+1, 0; size < to.Env.Bytes; number++ {
		segment, cut := from.View().Segment(to.Name, number)
		if !cut || segment.Height+s.delay > from.Env.Height {
			break
		}
		deliveries, size = append(deliveries, from.Delivery(to.Name, number, number)), size+len(segment.Body)
	}
	return deliveries
}

// tick makes a block on each ledger, with each member's new calls and then the hub's. The members' deliveries take
// turns at the hub's block, as they do in a mempool.
func (s star) tick(calls, size, hubCalls int) {
	var waiting [][][]byte
	for _, member := range s.members {
		txs := s.arrived(s.a, member)
		if calls > 0 {
			txs = append(txs, member.Sign("gateway", s.callsTo("a", "app", calls, size)...))
		}
		member.Step(txs...)
		waiting = append(waiting, s.arrived(member, s.a))
	}
	txs, steps, bytes := [][]byte{s.a.Sign("gateway", s.callsTo("b", "app", hubCalls, 1)...)}, 0, 0
	for ; len(waiting) > 0 && steps < s.a.Env.Steps && bytes < s.a.Env.Bytes; waiting = waiting[1:] {
		if queue := waiting[0]; len(queue) > 0 {
			delivery, err := route.DecodeDelivery(queue[0])
			s.equal(err, nil)
			txs, steps, bytes = append(txs, queue[0]), steps+delivery.Steps(), bytes+len(queue[0])
			waiting = append(waiting, queue[1:])
		}
	}
	s.equal(slices.Compact(s.a.Step(txs...).Errors), []error{nil})
}

func (s star) decided() (calls int) {
	for _, r := range s.a.View().Routes() {
		calls += int(r.Decided)
	}
	return calls
}

func TestR27ABacklogDrainsAtFullSpeedAndHoldsUpNoReceipt(t *testing.T) {
	const size, backlogBlocks = 4000, 48
	for name, c := range map[string]struct {
		members, steps, bytes int
		delay                 uint64
		resultBytes           int
	}{
		"short of steps": {4, starBlockCalls, 32 << 20, 0, 0},
		"short of bytes": {4, 20 * starBlockCalls, starBlockCalls * size, 0, 0},
		"one source":     {1, starBlockCalls, 32 << 20, 1, 0},
		"far away":       {3, starBlockCalls, 32 << 20, 2, 0},
		// A block's receipts then fill several segments.
		"large results": {1, starBlockCalls, 32 << 20, 1, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStar(t, c.members, c.steps, c.bytes, c.delay, c.resultBytes)
			for range 20 {
				s.tick(1, size, 1)
			}
			floorMs := s.a.Outcomes()[len(s.a.Outcomes())-1].AgeMs
			for range backlogBlocks {
				s.a.Step()
				for _, member := range s.members {
					member.Do(s.callsTo("a", "app", starBlockCalls/c.members, size)...)
				}
			}
			blocks, early := 0, 0
			for ; s.decided() < backlogBlocks*(starBlockCalls/c.members)*c.members; blocks++ {
				if s.tick(0, 0, 5); blocks < 16 { // These took what was sealed before the members knew of the outage.
					early = len(s.a.Outcomes())
				}
				s.equal(blocks < backlogBlocks+2, true)
			}
			var slowestMs int64
			for _, outcome := range s.a.Outcomes()[early:] {
				slowestMs = max(slowestMs, outcome.AgeMs)
			}
			if slowestMs == 0 || slowestMs > floorMs+2000 {
				t.Errorf("the hub's calls took up to %d ms, against %d in calm", slowestMs, floorMs)
			}
		})
	}
}

// outage has a save 40 MB for a service of b, which hears nothing meanwhile.
func (f *fixture) outage(service string) {
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	for range 40 {
		f.a.Do(f.callsTo("b", service, 10, 100_000)...)
	}
}

func TestR27CallsThatWaitForAnAckNeedNoBlocksAndNoReceipts(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.outage(broker.Worker)
	f.equal([]any{f.a.View().Routes()[0].Unsealed > 300, f.a.View().Due()}, []any{true, false})
	f.unchanged(f.a, f.b.Delivery("a", 1, 1), route.ErrReplay)
	for range 5 {
		f.roundTrip()
	}
	f.equal(f.b.View().Routes()[0].Undecided, uint64(400))
}

func TestR27APeerUnderOlderRulesIsNotWaitedFor(t *testing.T) {
	f := unacquainted(t, brokertest.Terms())
	f.outage(broker.Worker)
	f.roundTrip()
	f.equal([]any{f.b.View().Routes()[0].Undecided, f.b.View().Routes()[0].Frozen}, []any{uint64(400), ""})
}

func TestR9OutcomesTakeTurnsWithAllOfAPeersCalls(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.b.Do(f.callsTo("a", broker.Echo, 2000, 1)...)
	f.a.Do(f.calls(0, many("ok", 50)...)...)
	f.a.Env.Steps = 100
	f.roundTrip()
	f.equal(len(f.a.Outcomes()), 50)
}
