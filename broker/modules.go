package broker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// A contract may be a WebAssembly module in the ledger's state (M1 to M4). No block looks inside one. Each node does so
// by itself, and accepts an activation only of a module that it can run. See journal/modules.md.

// Modules compiles a ledger's modules, apart from its blocks. It is safe for concurrent use, and calls a function for
// code only before it returns.
type Modules interface {
	// Stock begins to compile those that are new, and lets go of all others.
	Stock(programs []registry.Program, code func(at int) []byte)
	// Await returns a module once it is compiled.
	Await(program registry.Program, code func() []byte) (abi.Module, error)
	// Peek is Await that does not wait. It returns two nils until then.
	Peek(program registry.Program) (abi.Module, error)
}

func modulePartKey(contract string, m registry.Module, index int) []byte {
	return codec.AppendUints(append(codec.AppendBytes([]byte{tagModulePart}, contract), m.Hash[:]...), uint64(index))
}

// moduleCode returns nil if a part is missing.
func moduleCode(state kv.Reader, contract string, m registry.Module) []byte {
	var parts [][]byte
	for index := m.Parts() - 1; index >= 0; index-- { // The last part mostly comes last.
		part := state.Get(modulePartKey(contract, m, index))
		if part == nil {
			return nil
		}
		parts = append(parts, part)
	}
	code := make([]byte, 0, m.Bytes)
	for i := range parts {
		code = append(code, parts[len(parts)-1-i]...)
	}
	return code
}

func (b *Block) deleteModule(contract string, m registry.Module) {
	for index := range m.Parts() {
		b.store.Delete(modulePartKey(contract, m, index))
	}
}

func (b *Block) changeModule(change registry.ModuleChange, field string) error {
	next, err := b.settings.Deploying(change, b.env.Height)
	if err != nil {
		return err
	}
	if old := b.settings.Deployment(change.Contract); old != nil && old.Staged != next.Staged {
		b.deleteModule(old.Contract, old.Staged)
	}
	b.setRegistry(b.settings.WithDeployment(next), field)
	return nil
}

// takeModulePart takes parts in any order, and any number of times.
func (b *Block) takeModulePart(part *registry.ModulePart, field string) event.Result {
	d := b.settings.Deployment(part.Contract)
	if d == nil || d.Staged.Hash != part.Module || part.Index < 0 || part.Index >= d.Staged.Parts() {
		return refuse(event.NotFound, "no staged module has such a part")
	}
	if from, to := d.Staged.Part(part.Index); len(part.Bytes) != to-from {
		return refuse(event.Rejected, "the part must have %d bytes", to-from)
	} else if d.Uploaded {
		return event.Result{Code: event.Done}
	}
	b.store.Set(modulePartKey(d.Contract, d.Staged, part.Index), part.Bytes)
	if code := moduleCode(b.store, d.Contract, d.Staged); code != nil {
		if sha256.Sum256(code) != d.Staged.Hash {
			b.deleteModule(d.Contract, d.Staged)
			return refuse(event.Rejected, "the parts do not have the staged hash, and are all dropped")
		}
		uploaded := *d
		uploaded.Uploaded = true
		b.setRegistry(b.settings.WithDeployment(uploaded), field)
	}
	return event.Result{Code: event.Done}
}

// adoptModules starts a block with the modules that are active at its height.
func (b *Block) adoptModules() {
	for _, d := range b.settings.Deployments {
		if d.DueAt(b.env.Height) {
			b.deleteModule(d.Contract, d.Active)
			b.setRegistry(b.settings.WithDeployment(d.At(b.env.Height)), "module")
			b.notice(event.Upgraded, "", fmt.Sprintf("contract %s module %v", d.Contract, d.Staged.Hash))
		}
	}
}

// loadModules is MayRun's part for modules.
func (b *Broker) loadModules(state kv.Reader, r *registry.Registry, height uint64) (err error) {
	if b.config.Modules == nil {
		return nil
	}
	defer kv.Catch(&err)
	var programs []registry.Program
	var codes []func() []byte
	// A planned upgrade finds its programs compiled.
	rules, planned := r.At(height).Rules, r.At(math.MaxUint64).Rules
	want := func(contract string, m registry.Module) {
		code := func() []byte { return moduleCode(state, contract, m) }
		programs, codes = append(programs, m.Under(rules), m.Under(planned)), append(codes, code, code)
	}
	for _, d := range r.Deployments {
		if d.IsActive() {
			want(d.Contract, d.Active)
		}
		if d.Uploaded {
			want(d.Contract, d.Staged)
		}
	}
	b.config.Modules.Stock(programs, func(at int) []byte { return codes[at]() })
	for _, d := range r.Deployments {
		if d := d.At(height); d.IsActive() {
			if _, err := b.activeModule(state, &d, rules); err != nil {
				return fmt.Errorf("block %d of %s: %w", height, b.config.Ledger, err)
			}
		}
	}
	return nil
}

func (b *Broker) activeModule(state kv.Reader, d *registry.Deployment, rules uint32) (module abi.Module, err error) {
	if b.config.Modules == nil {
		err = errors.New("its engine has no WebAssembly")
	} else if module, err = b.config.Modules.Await(d.Active.Under(rules), func() []byte {
		return moduleCode(state, d.Contract, d.Active)
	}); err == nil {
		err = checkHandlers(module, d.Active)
	}
	if err != nil {
		return nil, fmt.Errorf("this node cannot run the module of contract %s: %w", d.Contract, err)
	}
	return module, nil
}

func checkHandlers(module abi.Module, stated registry.Module) error {
	if found := module.Handlers(); found != stated.Handlers {
		return fmt.Errorf("its handlers are %q, and not %q", found, stated.Handlers)
	}
	return nil
}

// reportOn returns false while the module is not yet compiled.
func (b *Broker) reportOn(m registry.Module, rules uint32) (_ registry.ModuleReport, finished bool) {
	report := registry.ModuleReport{Module: m}
	module, err := b.config.Modules.Peek(m.Under(rules))
	if module != nil {
		err = checkHandlers(module, m)
	}
	if err != nil {
		report.Refusal = err.Error()
	}
	return report, module != nil || err != nil
}

// ModuleReports says what this node has made of a registry's staged modules.
func (b *Broker) ModuleReports(r *registry.Registry) (reports []registry.ModuleReport) {
	for _, d := range r.Deployments {
		if !d.Uploaded || b.config.Modules == nil {
			continue
		}
		if report, finished := b.reportOn(d.Staged, r.InForce().Rules); finished {
			reports = append(reports, report)
		}
	}
	return reports
}

// mayActivate is MayAccept's part for modules. With no Modules it is the block that refuses.
func (b *Broker) mayActivate(m registry.Module) error {
	if b.config.Modules == nil {
		return nil
	}
	// The node has only the programs for its ledger's rules.
	report, finished := b.reportOn(m, NewestRules)
	if !finished {
		report, finished = b.reportOn(m, OldestRules)
	}
	switch {
	case !finished:
		return errors.New("this node has not compiled that module")
	case report.Refusal != "":
		return fmt.Errorf("this node cannot run that module: %.300s", report.Refusal)
	}
	return nil
}

// moduleHandlers returns a deployment's active module as a contract.
func (b *Broker) moduleHandlers(d *registry.Deployment, rules uint32) contract.Contract {
	return abi.Contract(d.Active.Handlers, func(run abi.Run) abi.Result {
		h, inBlock := run.State.(*handlerContext)
		if !inBlock {
			query := run.State.(*appReader)
			return b.runModule(query.view.reader, &query.inBroker, d, rules, run)
		}
		result := b.runModule(h.block.reader, &h.inBroker, d, rules, run)
		h.block.burn(Work{h.service, !h.queued}, d.Limits, &result)
		return result
	})
}

// runModule stops the block or the query at a failure of the node's own, which must never pass for the handler's.
func (b *Broker) runModule(
	state kv.Reader, inBroker *bool, d *registry.Deployment, rules uint32, run abi.Run,
) abi.Result {
	*inBroker = true
	module, err := b.activeModule(state, d, rules)
	if err != nil {
		panic(kv.Failure{Err: err})
	}
	*inBroker = false
	result, err := module.Run(run, d.Limits.OfRun())
	if err != nil {
		*inBroker = true
		panic(kv.Failure{Err: fmt.Errorf("contract %s: %w", d.Contract, err)})
	}
	return result
}

// A run that is stopped at a limit counts for a part of its block's fuel at the least, so a block has room for much
// work that ends, and for few runs that do not. One that a peer has caused counts mostly against that peer.
const mostRunaways, mostRunawaysOfAllPeers = 2, 16

// peersWork is a service's work for one peer's pairs.
type peersWork struct {
	Work
	routes *peerRoutes
}

// burn charges a run to its block.
func (b *Block) burn(work Work, limits registry.ModuleLimits, result *abi.Result) {
	if b.burnt == nil {
		b.burnt, b.runaways = map[Work]int64{}, map[peersWork]int{}
	}
	fuel, parts := result.Fuel, int64(mostRunaways)
	if result.Runaway {
		if b.turnOf != nil && b.settings.isGuarded() {
			b.runaways[peersWork{work, b.turnOf}]++
			parts = mostRunawaysOfAllPeers
		}
		fuel = max(fuel, (limits.BlockFuel+parts-1)/parts)
	}
	b.burnt[work] += fuel
}

// allowanceOfPair is what is left for the queued work of one pair.
func (b *Block) allowanceOfPair(p *pair) Allowance {
	work := p.queuedWork()
	switch runaways := b.runaways[peersWork{work, p.routes}]; {
	case runaways >= mostRunaways || b.restsHead(p):
		return Spent
	case runaways > 0:
		return max(b.allowance(work), Limited)
	}
	return b.allowance(work)
}

// allowanceOfFuel is Limited from half way on, so that a service's held pairs and its others take turns at the rest.
func (b *Block) allowanceOfFuel(work Work) Allowance {
	burnt := b.burnt[work]
	if burnt == 0 {
		return Unlimited
	}
	switch most := b.service(work.Service).deployment.Limits.BlockFuel; {
	case burnt >= most:
		return Spent
	case 2*burnt >= most:
		return Limited
	}
	return Unlimited
}
