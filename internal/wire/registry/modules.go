package registry

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/route"
)

// ModuleRules is the first version of the rules under which a contract can be a WebAssembly module (M1).
const ModuleRules = 7

// Bounds on modules.
const (
	MostModuleBytes = 16 << 20
	// MostDeployments bounds the compiled code and the instances that each node keeps.
	MostDeployments = 64
	ModulePartBytes = 128 << 10

	LeastFuel = 100_000
	// DefaultFuel lasts about 10 ms, so that one peer's runaways cost a block 20 at most. See journal/modules.md.
	DefaultFuel      = 20_000_000
	MostFuel         = 10_000_000_000
	DefaultBlockFuel = 500_000_000
	MostBlockFuel    = 100_000_000_000
	LeastMemoryMiB   = 16
	MostMemoryMiB    = 256
)

// Module names a WebAssembly module. Its bytes are kept apart, in parts.
type Module struct {
	// Hash is their SHA-256.
	Hash  Key `json:"sha256"`
	Bytes int `json:"bytes"`
	// Handlers are what its uploader says. No node runs a module that has others.
	Handlers abi.Set `json:"handlers"`
}

// Parts counts its parts.
func (m Module) Parts() int { return (m.Bytes + ModulePartBytes - 1) / ModulePartBytes }

// Part gives the bounds of one of them.
func (m Module) Part(index int) (from, to int) {
	return index * ModulePartBytes, min((index+1)*ModulePartBytes, m.Bytes)
}

// A Program is a module as nodes compile it for the blocks under some rules.
type Program struct {
	Hash Key
	// Unmended keeps the faults of the compiler and the host, which the blocks and the validators of 0.7.0 have.
	Unmended bool
}

// Under returns its program for those rules.
func (m Module) Under(rules uint32) Program { return Program{m.Hash, rules < GuardedRules} }

// ModuleLimits are a contract's. Each that is zero has its default.
type ModuleLimits struct {
	// Fuel and MemoryMiB bound one run. BlockFuel bounds what one block gives to the apps' requests of one service, and
	// likewise to its queued work.
	Fuel      int64 `json:"fuel,omitempty"`
	BlockFuel int64 `json:"block_fuel,omitempty"`
	MemoryMiB int   `json:"memory_mib,omitempty"`
}

// DefaultModuleLimits are those of a new contract.
var DefaultModuleLimits = ModuleLimits{DefaultFuel, DefaultBlockFuel, LeastMemoryMiB}

// Or fills in each field that is zero from other limits.
func (l ModuleLimits) Or(other ModuleLimits) ModuleLimits {
	return ModuleLimits{
		cmp.Or(l.Fuel, other.Fuel), cmp.Or(l.BlockFuel, other.BlockFuel), cmp.Or(l.MemoryMiB, other.MemoryMiB),
	}
}

// OfRun leaves out the block's.
func (l ModuleLimits) OfRun() abi.Limits { return abi.Limits{Fuel: l.Fuel, MemoryMiB: l.MemoryMiB} }

// Validate is for limits with no zero.
func (l ModuleLimits) Validate() error {
	switch {
	case l.Fuel < LeastFuel || l.Fuel > MostFuel:
		return fmt.Errorf("a run's fuel must be from %d to %d", LeastFuel, int64(MostFuel))
	case l.BlockFuel < LeastFuel || l.BlockFuel > MostBlockFuel:
		return fmt.Errorf("a block's fuel must be from %d to %d", LeastFuel, int64(MostBlockFuel))
	case l.MemoryMiB < LeastMemoryMiB || l.MemoryMiB > MostMemoryMiB:
		return fmt.Errorf("the memory must be from %d to %d MiB", LeastMemoryMiB, MostMemoryMiB)
	}
	return nil
}

// Deployment is a contract that is, or is to be, a module.
type Deployment struct {
	Contract string `json:"contract"`
	// Active, if set, runs in the place of any contract of that name in the nodes' program.
	Active Module `json:"active,omitzero"`
	// Staged, if set, is the next. It is Uploaded once the ledger has all its parts, and becomes Active in the block at
	// the height From, if that is set.
	Staged   Module       `json:"staged,omitzero"`
	Uploaded bool         `json:"uploaded,omitempty"`
	From     uint64       `json:"from,omitempty"`
	Limits   ModuleLimits `json:"limits"`
}

func (d Deployment) name() string { return d.Contract }

func (d Deployment) validate() error { return d.Limits.Validate() }

// IsActive reports whether the contract's services run a module. The deployment may be nil.
func (d *Deployment) IsActive() bool { return d != nil && d.Active != Module{} }

// IsStaged reports whether the contract has a next module.
func (d *Deployment) IsStaged() bool { return d.Staged != Module{} }

// DueAt reports whether the block at a height activates the staged module.
func (d *Deployment) DueAt(height uint64) bool { return d.From != 0 && height >= d.From }

// At returns the deployment as it stands in the block at a height.
func (d Deployment) At(height uint64) Deployment {
	if d.DueAt(height) {
		return Deployment{Contract: d.Contract, Active: d.Staged, Limits: d.Limits}
	}
	return d
}

// Deployment is Peer for a contract's modules.
func (r *Registry) Deployment(contract string) *Deployment { return named(r.Deployments, contract) }

// ModuleChange does one thing to a contract's Deployment.
type ModuleChange struct {
	Contract string `json:"contract"`
	// Stage lets any one admin upload a module's parts. It takes the place of the one that is staged.
	Stage *Module `json:"stage,omitempty"`
	// Activate names the staged module, and Height its first block. That is the next if zero.
	Activate *Module `json:"activate,omitempty"`
	Height   uint64  `json:"height,omitempty"`
	// Drop deletes the staged module, and calls off its activation.
	Drop   bool          `json:"drop,omitempty"`
	Limits *ModuleLimits `json:"limits,omitempty"`
}

// subject keeps a change of limits, which may be urgent, from lapsing an upload that waits for approval.
func (c *ModuleChange) subject() string {
	if c.Limits != nil {
		return "the limits of contract " + c.Contract
	}
	return "the module of contract " + c.Contract
}

// ModulePart is some of the bytes of a contract's staged module. It needs no approval, since its hash has had that.
type ModulePart struct {
	Contract string `json:"contract"`
	Module   Key    `json:"module"`
	Index    int    `json:"index"`
	Bytes    []byte `json:"bytes"`
}

// CheckContractName says why a module cannot have a name.
func CheckContractName(name string) error {
	switch {
	case name == Echo || name == Worker:
		return fmt.Errorf("contract %s is part of the rules", name)
	case !route.ValidName(name):
		return fmt.Errorf("contract %.80q: a name is %s", name, route.NameRule)
	}
	return nil
}

// Deploying returns a contract's deployment after a change in the block at this height.
func (r *Registry) Deploying(c ModuleChange, height uint64) (Deployment, error) {
	d := *cmp.Or(r.Deployment(c.Contract), &Deployment{Contract: c.Contract, Limits: DefaultModuleLimits})
	var err error
	switch {
	case c.Stage != nil && c == ModuleChange{Contract: c.Contract, Stage: c.Stage}:
		err = d.stage(*c.Stage)
		if r.Deployment(c.Contract) == nil && len(r.Deployments) >= MostDeployments {
			err = fmt.Errorf("the ledger has %d contracts with modules already", MostDeployments)
		}
	case r.Deployment(c.Contract) == nil:
		err = fmt.Errorf("contract %.80q has no module", c.Contract)
	case c.Activate != nil && c == ModuleChange{Contract: c.Contract, Activate: c.Activate, Height: c.Height}:
		err = d.plan(*c.Activate, cmp.Or(c.Height, height+1), height)
	case c == ModuleChange{Contract: c.Contract, Drop: true}:
		if !d.IsStaged() && r.Versions.Rules >= GuardedRules {
			err = fmt.Errorf("it is too late to drop the module of %s, which is active", d.Contract)
		}
		d.Staged, d.Uploaded, d.From = Module{}, false, 0
	case c.Limits != nil && c == ModuleChange{Contract: c.Contract, Limits: c.Limits}:
		d.Limits = c.Limits.Or(d.Limits)
	default:
		err = errors.New("a change does exactly one thing to a module")
	}
	return d, cmp.Or(err, CheckContractName(c.Contract), d.validate())
}

func (d *Deployment) stage(m Module) error {
	switch {
	case m.Bytes < 1 || m.Bytes > MostModuleBytes:
		return fmt.Errorf("the module has %d bytes, and the limit is %d", m.Bytes, MostModuleBytes)
	case m == d.Staged:
		return nil
	case d.From != 0:
		return fmt.Errorf("another module of %s is to be activated in block %d", d.Contract, d.From)
	case d.IsActive() && m.Hash == d.Active.Hash:
		return fmt.Errorf("%s runs that module already", d.Contract)
	}
	d.Staged, d.Uploaded = m, false
	return nil
}

func (d *Deployment) plan(m Module, from, height uint64) error {
	switch {
	case m != d.Staged || !d.Uploaded:
		return fmt.Errorf("module %v is not the one that %s has had uploaded", m.Hash, d.Contract)
	case from <= height:
		return fmt.Errorf("block %d is past: this is block %d", from, height)
	}
	d.From = from
	return nil
}

// WithDeployment returns the registry with a contract's deployment replaced. One that has no module is left out.
func (r *Registry) WithDeployment(d Deployment) *Registry {
	next := *r
	next.Deployments, _ = set(r.Deployments, d, nil) // Only a check could fail.
	next.Deployments = slices.DeleteFunc(next.Deployments, func(d Deployment) bool {
		return !d.IsActive() && d.Staged == Module{}
	})
	return &next
}

// ModuleReport is a node's word on a module that it has finished with.
type ModuleReport struct {
	Module Module `json:"module"`
	// Refusal is empty if the node can run it.
	Refusal string `json:"refusal,omitempty"`
}
