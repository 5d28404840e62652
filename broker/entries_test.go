package broker_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func coldBroker() *broker.Broker {
	return broker.New(broker.Config{Network: brokertest.Network, Ledger: "a", Verifier: brokertest.Verifiers()})
}

// listedRecord has five relays, and a description of the usual size.
func listedRecord(name string, number uint64, firstRelay int) *member.Record {
	record := &member.Record{Network: brokertest.Network, Name: name, Number: number, Key: [32]byte{1}}
	record.Description = make([]byte, 2300)
	for i := range 5 {
		relay := member.Relay{Name: fmt.Sprint(name, ".relay", firstRelay+i), Key: [32]byte{1}}
		record.Relays = append(record.Relays, relay)
	}
	return record
}

// meteredState counts the bytes of values.
type meteredState struct {
	kv.Memory
	read, written int
}

func (m *meteredState) Get(key []byte) []byte {
	m.read += len(m.Memory.Get(key))
	return m.Memory.Get(key)
}

func (m *meteredState) Set(key, value []byte) {
	m.written += len(value)
	m.Memory.Set(key, value)
}

// amongMembers returns a ledger's state, and a function that makes a block of one record.
func amongMembers(t testing.TB, members int, rules uint32) (*meteredState, func(*member.Record)) {
	_, root := brokertest.Validators("a")
	genesis := registry.Genesis{Admin: registry.Key{1}, Root: root, Versions: registry.Versions{Rules: rules}}
	for i := range members {
		record, terms := listedRecord(fmt.Sprint("m", i), 0, 0), brokertest.Terms()
		genesis.Members = append(genesis.Members, record)
		genesis.Peers = append(genesis.Peers, registry.Peer{Name: record.Name, Root: root, Send: terms, Accept: terms})
		for _, relay := range record.Relays {
			genesis.Relays = append(genesis.Relays, registry.Node{Name: relay.Name, Key: relay.Key})
		}
	}
	ledger, state := coldBroker(), &meteredState{Memory: kv.Memory{}}
	if err := ledger.Genesis(state.Memory, genesis); err != nil {
		t.Fatal(err)
	}
	ledger.View(state.Memory)
	return state, func(record *member.Record) {
		block := ledger.Begin(state, broker.Env{Height: record.Number, Steps: 2})
		if err := block.Apply(&txn.Tx{Record: record}); err != nil {
			t.Fatal(err)
		}
		block.End()
	}
}

func TestRecordReadsAndWritesLittleMoreAmongManyMembers(t *testing.T) {
	few, takeAmongFew := amongMembers(t, 60, broker.NewestRules)
	many, takeAmongMany := amongMembers(t, 1000, broker.NewestRules)
	takeAmongFew(listedRecord("m7", 1, 0))
	takeAmongMany(listedRecord("m7", 1, 0))
	// A list's index has a byte for each entry.
	if 4*many.read > 5*few.read || many.written > few.written+1000 {
		t.Errorf("a record reads %d bytes and writes %d among 1,000 members, but %d and %d among 60",
			many.read, many.written, few.read, few.written)
	}
}

func inOrderOfNames(r *registry.Registry) []byte {
	sorted := *r
	sorted.Relays = slices.SortedFunc(slices.Values(r.Relays), func(a, b registry.Node) int {
		return cmp.Compare(a.Name, b.Name)
	})
	sorted.Members = slices.SortedFunc(slices.Values(r.Members), func(a, b *member.Record) int {
		return cmp.Compare(a.Name, b.Name)
	})
	return sorted.Encode()
}

func TestEveryBrokerReadsTheRegistryThatTheChangesMade(t *testing.T) {
	l := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Rules: 4})[0]
	random := rand.New(rand.NewPCG(1, 2))
	_, root := brokertest.Validators("peer")
	draw := func(shrinking bool) registry.Change {
		name, terms, relays := fmt.Sprint("m", random.IntN(80)), brokertest.Terms(), l.View().Registry().Relays
		switch kind := random.IntN(8); {
		case kind == 0 || shrinking && kind < 3:
			return registry.Change{DropRecord: name}
		case (kind == 1 || shrinking) && len(relays) > 0:
			return registry.Change{RemoveRelay: relays[random.IntN(len(relays))].Name}
		case kind < 4 || shrinking:
			peer := registry.Peer{Name: name, Root: root, Send: terms, Accept: terms, Suspended: kind == 2}
			return registry.Change{SetPeer: &peer}
		}
		record := listedRecord(name, l.Env.Height+1, random.IntN(4))
		record.Relays = record.Relays[random.IntN(6):]
		return registry.Change{SetMember: record}
	}
	follower, states := coldBroker(), []kv.Memory{maps.Clone(l.State)}
	registries := [][]byte{l.View().Registry().Encode()}
	check := func(want *registry.Registry) {
		t.Helper()
		got := l.View().Registry()
		if !bytes.Equal(inOrderOfNames(got), inOrderOfNames(want)) {
			t.Fatalf("block %d left\n%s\nand not\n%s", l.Env.Height, got.Encode(), want.Encode())
		}
		states, registries = append(states, maps.Clone(l.State)), append(registries, got.Encode())
		at := random.IntN(len(states))
		if !bytes.Equal(coldBroker().View(l.State).Registry().Encode(), got.Encode()) ||
			!bytes.Equal(follower.View(states[at]).Registry().Encode(), registries[at]) {
			t.Fatalf("after block %d, another broker reads another registry there or in state %d", l.Env.Height, at)
		}
	}
	change := func(times int, shrinking bool) {
		for range times {
			change, want := draw(shrinking), l.View().Registry()
			next, err := want.With(change)
			if result := l.Admin(change); (result.Code == event.Done) != (err == nil) {
				t.Fatalf("%s: the ledger says %+v, and the registry %v", change.Encode(), result, err)
			} else if err == nil {
				want = next
			}
			check(want)
		}
	}
	change(60, false)
	upgraded := *l.View().Registry()
	upgraded.Versions.Rules = broker.OldestRules
	l.Admin(registry.Change{Upgrade: &registry.Upgrade{Versions: upgraded.Versions}})
	l.Step()
	check(&upgraded)
	if rest := l.State["R"]; bytes.Contains(rest, []byte(`"members"`)) {
		t.Errorf("the upgrade left the members in the registry's one value: %.200s", rest)
	}
	change(150, false)
	change(250, true)
	if left := l.View().Registry().Relays; len(left) > 0 {
		t.Errorf("the test is to empty a list, and left %d relays", len(left))
	}
	change(50, false)
}

func BenchmarkRecord(b *testing.B) {
	for rules := uint32(4); rules <= broker.NewestRules; rules++ {
		for _, members := range []int{60, 1000} {
			for newRelays := range 2 {
				b.Run(fmt.Sprintf("rules=%d/members=%d/new_relays=%d", rules, members, newRelays), func(b *testing.B) {
					state, take := amongMembers(b, members, rules)
					for number := 1; b.Loop(); number++ {
						take(listedRecord("m7", uint64(number), number*newRelays))
					}
					b.ReportMetric(float64(state.written/b.N), "written-B/op")
				})
			}
		}
	}
}
