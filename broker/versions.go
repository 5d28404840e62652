package broker

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
)

// This build runs the rules from OldestRules to NewestRules. Whatever changes the writes, events or
// statements of any block takes the next number, and applies only where settings.versions.Rules has reached it.
// That holds for a new kind of transaction, operation or change too: until then it must fail as it does today.
// A ledger under older rules is lifted. See journal/versions.md and journal/lifting.md.
const (
	OldestRules = registry.OldestRules
	NewestRules = registry.NewestRules
)

// ErrMustLift is MayRun's answer for a ledger under older rules than OldestRules. Begin lifts it to those, which an
// earlier release would not do in the same block. So an engine may go on only if no other program runs that block.
var ErrMustLift = errors.New("this program reads the data of those rules, but makes no block under them")

func (s *settings) isGuarded() bool { return s.versions.Rules >= registry.GuardedRules }

// BuildWith lists the versions that this program can run, given its contracts.
func BuildWith(contracts map[string]contract.Contract) registry.Build {
	build := registry.Build{Contracts: map[string][]uint32{}}
	for rules := uint32(OldestRules); rules <= NewestRules; rules++ {
		build.Rules = append(build.Rules, rules)
	}
	for name, newest := range contracts {
		for version := range newest.Versions() {
			build.Contracts[name] = slices.Insert(build.Contracts[name], 0, version)
		}
	}
	return build
}

// Build lists the versions that this broker can run.
func (b *Broker) Build() registry.Build { return b.build }

// MayRun returns an error that says what to install, unless this program has all the versions that the
// block at this height needs. state is the state before that block. After any error but ErrMustLift the node must stop.
//
// It also waits until that block's modules are compiled, and has those that are staged compiled meanwhile.
func (b *Broker) MayRun(state kv.Reader, height uint64) error {
	if state.Get(registryHashKey) == nil {
		return nil // Genesis makes the same check.
	}
	r := b.settings(state).Registry
	if err := b.mayRun(r, height); err != nil {
		return err
	}
	if rules := r.At(height).Rules; rules < OldestRules {
		return fmt.Errorf("%s is under rules %d: %w", b.config.Ledger, rules, ErrMustLift)
	}
	return b.loadModules(state, r, height)
}

func (b *Broker) mayRun(r *registry.Registry, height uint64) error {
	needed := r.At(height)
	needed.Rules = max(needed.Rules, OldestRules)
	if lacking := b.build.Lacks(needed); !lacking.Empty() {
		return fmt.Errorf("block %d of %s needs %v, which this program lacks: install a build whose `ferry version` "+
			"lists that, and start it on the same data",
			height, b.config.Ledger, lacking)
	}
	return nil
}

// planUpgrade never asks what this program has, so that every build gives the block the same result.
func (b *Block) planUpgrade(upgrade registry.Upgrade, field string) error {
	next, err := b.settings.Planning(upgrade, b.env.Height)
	if err == nil {
		b.setRegistry(next, field)
	}
	return err
}

// adoptVersions starts a block under the versions that hold at its height. It stops an engine that did not ask MayRun.
func (b *Block) adoptVersions() {
	upgrade := b.settings.Upgrade
	due := upgrade != nil && b.env.Height >= upgrade.Height
	if b.env.Height == 0 || !due && b.settings.runnable {
		return // A rehearsal has no height.
	}
	if err := b.broker.mayRun(b.settings.Registry, b.env.Height); err != nil {
		panic(kv.Failure{Err: err})
	}
	next, features := *b.settings.Registry, b.settings.features()
	var raised registry.Versions
	if due {
		raised, next.Upgrade = upgrade.Versions, nil
	}
	if b.settings.At(b.env.Height).Rules < OldestRules {
		raised.Rules, next.Upgrade = OldestRules, afterLift(next.Upgrade)
	}
	next.Versions, b.documents = next.Versions.With(raised), nil
	b.setRegistry(&next, "versions")
	for _, peer := range next.Peers {
		b.noteMoved(peer.Name)
	}
	b.startGrouping()
	b.beginReview()
	b.introduceToAll(features)
	b.notice(event.Upgraded, "", raised.String())
}

// afterLift returns what is left of a planned upgrade once the ledger has been lifted, since versions only rise.
func afterLift(planned *registry.Upgrade) *registry.Upgrade {
	if planned == nil || planned.Rules > OldestRules {
		return planned
	}
	if len(planned.Contracts) == 0 {
		return nil
	}
	return &registry.Upgrade{Height: planned.Height, Versions: registry.Versions{Contracts: planned.Contracts}}
}

// handlers returns a contract as it is under these versions. It has none if this program lacks it, and then runs no
// block.
func (b *Broker) handlers(name string, versions registry.Versions) contract.Contract {
	if name == Echo {
		return contract.Contract{
			Execute: func(_ contract.Context, call contract.Call) ([]byte, error) { return call.Payload, nil },
			Prepare: func(contract.Context, contract.Call) error { return nil },
			// It commits nothing, so any terms suit it.
			ReadsTerms:       true,
			ReadsAttachments: true,
		}
	}
	for number, found := range b.config.Contracts[name].Versions() {
		if number == versions.Contracts[name] {
			return found
		}
	}
	return contract.Contract{}
}
