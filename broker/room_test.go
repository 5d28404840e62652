package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// The members save twice what the hub's inboxes may hold, on two lanes of a service that holds them.
func TestR28InboxesHoldNoMoreForMoreMembers(t *testing.T) {
	const blockBytes, size, blocks, callsPerBlock = 256 << 10, 32 << 10, 32, 64
	const allowance = 128 * blockBytes
	for _, count := range []int{4, 32} {
		stopped := true
		desk := contract.Contract{Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			if stopped && call.Lane < 2 {
				return nil, contract.ErrNotReady
			}
			return nil, nil
		}}
		specs := make([]brokertest.Spec, 1+count)
		for i := range specs {
			specs[i] = brokertest.Spec{Name: fmt.Sprint("l", i), Services: map[string]contract.Contract{"app": desk}}
		}
		all := brokertest.New(t, brokertest.Terms(), specs...)
		f, hub, members := &fixture{T: t}, all[0], all[1:]
		hub.Env.Bytes = blockBytes
		patient := registry.Service{Name: "app", Contract: "app", Callers: []string{"*"}, StallLimitMs: 3_600_000}
		f.admin(hub, registry.Change{SetService: &patient})
		roundTrip := func() (applied int) {
			hub.Receive(members...)
			for _, member := range members {
				applied += member.Receive(hub).Stats.Applied
			}
			return applied
		}
		for range blocks {
			for _, member := range members {
				ops := f.callsTo(hub.Name, "app", callsPerBlock/count, size)
				for i := range ops {
					ops[i].Lane %= 2
				}
				f.equal(saved(member.Do(ops...)), len(ops))
			}
			roundTrip()
		}
		var held uint64
		for _, r := range hub.View().Routes() {
			held += r.Inbound.Bytes
		}
		t.Log(count, "members:", held, "bytes")
		if held > allowance {
			t.Fatalf("%d members have %d bytes in inboxes that allow %d", count, held, allowance)
		}

		first := members[0]
		f.equal(first.View().Due(), false)
		otherLanes := f.callsTo(hub.Name, "app", 10, 1)[2:]
		first.Do(append(f.callsTo(hub.Name, broker.Echo, 400, 1), otherLanes...)...)
		f.equal(roundTrip(), 408)

		stopped = false
		for open := blocks * callsPerBlock; open > 0; {
			applied := roundTrip()
			f.equal(applied > 0, true)
			open -= applied
		}
		for key := range first.State {
			f.equal(key[0] == 'u' || key[0] == 'P', false)
		}
	}
}
