package broker_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

// watchedStore notes the writes to keys that start with "own/".
type watchedStore struct {
	kv.Memory
	writes []string
}

func (s *watchedStore) Set(key, value []byte) {
	if _, name, own := strings.Cut(string(key), "own/"); own {
		s.writes = append(s.writes, name+"="+string(value))
	}
	s.Memory.Set(key, value)
}

func TestARunsWritesReachTheStoreInKeyOrder(t *testing.T) {
	services := map[string]contract.Contract{"app": {Send: func(ctx contract.Context, _ contract.Call) error {
		for _, write := range []string{"c1", "a2", "b3", "a1"} {
			ctx.Set("own/"+write[:1], []byte(write[1:]))
		}
		return nil
	}}}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "a"}, f.a.Sign("gateway", f.calls(0, "x")...))
	f.equal(err, nil)
	store, env := &watchedStore{Memory: f.a.State}, f.a.Env
	env.Height++
	f.equal(f.a.Broker.Begin(store, env).Apply(tx), nil)
	f.equal(store.writes, []string{"a=2", "a=1", "b=3", "c=1"})
}
