package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// The contracts that every ledger has. They are part of the rules, and have no versions of their own.
const (
	Echo   = "echo"
	Worker = "worker"
)

// FirstRules is the version of the broker's rules on a ledger whose state names none.
const FirstRules = 2

// Versions says which code makes a ledger's blocks. Every later build must be able to read it from
// the registry, and every earlier one too, for that is how it learns that it must stop.
type Versions struct {
	// Rules is the version of the broker. Zero names none.
	Rules     uint32            `json:"rules,omitempty"`
	Contracts map[string]uint32 `json:"contracts,omitempty"`
}

// Upgrade raises the versions that it names, from the block at Height on.
type Upgrade struct {
	// Height is the next block if zero.
	Height uint64 `json:"height,omitempty"`
	Versions
}

// InForce gives the rules, and every contract of the nodes' program that a service runs or may be given.
func (r *Registry) InForce() Versions {
	least := Versions{FirstRules, map[string]uint32{}}
	for _, service := range r.Services {
		if service.Contract != Echo && service.Contract != Worker {
			least.Contracts[service.Contract] = 1
		}
	}
	return r.native(least.With(r.Versions))
}

// native leaves out the contracts whose places modules have taken.
func (r *Registry) native(v Versions) Versions {
	maps.DeleteFunc(v.Contracts, func(name string, _ uint32) bool { return r.Deployment(name).IsActive() })
	return v
}

// At gives the versions of the block at a height, which follows this registry's.
func (r *Registry) At(height uint64) Versions {
	if r.Upgrade != nil && height >= r.Upgrade.Height {
		return r.native(r.InForce().With(r.Upgrade.Versions))
	}
	return r.InForce()
}

// HasContract reports whether a service may be given the contract.
func (r *Registry) HasContract(name string) bool {
	return name == Echo || name == Worker || r.Deployment(name).IsActive() || r.InForce().Contracts[name] > 0
}

// With returns v with the versions that changed names in place of its own.
func (v Versions) With(changed Versions) Versions {
	contracts := map[string]uint32{}
	maps.Copy(contracts, v.Contracts)
	maps.Copy(contracts, changed.Contracts)
	return Versions{cmp.Or(changed.Rules, v.Rules), contracts}
}

// Above returns those of v that are later than the others.
func (v Versions) Above(others Versions) (later Versions) {
	if v.Rules > others.Rules {
		later.Rules = v.Rules
	}
	later.Contracts = maps.Clone(v.Contracts)
	maps.DeleteFunc(later.Contracts, func(name string, version uint32) bool {
		return version <= others.Contracts[name]
	})
	return later
}

// Empty reports whether v names nothing.
func (v Versions) Empty() bool { return v.Rules == 0 && len(v.Contracts) == 0 }

// String reads like "rules 5, contract bank 2".
func (v Versions) String() string {
	var parts []string
	if v.Rules != 0 {
		parts = append(parts, fmt.Sprint("rules ", v.Rules))
	}
	for _, name := range slices.Sorted(maps.Keys(v.Contracts)) {
		parts = append(parts, fmt.Sprintf("contract %s %d", name, v.Contracts[name]))
	}
	return strings.Join(parts, ", ")
}

// Validate checks the names and numbers, and not whether any build has them.
func (v Versions) Validate() error {
	if v.Rules != 0 && v.Rules < FirstRules {
		return fmt.Errorf("the rules start at version %d", FirstRules)
	}
	for _, name := range slices.Sorted(maps.Keys(v.Contracts)) {
		switch {
		case name == Echo || name == Worker:
			return fmt.Errorf("contract %s is part of the rules, and has no version of its own", name)
		case name == "" || strings.ContainsFunc(name, unicode.IsControl):
			return fmt.Errorf("%.80q cannot be the name of a contract", name)
		case v.Contracts[name] == 0:
			return fmt.Errorf("the versions of contract %s start at 1", name)
		}
	}
	return nil
}

// Planning returns the registry after an admin has asked for an upgrade in the block at this height.
// An upgrade that names nothing calls off the one that is planned.
func (r *Registry) Planning(upgrade Upgrade, height uint64) (*Registry, error) {
	next := *r
	if upgrade.Empty() {
		next.Upgrade = nil
		return &next, nil
	}
	upgrade.Height = cmp.Or(upgrade.Height, height+1)
	inForce := r.InForce()
	switch later := inForce.Above(inForce.With(upgrade.Versions)); {
	case r.Upgrade != nil:
		return nil, fmt.Errorf("the upgrade to %v is still planned for block %d", r.Upgrade.Versions, r.Upgrade.Height)
	case upgrade.Height <= height:
		return nil, fmt.Errorf("block %d is past: this is block %d", upgrade.Height, height)
	case !later.Empty():
		return nil, errors.New("versions only rise, and the ledger has " + later.String())
	}
	for _, d := range r.Deployments {
		if d.IsActive() && upgrade.Contracts[d.Contract] != 0 {
			return nil, fmt.Errorf("contract %s is a module, and has no versions", d.Contract)
		}
	}
	next.Upgrade = &upgrade
	return &next, upgrade.Validate()
}

// Build lists the versions that one program can run, each in ascending order.
type Build struct {
	Rules     []uint32            `json:"rules"`
	Contracts map[string][]uint32 `json:"contracts,omitempty"`
	// ChainLacks has the newest versions of an adapter that the lists leave out, since its chain's node lacks them.
	ChainLacks Versions `json:"chain_lacks,omitzero"`
	// Modules are those of its ledger that a node has compiled or refused.
	Modules []ModuleReport `json:"modules,omitempty"`
}

// Beside returns what an adapter with this build can run together with its chain's node. The node has the versions in
// force, whether or not it lists them.
func (b Build) Beside(node Build, inForce Versions) Build {
	shared := func(own, listed []uint32, running uint32) []uint32 {
		return slices.DeleteFunc(slices.Clone(own), func(version uint32) bool {
			return version != running && !slices.Contains(listed, version)
		})
	}
	both := Build{Rules: shared(b.Rules, node.Rules, inForce.Rules), Contracts: map[string][]uint32{}}
	for name, own := range b.Contracts {
		if versions := shared(own, node.Contracts[name], inForce.Contracts[name]); len(versions) > 0 {
			both.Contracts[name] = versions
		}
	}
	both.ChainLacks = both.Lacks(b.Newest())
	return both
}

// Encode gives the build as JSON.
func (b Build) Encode() []byte { return mustMarshal(b) }

// Lacks returns those of the versions that the build cannot run.
func (b Build) Lacks(wanted Versions) (lacking Versions) {
	if !slices.Contains(b.Rules, wanted.Rules) {
		lacking.Rules = wanted.Rules
	}
	lacking.Contracts = maps.Clone(wanted.Contracts)
	maps.DeleteFunc(lacking.Contracts, func(name string, version uint32) bool {
		return slices.Contains(b.Contracts[name], version)
	})
	return lacking
}

// Newest returns the build's latest version of the rules and of each contract.
func (b Build) Newest() Versions {
	last := func(versions []uint32) uint32 { return slices.Max(append([]uint32{0}, versions...)) }
	newest := Versions{last(b.Rules), map[string]uint32{}}
	for name, versions := range b.Contracts {
		newest.Contracts[name] = last(versions)
	}
	return newest
}

// String reads like "rules [4 5], contract bank [1 2]".
func (b Build) String() string {
	text := fmt.Sprint("rules ", b.Rules)
	for _, name := range slices.Sorted(maps.Keys(b.Contracts)) {
		text += fmt.Sprintf(", contract %s %v", name, b.Contracts[name])
	}
	if !b.ChainLacks.Empty() {
		text += fmt.Sprintf("; its chain's node lacks %v", b.ChainLacks)
	}
	return text
}
