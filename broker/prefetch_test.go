package broker_test

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

// wishful is a store that notes what it was told to fetch, and what was read.
type wishful struct {
	kv.Memory
	wished, read map[string]bool
}

func (w wishful) Prefetch(keys iter.Seq[[]byte]) {
	for key := range keys {
		w.wished[string(key)] = true
	}
}

func (w wishful) Get(key []byte) []byte {
	// These are the tags of calls, keys, pairs and shares.
	if strings.Contains("cDKpu", string(key[:1])) {
		w.read[string(key)] = true
	}
	return w.Memory.Get(key)
}

func TestStoreIsToldOfExactlyTheRecordsThatStepsRead(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	step := func(l *brokertest.Ledger, raws ...[]byte) {
		store := wishful{maps.Clone(l.State), map[string]bool{}, map[string]bool{}}
		want := l.Step(raws...).Output
		block := l.Broker.Begin(store, l.Env)
		for _, raw := range raws {
			tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: l.Name}, raw)
			f.equal(err, nil)
			f.equal(block.Apply(tx), nil)
		}
		f.equal(block.End(), want)
		f.equal(store.Memory, l.State)
		f.equal(len(store.read) > 0, true)
		f.equal(store.wished, store.read)
	}
	for lane := range uint8(2) {
		ops := slices.Concat(f.calls(lane, slices.Repeat([]string{"ok"}, 600)...), f.calls(lane+7, "refuse"),
			f.calls(lane, "ok"))
		step(f.a, f.a.Sign("gateway", ops...))
		step(f.b, f.a.Pending(f.b)...)
		step(f.a, f.b.Pending(f.a)...)
	}
}
