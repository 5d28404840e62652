package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// acquainted has a and b know what each other reads.
func acquainted(t *testing.T, terms registry.Terms) *fixture {
	f := newFixture(t, terms)
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	return f
}

// backlogs carries a's calls to b and its answers back, and returns what a's block then shows its gateways.
func (f *fixture) backlogs() (queues []event.Queue) {
	f.b.Receive(f.a)
	return f.queuesOf(f.a.Receive(f.b))
}

func (f *fixture) queuesOf(block brokertest.Block) (queues []event.Queue) {
	for notice, err := range event.Notices(block.Events.Notices) {
		if notice.Kind == event.Granted {
			continue
		}
		f.equal([]any{err, notice.Kind, notice.Peer}, []any{nil, event.Backlog, "b"})
		queues = append(queues, notice.Queue)
	}
	return queues
}

func TestR8APeerWithFullBlocksStatesWhatWaits(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.b.Env.Steps = 200
	f.a.Do(f.echoes(500)...)
	f.equal(f.backlogs(), []event.Queue{{Open: 300, Waiting: 300, Passed: 200}})
	f.a.Do(f.echoes(50)...)
	f.b.Step()
	f.equal(f.queuesOf(f.a.Receive(f.b)), []event.Queue{{Open: 150, Waiting: 100, Passed: 200}})
	f.equal(f.backlogs(), []event.Queue{{Passed: 150}})
	f.equal(len(f.backlogs()), 0)
}

func TestR8ABlockTellsOfEvenOneCallIfThatIsDeferred(t *testing.T) {
	for _, deferred := range []bool{false, true} {
		f := acquainted(t, brokertest.Terms())
		call := f.long(1)[0]
		call.Peer.Service = "worker"
		f.a.Do(call)
		f.b.Receive(f.a)
		vote := f.yeses(f.newShift(1), 0, 0)[0]
		vote.Long = deferred
		f.b.Do(vote)
		if queues := f.backlogs(); deferred {
			f.equal(queues, []event.Queue{{Passed: 1}})
		} else {
			f.equal(len(queues), 0)
		}
	}
}

func TestR8AStalledPairIsNoBacklog(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.b.Env.Steps, f.stalling = 200, true
	f.a.Do(append(f.calls(0, many("stall", 400)...), f.echoes(250)...)...)
	f.equal(f.backlogs(), []event.Queue{{Open: 50, Waiting: 50, Passed: 200}})
	f.equal(f.backlogs(), []event.Queue{{Passed: 50}})
}

func TestR8CallsThatTheirStuckCalleeHasNoRoomForAreNoBacklog(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.b.Env.Bytes, f.stalling = 16<<10, true
	for range 4 {
		f.a.Do(append(f.calls(0, many("stall", 400)...), f.echoes(10)...)...)
		f.equal(f.backlogs(), []event.Queue{{Passed: 10}})
	}
	f.equal(f.a.View().Routes()[0].Unsealed >= 800, true)
}

func TestR8ASlowCalleesBacklogIsItsOwn(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	left := 10
	f.b.Env.Allow = func(work broker.Work) broker.Allowance {
		if work.Service != "app" {
			return broker.Unlimited
		} else if left--; left < 0 {
			return broker.Spent
		}
		return broker.Limited
	}
	f.a.Do(append(f.calls(0, many("ok", 100)...), f.echoes(30)...)...)
	f.equal(f.backlogs(), []event.Queue{{Callee: "app", Open: 90, Waiting: 90, Passed: 10}, {Passed: 40}})
}

func TestR8AWorkersCallsAreABacklogWhileItsGatewaySaysSo(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 100, 0)...)
	for second, swamped := range []bool{false, true, true, true, true, false} {
		if second == 1 {
			f.b.Do(txn.Op{Kind: txn.Swamped, Service: "worker"})
		}
		want := []event.Queue{{Callee: "worker", Open: 100, Waiting: 100}, {Passed: 10}}
		if f.a.Do(f.echoes(10)...); second == 0 {
			want[0].Waiting = 0
		} else if !swamped {
			want = want[1:] // Its one pair is by then stuck.
		}
		f.equal(f.backlogs(), want)
	}
}

func TestR8CallsWaitWhileTheirDeliveriesArePassedOver(t *testing.T) {
	for _, c := range []struct {
		passedOver string
		waiting    uint64
	}{{"a", 70}, {"c", 0}} {
		f := acquainted(t, brokertest.Terms())
		f.a.Do(f.echoes(30)...)
		f.b.Env.PassedOver = []string{c.passedOver}
		f.b.Receive(f.a)
		f.a.Do(f.echoes(70)...)
		f.equal(f.queuesOf(f.a.Receive(f.b)), []event.Queue{{Open: 70, Waiting: c.waiting, Passed: 30}})
	}
}

func TestR8CallsWaitUntilTheyAreSealed(t *testing.T) {
	terms := brokertest.Terms()
	terms.IntakeMessages = 100
	f := acquainted(t, terms)
	f.a.Do(f.echoes(500)...)
	f.equal(f.backlogs(), []event.Queue{{Open: 400, Waiting: 300, Passed: 100}})
}

func TestR8OnlyAPeerThatStatesNothingIsTimed(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		f := slowPeer(t)
		if upgraded {
			f.greet(f.b)
		}
		refused := 0
		for range 20 {
			results, _ := f.second(true, f.echoes(2*peerSteps))
			refused += len(results) - saved(results)
		}
		f.equal([]bool{refused == 0, len(f.backlogs()) > 0}, []bool{upgraded, upgraded})
	}
}
