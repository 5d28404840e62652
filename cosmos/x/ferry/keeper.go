// Package ferry is the Cosmos SDK module that hosts Ferry's broker.
//
// Transactions only queue work. The end of the chain's block runs one whole block of the broker, so no
// submitter's gas has a say in any call. Each such block adds an entry to a log, whose head the chain's
// next header proves. docs/operate/cosmos.md takes a chain's developer through the wiring.
package ferry

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"

	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

const (
	// ModuleName is also the name that the module's store must have, since peers check it in every proof.
	ModuleName = attestation.StoreName
	// TransientName is the name of the store that holds the work of one block.
	TransientName = "transient_" + ModuleName

	// parsedTransactions is more than the transactions that wait for one block.
	parsedTransactions = 256
)

// Config is what an app gives the module.
type Config struct {
	Store     *storetypes.KVStoreKey
	Transient *storetypes.TransientStoreKey
	Staking   Staking
	// Authority is the account that may join a network and change the parameters, usually that of governance.
	Authority string
	// Mempool is the app's method of that name. The module takes out of that what a block has turned down. Every app
	// needs it, since a node's operator can turn that mempool on.
	Mempool func() mempool.Mempool
	// Contracts are those written for any Ferry ledger. Other modules add theirs with [Keeper.Register].
	Contracts map[string]contract.Contract
}

// Keeper is the module's state, and its door for other modules.
type Keeper struct {
	config    Config
	contracts map[string]contract.Contract
	verifiers *broker.Verifiers
	// votes is set while the app is being made, if its validators vote against upgrades that they lack.
	votes bool
	// parsed saves hashing a transaction again at each step from the mempool to the end of its block.
	parsed *lru.Cache[parsedKey, *broker.Tx]

	turnedDown turnedDown

	mu      sync.Mutex
	brokers map[target]*broker.Broker

	// running is set during EndBlock, of which there is one at a time.
	running *runner
	// withStandIns is made by the first EndBlock that finds a contract dropped.
	withStandIns *broker.Broker
	// withNoneDropped is the last registry of which this program was found to have every contract.
	withNoneDropped *broker.Registry
	deleted         atomic.Pointer[deletions]
}

// target is whom transactions are signed for.
type target struct{ network, ledger string }

type parsedKey struct {
	target target
	hash   [sha256.Size]byte
}

// NewKeeper panics if the store has another name than ModuleName, or the config has no Mempool.
func NewKeeper(config Config) *Keeper {
	if config.Store.Name() != ModuleName {
		panic(fmt.Sprintf("ferry: the store is named %q, and must be named %q", config.Store.Name(), ModuleName))
	}
	if config.Mempool == nil {
		panic("ferry: add `Mempool: app.Mempool` to ferry.Config")
	}
	parsed, _ := lru.New[parsedKey, *broker.Tx](parsedTransactions) // It fails only for a size below 1.
	k := &Keeper{
		config: config, verifiers: chain.NewVerifiers(nil), parsed: parsed,
		contracts: map[string]contract.Contract{}, brokers: map[target]*broker.Broker{},
		turnedDown: turnedDown{pool: config.Mempool, byHeight: map[int64][]sdk.Tx{}},
	}
	k.deleted.Store(&deletions{})
	for name, handlers := range config.Contracts {
		k.add(name, k.limited(handlers))
	}
	return k
}

func (k *Keeper) add(name string, handlers contract.Contract) {
	if _, taken := k.contracts[name]; taken || name == broker.Echo || name == broker.Worker {
		panic(fmt.Sprintf("ferry: there is already a contract named %q", name))
	}
	k.contracts[name] = handlers
}

func targetOf(params *modulev1.Params) target {
	return target{params.Network, params.Ledger}
}

// broker is found by name, because the names are in the state and a transaction that sets them may yet fail.
func (k *Keeper) broker(params *modulev1.Params) *broker.Broker {
	k.mu.Lock()
	defer k.mu.Unlock()
	target := targetOf(params)
	if k.brokers[target] == nil {
		clear(k.brokers)
		k.brokers[target] = k.newBroker(params, k.contracts)
	}
	return k.brokers[target]
}

func (k *Keeper) newBroker(params *modulev1.Params, contracts map[string]contract.Contract) *broker.Broker {
	return broker.New(broker.Config{
		Network: params.Network, Ledger: params.Ledger, Contracts: contracts, Verifier: k.verifiers,
	})
}

func (k *Keeper) parse(params *modulev1.Params, raw []byte) (*broker.Tx, error) {
	key := parsedKey{targetOf(params), sha256.Sum256(raw)}
	if tx, found := k.parsed.Get(key); found {
		return tx, nil
	}
	tx, err := broker.Parse(params.Network, params.Ledger, raw)
	if err == nil {
		k.parsed.Add(key, tx)
	}
	return tx, err
}
