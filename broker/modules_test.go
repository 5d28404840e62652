package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/moduletest/probe"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

var (
	probeHandlers = abi.SetOf(&probe.Contract)
	// compiled keeps the probe from one test to the next.
	compiled = wasm.NewShelf("", nil)
)

func moduleChange(change registry.ModuleChange) registry.Change {
	change.Contract = "app"
	return registry.Change{Module: &change}
}

func (f *fixture) upload(l *brokertest.Ledger, code []byte, handlers abi.Set) registry.Module {
	f.Helper()
	module, changes := moduletest.Upload("app", code, handlers)
	for _, change := range changes {
		f.admin(l, change)
	}
	return module
}

// withProbes has the service app of each ledger run the probe as a module, and the ledgers know each other.
func withProbes(t *testing.T) *fixture {
	f := &fixture{T: t}
	spec := func(name string) brokertest.Spec {
		quiet := contract.Contract{Prepare: func(contract.Context, contract.Call) error { return nil }}
		return brokertest.Spec{Name: name, Services: map[string]contract.Contract{"app": quiet, "other": {}}}
	}
	ledgers := brokertest.New(t, brokertest.Terms(), spec("a"), spec("b"), spec("c"))
	f.a, f.b, f.c = ledgers[0], ledgers[1], ledgers[2]
	for range 2 { // The source greets the legs for the first, and they greet each other for the second.
		f.a.Do(f.deal("", ""))
		f.everyone(4)
	}
	for _, l := range []*brokertest.Ledger{f.a, f.b, f.c} {
		f.admin(l, moduleChange(registry.ModuleChange{Activate: new(f.upload(l, moduletest.Probe(t), probeHandlers))}))
	}
	f.everyone(1)
	module := f.a.View().Registry().Deployment("app").Active
	_, err := compiled.Await(module.Under(broker.NewestRules), func() []byte { return moduletest.Probe(t) })
	f.equal(err, nil)
	return f
}

func (f *fixture) everyone(rounds int) {
	for range rounds {
		f.b.Receive(f.a, f.c)
		f.c.Receive(f.a, f.b)
		f.a.Receive(f.b, f.c)
	}
}

func (f *fixture) deal(toB, toC string) txn.Op {
	op := f.calls(0, "")[0]
	op.SetLegs([]contract.Leg{
		{To: txn.AddressOf("b/app"), Payload: []byte(toB)}, {To: txn.AddressOf("c/app"), Payload: []byte(toC)},
	})
	return op
}

func (f *fixture) probeInvocation(payload string) txn.Op {
	return txn.Op{Kind: txn.Invoke, Service: "app", Key: f.calls(0, "")[0].Key, Body: []byte(payload)}
}

func (f *fixture) longCall(payload string, timeout time.Duration) txn.Op {
	op := f.calls(1, payload)[0]
	op.Long, op.Timeout = true, timeout
	return op
}

// edition is that of the probe whose handler last succeeded.
func (f *fixture) edition(l *brokertest.Ledger, handler string) string {
	f.Helper()
	got, err := l.View().QueryContract("app", []byte("get "+handler))
	f.equal(err, nil)
	return string(got)
}

func (f *fixture) settledOn(lane uint32) uint64 {
	return f.pair(f.a, lane).GetCallback()
}

func (f *fixture) refusedFor(result event.Result, reason string) {
	f.Helper()
	if !result.Code.Refusal() || !strings.Contains(result.Detail, reason) {
		f.Fatalf("got %+v, and not a refusal for %q", result, reason)
	}
}

func partsIn(l *brokertest.Ledger) (count int) {
	for key := range l.State {
		if key[0] == '&' {
			count++
		}
	}
	return count
}

func TestM1AnUploadTakesOnlyTheBytesThatWereApproved(t *testing.T) {
	f, code := newFixture(t, brokertest.Terms()), make([]byte, 2*registry.ModulePartBytes+1)
	module, changes := moduletest.Upload("app", code, 0)
	stage, parts, activate := changes[0], changes[1:], moduleChange(registry.ModuleChange{Activate: &module})
	altered := func(alter func(*registry.ModulePart)) registry.Change {
		part := *parts[2].ModulePart
		alter(&part)
		return registry.Change{ModulePart: &part}
	}
	f.refusedFor(f.a.Admin(parts[0]), "no staged module")
	f.admin(f.a, stage)
	f.refusedFor(f.a.Admin(altered(func(p *registry.ModulePart) { p.Index = -1 })), "no staged module")
	f.refusedFor(f.a.Admin(altered(func(p *registry.ModulePart) { p.Index = 3 })), "no staged module")
	f.refusedFor(f.a.Admin(altered(func(p *registry.ModulePart) { p.Bytes = nil })), "must have 1 bytes")
	f.refusedFor(f.a.Do(txn.Op{Kind: txn.Admin, Body: parts[0].Encode()})[0], "only the ledger's admin")
	wrong := altered(func(p *registry.ModulePart) { p.Bytes = []byte{1} })
	f.admin(f.a, wrong)
	f.admin(f.a, parts[0])
	f.refusedFor(f.a.Admin(activate), "is not the one")
	f.refusedFor(f.a.Admin(parts[1]), "do not have the staged hash")
	f.equal(partsIn(f.a), 0)
	for _, part := range []registry.Change{parts[2], parts[2], parts[0], parts[1], wrong} {
		f.admin(f.a, part)
	}
	f.equal(f.a.View().Registry().Deployment("app").Uploaded, true)

	// The node that runs it says what is wrong with it, and keeps its activation out of blocks.
	for len(f.a.Broker.ModuleReports(f.a.View().Registry())) == 0 {
		f.equal(f.a.Broker.MayRun(f.a.State, f.a.Env.Height+1), nil)
	}
	f.equal(f.a.Broker.ModuleReports(f.a.View().Registry())[0].Refusal, "it is not a WebAssembly module of version 1")
	f.equal(fmt.Sprint(f.mayAccept(f.a, activate)),
		"this node cannot run that module: it is not a WebAssembly module of version 1")
	f.admin(f.a, moduleChange(registry.ModuleChange{Drop: true}))
	f.equal([]int{partsIn(f.a), len(f.a.View().Registry().Deployments)}, []int{0, 0})
}

func (f *fixture) mayAccept(l *brokertest.Ledger, change registry.Change) error {
	return l.Broker.MayAccept(&txn.Tx{Batch: &txn.Batch{Ops: []txn.Op{{Kind: txn.Admin, Body: change.Encode()}}}})
}

func TestM1AChangeToAModuleIsCheckedWhole(t *testing.T) {
	f, module := newFixture(t, brokertest.Terms()), &registry.Module{Bytes: 1}
	f.admin(f.a, moduleChange(registry.ModuleChange{Stage: module}))
	for reason, change := range map[string]registry.ModuleChange{
		"part of the rules": {Contract: "worker", Stage: module},
		"a name is":         {Contract: "no\nname", Stage: module},
		"the limit is":      {Contract: "app", Stage: &registry.Module{Bytes: registry.MostModuleBytes + 1}},
		"has 0 bytes":       {Contract: "app", Stage: &registry.Module{}},
		"exactly one thing": {Contract: "app", Stage: module, Drop: true},
		"has no module":     {Contract: "other", Drop: true},
		"a run's fuel":      {Contract: "app", Limits: &registry.ModuleLimits{Fuel: -1}},
		"a block's fuel":    {Contract: "app", Limits: &registry.ModuleLimits{BlockFuel: 1}},
		"the memory":        {Contract: "app", Limits: &registry.ModuleLimits{MemoryMiB: 257}},
	} {
		f.refusedFor(f.a.Admin(registry.Change{Module: &change}), reason)
	}
	for i := 1; i <= registry.MostDeployments; i++ {
		change := registry.ModuleChange{Contract: fmt.Sprint("c", i), Stage: module}
		result := f.a.Admin(registry.Change{Module: &change})
		f.equal(result.Code.Refusal(), i == registry.MostDeployments)
	}
}

func TestM1OtherEnginesRefuseModules(t *testing.T) {
	stage := moduleChange(registry.ModuleChange{Stage: &registry.Module{Bytes: 1}})
	f := newFixture(t, brokertest.Terms())
	f.restart(f.a, nil)
	f.refusedFor(f.a.Admin(stage), "cannot run WebAssembly modules")
}

// restart gives a ledger a program that has the contract other, and not app.
func (f *fixture) restart(l *brokertest.Ledger, modules broker.Modules) {
	contracts := map[string]contract.Contract{"other": {}}
	if !l.View().Registry().Deployment("app").IsActive() {
		contracts["app"] = contract.Contract{}
	}
	l.Broker = broker.New(broker.Config{
		Network: brokertest.Network, Ledger: l.Name, Verifier: brokertest.Verifiers(), Contracts: contracts,
		Modules: modules,
	})
}

func TestM1AModuleIsActiveFromItsHeightAndOnlyOnceCompiled(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	module := f.upload(f.b, moduletest.Probe(t), probeHandlers)
	from := f.b.Env.Height + 4
	activate := moduleChange(registry.ModuleChange{Activate: &module, Height: from})
	f.equal(fmt.Sprint(f.mayAccept(f.b, activate)), "this node has not compiled that module")
	f.admin(f.b, activate)
	another := moduleChange(registry.ModuleChange{Stage: &registry.Module{Bytes: 1}})
	f.refusedFor(f.b.Admin(another), "is to be activated")
	f.a.Do(f.calls(0, "count")...)
	f.roundTrip()

	f.equal(f.b.Broker.MayRun(f.b.State, from), nil)
	f.equal(f.mayAccept(f.b, activate), nil)
	module.Handlers &^= 1 << abi.Abort
	if err := f.mayAccept(f.b, activate); err == nil || !strings.Contains(err.Error(), "its handlers are") {
		t.Errorf("with a handler left out: %v", err)
	}
	f.a.Do(f.calls(0, "count")...)
	f.roundTrip()
	f.equal(f.b.Env.Height, from)
	f.equal([]string{string(f.a.Outcomes()[0].Result), string(f.a.Outcomes()[1].Result)}, []string{"count", "1"})
	upgrade := registry.Upgrade{Versions: registry.Versions{Contracts: map[string]uint32{"app": 2}}}
	f.refusedFor(f.b.Admin(registry.Change{Upgrade: &upgrade}), "is a module")
}

func TestM1OpenWorkOutlivesAnUpgrade(t *testing.T) {
	f := withProbes(t)
	f.codes(f.a.Do(f.calls(0, "echo")[0], f.longCall("Abandon:", 5*time.Minute), f.deal("", "")),
		event.Saved, event.Saved, event.Saved)
	f.b.Receive(f.a)
	f.c.Receive(f.a)
	second := moduletest.Go(t, "internal/testkit/moduletest/probe", "Edition(2)")
	for _, l := range []*brokertest.Ledger{f.a, f.b, f.c} {
		activate := moduleChange(registry.ModuleChange{Activate: new(f.upload(l, second, probeHandlers))})
		l.Step(l.Sign("gateway", f.probeInvocation("Timer:")),
			l.Sign("admin", txn.Op{Kind: txn.Admin, Body: activate.Encode()}))
	}
	f.everyone(8)
	f.b.Env.Time = f.b.Env.Time.Add(5 * time.Minute)
	f.everyone(2)
	for handler, want := range map[string]string{
		"Execute": "1", "Prepare": "1", "Invoke": "1", "Commit": "2", "Timer": "2", "Abandon": "2",
	} {
		f.equal(handler+f.edition(f.b, handler), handler+want)
	}
	f.equal([]string{f.edition(f.a, "Send"), f.edition(f.a, "Callback"), f.edition(f.a, "Rollback")},
		[]string{"1", "2", "2"})
	f.equal(partsIn(f.b), f.b.View().Registry().Deployment("app").Active.Parts())
}

func TestM3ARunawayFailsAlone(t *testing.T) {
	f := withProbes(t)
	for order, code := range map[string]string{
		"loop": "out_of_fuel", "recurse": "out_of_stack", "allocate": "out_of_memory",
		"write 5000000": "writes_too_large",
	} {
		want, before := "panic: "+code, len(f.a.Outcomes())
		f.refusedFor(f.a.Do(f.calls(0, "Send:"+order)...)[0], want)
		f.refusedFor(f.a.Do(f.probeInvocation("Invoke:" + order))[0], want)
		f.refusedFor(f.a.Do(f.deal("Propose:"+order, ""))[0], want)
		f.a.Do(append(f.calls(0, order, "echo"), f.deal("Prepare:"+order, ""))...)
		f.everyone(4)
		var got []string
		for _, outcome := range f.a.Outcomes()[before:] {
			got = append(got, fmt.Sprint(outcome.Reason, " ", string(outcome.Result)))
		}
		slices.Sort(got)
		f.equal(got, []string{"executed echo", "failed " + want, "failed " + want})
		if _, err := f.b.View().QueryContract("app", []byte(order)); code != "writes_too_large" {
			f.equal(fmt.Sprint(err), want)
		}
	}
}

func TestM3AnAdminRaisesTheFuelOfHandlersThatMustSucceed(t *testing.T) {
	const heavy = ":work 3000000"
	f := withProbes(t)
	f.a.Do(f.calls(2, "Callback"+heavy)[0], f.calls(3, "Rollback"+heavy)[0], f.longCall("Abandon"+heavy, 5*time.Second),
		f.deal("Commit"+heavy, ""), f.deal("Abort"+heavy, "Prepare:refuse"))
	f.b.Do(f.probeInvocation("Timer" + heavy))
	f.everyone(12)
	owed := []string{"Abandon", "Commit", "Abort", "Timer"}
	for _, handler := range owed {
		f.equal(handler+f.edition(f.b, handler), handler)
	}
	f.equal([]uint64{f.settledOn(2), f.settledOn(3)}, []uint64{0, 0})

	// The service's other calls go on meanwhile.
	f.a.Do(f.calls(4, "echo")...)
	f.everyone(4)
	f.equal(f.settledOn(4), uint64(1))

	raise := moduleChange(registry.ModuleChange{Limits: &registry.ModuleLimits{Fuel: 10 * registry.DefaultFuel}})
	f.admin(f.a, raise)
	f.admin(f.b, raise)
	f.b.Env.Time = f.b.Env.Time.Add(time.Minute)
	f.everyone(6)
	for _, handler := range owed {
		f.equal(handler+f.edition(f.b, handler), handler+"1")
	}
	f.equal([]uint64{f.settledOn(2), f.settledOn(3)}, []uint64{1, 1})
}

func TestM3ABlockHasTwoRunawaysOfAServiceAndAllOfTheOthersCalls(t *testing.T) {
	f := withProbes(t)
	f.codes(f.a.Do(f.calls(0, "Send:loop", "Send:loop", "Send:loop")...), event.Declined, event.Declined, event.Full)
	others := f.calls(0, "ok", "ok", "ok")
	for i := range others {
		others[i].Peer.Service = "other"
	}
	f.a.Do(append(f.calls(5, "loop", "loop", "loop", "loop", "loop"), others...)...)
	for _, want := range []int{2 + len(others), 2, 1} {
		f.equal(f.b.Receive(f.a).Stats.Decided, want)
	}
}

func TestM3OnePeersRunawaysLeaveTheServiceToItsOtherPeers(t *testing.T) {
	const sound = 20
	f := withProbes(t)
	f.a.Do(f.calls(5, slices.Repeat([]string{"loop"}, 10)...)...)
	f.c.Do(f.calls(5, slices.Repeat([]string{"echo"}, sound)...)...)
	f.equal(f.b.Receive(f.a, f.c).Stats.Decided, 2+sound)
}

// brokenModules is a node whose engine fails.
type brokenModules struct{ broker.Modules }

var errEngine = errors.New("the engine is broken")

func (brokenModules) Await(registry.Program, func() []byte) (abi.Module, error) {
	return brokenModules{}, nil
}
func (brokenModules) Handlers() abi.Set                           { return probeHandlers }
func (brokenModules) Run(abi.Run, abi.Limits) (abi.Result, error) { return abi.Result{}, errEngine }

func TestM4ANodesOwnFailureStopsItsBlockAndIsNoVerdict(t *testing.T) {
	f := withProbes(t)
	f.a.Do(f.calls(0, "echo")...)
	f.restart(f.b, brokenModules{})
	for _, run := range []func(){
		func() { _, _ = f.b.View().QueryContract("app", nil) }, func() { f.b.Receive(f.a) },
	} {
		err := func() (err error) {
			defer kv.Catch(&err)
			run()
			return nil
		}()
		f.equal(errors.Is(err, errEngine), true)
	}
}

func TestR17AModuleKeepsTheCompilersFaultsUntilRules8(t *testing.T) {
	f := &fixture{T: t}
	services := map[string]contract.Contract{"app": {}}
	both := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services, Rules: 7})
	f.a, f.b = both[0], both[1]
	module := f.upload(f.b, moduletest.Text(t, moduletest.Misread), 1<<abi.Execute)
	f.admin(f.b, moduleChange(registry.ModuleChange{Activate: &module}))
	answer := func() string {
		f.a.Do(f.calls(0, "")...)
		f.roundTrip()
		return string(f.a.Outcomes()[len(f.a.Outcomes())-1].Result)
	}
	var wrong error
	if answer() == "wrong" { // So says 0.7.0, on amd64 and on arm64.
		wrong = errors.New("it has taken the other branch")
	}
	openbug.Shows(t, "Under rules 7, a module can compute wrongly", wrong)
	f.admin(f.b, registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: registry.GuardedRules}}})
	f.equal(answer(), "right")
}
