// Package broker is the state machine that every Ferry ledger runs: rules R1 to R15 of docs/review/protocol.md.
//
// It is deterministic. It has no clock, goroutine or I/O, and all that it knows is in a kv.Store.
// An engine makes a block with Begin, Apply and End, and owes the broker three things: block time
// never falls, a block's writes are kept or dropped whole, and nothing of a block is shown or
// attested until it is final and durable.
//
// Any Go ledger can embed it. Package chain says what else such a ledger must offer.
//
// Records are decoded once in a block and written once at its end. A message that arrives and is
// dealt with in one block never touches the store.
package broker

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// The contracts that every ledger has.
const (
	// Echo executes each call with its payload as the result.
	Echo = registry.Echo
	// Worker decides each call by the vote of a program outside the ledger.
	Worker = registry.Worker
)

// Config is what must be the same on all validators of a ledger.
type Config struct {
	Network, Ledger string
	// Contracts are those beside Echo and Worker, by name.
	Contracts map[string]contract.Contract
	Verifier  *route.Verifiers
	// Modules is nil on a ledger that takes no WebAssembly modules.
	Modules Modules
}

// Broker makes blocks and views. It holds no state of the ledger, and is safe for concurrent use.
type Broker struct {
	config  Config
	build   registry.Build
	watcher Watcher
	helpers Helpers

	mu sync.Mutex
	// decoded remembers a few registries by their hashes. The next one shares what it can with the latest.
	decoded map[route.Hash]*settings
	latest  *settings

	spare atomic.Pointer[scratch]
}

const rememberedRegistries = 8

// New returns a ledger's broker.
func New(config Config) *Broker {
	return &Broker{
		config: config, build: BuildWith(config.Contracts), decoded: map[route.Hash]*settings{},
		latest: &settings{Registry: new(registry.Registry)},
	}
}

// Genesis writes a new ledger's first state. One that names no rules, or older ones, starts under OldestRules.
func (b *Broker) Genesis(store kv.Store, genesis registry.Genesis) error {
	if store.Get(registryKey) != nil {
		return errors.New("the ledger already has a genesis")
	}
	errs := []error{genesis.Validate(), b.config.Verifier.CheckRoot(genesis.Root)}
	for i := range genesis.Peers {
		errs = append(errs, b.checkPeer(&genesis.Peers[i]))
	}
	errs = append(errs, genesis.Versions.Validate(), b.mayRun(&genesis, 1))
	genesis.Versions.Rules = max(genesis.Versions.Rules, OldestRules)
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("genesis of %s: %w", b.config.Ledger, err)
	}
	for _, peer := range genesis.Peers {
		store.Set(peerKey(nil, tagRoot, peer.Name), peer.Root.Encode())
	}
	remembered := memory{groupedFromMs: firstGroupedMs(store, 0)}
	store.Set(memoryKey, remembered.append(nil))
	saveRegistry(store, entries{}, genesis)
	first := moves{mark: route.Hash(store.Get(registryHashKey))}
	store.Set(movedKey, first.append(nil))
	return nil
}

func (b *Broker) checkPeer(peer *registry.Peer) error {
	if peer.Name == b.config.Ledger {
		return errors.New("a ledger cannot be its own peer")
	}
	if err := b.config.Verifier.CheckRoot(peer.Root); err != nil {
		return fmt.Errorf("peer %s: %w", peer.Name, err)
	}
	return nil
}

// settings is a registry, indexed.
type settings struct {
	*registry.Registry
	stored entries
	// versions are those in force, and runnable says that this program has them all.
	versions registry.Versions
	runnable bool
	peers    map[string]*registry.Peer
	services map[string]*service
	gateways map[registry.Key]bool
	grants   grants
	// closed says why no new call is saved to a peer.
	closed map[string]string
	// decodes says that some service has a Decode.
	decodes bool
}

type service struct {
	*registry.Service
	handlers contract.Contract
	// position is its place in the registry, which never changes.
	position int
	// deployment is set if its contract is a module.
	deployment *registry.Deployment
}

func (s *service) isWorker() bool { return s != nil && s.Contract == Worker }

func (b *Broker) settings(reader kv.Reader) *settings {
	var hash route.Hash
	copy(hash[:], reader.Get(registryHashKey))
	b.mu.Lock()
	defer b.mu.Unlock()
	if found := b.decoded[hash]; found != nil {
		return found
	}
	decoded, stored := loadRegistry(reader, b.latest.stored)
	s := &settings{
		Registry: decoded, stored: stored, versions: decoded.InForce(),
		peers: b.latest.peers, services: map[string]*service{}, gateways: map[registry.Key]bool{},
	}
	s.grants = grantsOf(decoded)
	s.closed = closures(b.config.Ledger, decoded)
	s.runnable = b.build.Lacks(s.versions).Empty()
	if !registry.Shared(decoded.Peers, b.latest.Peers) {
		s.peers = make(map[string]*registry.Peer, len(decoded.Peers))
		for i := range decoded.Peers {
			s.peers[decoded.Peers[i].Name] = &decoded.Peers[i]
		}
	}
	for i, registered := range decoded.Services {
		made := &service{Service: &decoded.Services[i], position: i}
		if d := decoded.Deployment(registered.Contract); d.IsActive() {
			made.handlers, made.deployment = b.moduleHandlers(d, s.versions.Rules), d
		} else {
			made.handlers = b.handlers(registered.Contract, s.versions)
		}
		s.services[registered.Name] = made
		s.decodes = s.decodes || made.handlers.Decode != nil
	}
	for _, gateway := range decoded.Gateways {
		s.gateways[gateway.Key] = true
	}
	if len(b.decoded) >= rememberedRegistries {
		clear(b.decoded)
	}
	b.decoded[hash], b.latest = s, s
	return s
}
