package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestM4OnlyAnActivationThatCouldTakeEffectNeedsConsent(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	module, upload := moduletest.Upload("app", []byte("no module"), 0)
	activate := moduleChange(registry.ModuleChange{Activate: &module})
	accepts := func(changes ...registry.Change) bool {
		var block []*txn.Tx
		for _, change := range changes {
			block = append(block, &txn.Tx{Batch: &txn.Batch{Ops: []txn.Op{{Kind: txn.Admin, Body: change.Encode()}}}})
		}
		return f.a.Broker.MayAcceptAfter(f.a.View().Registry(), block...) == nil
	}
	f.equal([]bool{accepts(activate), accepts(upload[0], activate), accepts(upload[0], upload[1], activate)},
		[]bool{true, true, false})
	f.upload(f.a, []byte("no module"), 0)
	f.equal(accepts(activate), false)
	f.admin(f.a, moduleChange(registry.ModuleChange{Drop: true}))
	f.equal(accepts(activate), true)
}
