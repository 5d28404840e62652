package broker

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// This build runs the rules from OldestRules to NewestRules. Whatever changes the writes, events or
// statements of any block takes the next number, and applies only where settings.versions.Rules has reached it.
// That holds for a new kind of transaction, operation or change too: until then it must fail as it does today.
// See journal/versions.md.
const (
	OldestRules = registry.FirstRules
	NewestRules = 4
)

// Each of these is the first version of the rules that does what it names.
const (
	slotRules      = 3 // keeps a pair's open calls in the pair's own record, or else in runs
	sortingRules   = 3 // makes a handler's writes in the order of their keys
	groupRules     = 3 // forgets the dated keys of one second together
	sameKindRules  = 3 // refuses a rotation to another kind of trust root
	placelessRules = 3 // words a contract's error without its place in the source
	firstVoteRules = 4 // counts a vote with an oversized result as a vote of its own
	twoTimesRules  = 4 // judges deadlines by the clock while block time is ahead of it
	roomRules      = 4 // keeps room in each window for handlers' calls and for callees that answer, whatever is stuck
	poolRules      = 4 // has slow services share a block's time, however many they are
	boundRules     = 4 // holds handlers' writes, and the calls that Send handlers make, to a block's capacity
	distanceRules  = 4 // takes a wait that no hold on its pairs shortens for the usual one
	debtRules      = 4 // carries what a route seals beyond the intake rate over to its next blocks
)

// RetryRules is the first version under which the retries of Limited work leave most of its allowance to pairs that
// can move.
const RetryRules = 4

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
// block at this height needs. state is the state before that block. After an error the node must stop.
func (b *Broker) MayRun(state kv.Reader, height uint64) error {
	if state.Get(registryHashKey) == nil {
		return nil // Genesis makes the same check.
	}
	return b.mayRun(b.settings(state).Registry, height)
}

func (b *Broker) mayRun(r *registry.Registry, height uint64) error {
	needed := r.InForce()
	if r.Upgrade != nil && height >= r.Upgrade.Height {
		needed = needed.With(r.Upgrade.Versions)
	}
	if lacking := b.build.Lacks(needed); !lacking.Empty() {
		return fmt.Errorf("block %d of %s needs %v, which this program lacks: install a build whose `ferry version` "+
			"lists that, and start it on the same data",
			height, b.config.Ledger, lacking)
	}
	return nil
}

// MayAccept refuses a transaction that asks for versions or a verifier which this program lacks. It is for admission
// and for votes, which keep such a change out of blocks until a quorum can run it. Execution must not depend on it.
func (b *Broker) MayAccept(tx *txn.Tx) error {
	for _, body := range tx.AdminChanges() {
		var err error
		switch change, _, _ := registry.DecodeChange(body); {
		case change.Upgrade != nil:
			if lacking := b.build.Lacks(change.Upgrade.Versions); !lacking.Empty() {
				err = fmt.Errorf("this node lacks %.200v", lacking)
			}
		case change.SetPeer != nil:
			err = b.config.Verifier.CheckKind(change.SetPeer.Root.Kind)
		case change.Trust != nil:
			err = b.config.Verifier.CheckKind(change.Trust.Root.Kind)
		}
		if err != nil {
			return err
		}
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
	next := *b.settings.Registry
	next.Versions, next.Upgrade = next.Versions.With(upgrade.Versions), nil
	b.setRegistry(&next, "versions")
	b.startGrouping()
	b.notice(event.Upgraded, "", upgrade.String())
}

// handlers returns a contract as it is under these versions. It has none if this program lacks it, and then runs no
// block.
func (b *Broker) handlers(name string, versions registry.Versions) contract.Contract {
	if name == Echo {
		return contract.Contract{Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			return call.Payload, nil
		}}
	}
	for number, found := range b.config.Contracts[name].Versions() {
		if number == versions.Contracts[name] {
			return found
		}
	}
	return contract.Contract{}
}
