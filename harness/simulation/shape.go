package simulation

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Every ledger has these services.
const (
	workerService = "worker"
	// closedService allows no caller, and missingService is not registered.
	closedService  = "closed"
	missingService = "missing"
)

var appServices = []string{"a", "b", "c"}

const (
	maxLedgers = 4
	// A ledger's keys are its admin's, its gateway's, and those that its validators are drawn from.
	keysPerLedger = 8
)

// keyring is the same for every seed, since deriving keys would take a good part of a run.
var keyring = sync.OnceValue(func() (keys [maxLedgers][keysPerLedger]ed25519.PrivateKey) {
	for l := range keys {
		for k := range keys[l] {
			keys[l][k] = ed25519.NewKeyFromSeed(fmt.Appendf(nil, "ledger %012d key %08d", l, k))
		}
	}
	return keys
})

func publicKey(key ed25519.PrivateKey) registry.Key { return registry.Key(key[ed25519.SeedSize:]) }

// build draws the network. Most limits are tiny, so that a few dozen calls reach them.
func (w *world) build() {
	genesis := make([]registry.Genesis, oneOf(w, 2, 3, 3, 3, maxLedgers))
	if w.deals() || w.chains() {
		genesis = make([]registry.Genesis, oneOf(w, 3, maxLedgers, maxLedgers))
	}
	accepts := make([]registry.Terms, len(genesis))
	for i := range genesis {
		keys := keyring()[i]
		l := &ledger{
			world: w, name: fmt.Sprint("ledger-", i), validatorKeys: keys[2:],
			interval: w.between(100*time.Millisecond, 400*time.Millisecond), blockSteps: oneOf(w, 2, 5, 16, 64, 1000),
			blockBytes: oneOf(w, 256<<10, 8<<20), emptyBlocks: w.chance(0.3),
			stallLimit: oneOf(w, 200*time.Millisecond, time.Second),
		}
		l.finality = l.interval * time.Duration(w.IntN(8)) / 2
		l.admin, l.gateway = newSigner(l, keys[0]), newSigner(l, keys[1])
		w.ledgers, accepts[i] = append(w.ledgers, l), w.drawTerms(l)
		genesis[i] = registry.Genesis{
			Admin: publicKey(keys[0]), Gateways: []registry.Node{{Name: "gateway", Key: publicKey(keys[1])}},
			Root: l.drawValidators(),
			Services: []registry.Service{
				l.service(workerService, broker.Worker), {Name: closedService, Contract: broker.Echo},
			},
		}
		// The seed's bits choose the rules, so that peers have each mix of them.
		const versions = broker.NewestRules - broker.OldestRules + 1
		genesis[i].Versions.Rules = broker.OldestRules + uint32(w.seed>>i%versions)
		if w.deals() {
			genesis[i].Services = append(genesis[i].Services, l.service(deal.Name, deal.Name))
			if w.chance(0.95) {
				genesis[i].Versions.Rules = broker.NewestRules
			}
		}
		if w.chains() {
			genesis[i].Services = append(genesis[i].Services, l.service(chainService, chainService))
			genesis[i].Versions.Rules = broker.NewestRules
		}
		for _, name := range appServices {
			genesis[i].Services = append(genesis[i].Services, l.service(name, app.Name))
		}
	}
	for i, l := range w.ledgers {
		for j, peer := range w.ledgers {
			if i != j {
				genesis[i].Peers = append(genesis[i].Peers,
					registry.Peer{Name: peer.name, Root: genesis[j].Root, Send: accepts[j], Accept: accepts[i]})
			}
		}
		l.create(genesis[i])
		w.note("ledger", l.name, "interval", l.interval, "finality", l.finality, "steps", l.blockSteps,
			"accepts", accepts[i])
	}
	names := make([]string, oneOf(w, 1, 2, 3, 5))
	for i := range names {
		names[i] = fmt.Sprint("relay-", w.IntN(100), "-", i)
		w.relays = append(w.relays, &relay{
			world: w, name: names[i], delay: w.between(time.Millisecond, 20*time.Millisecond),
			debts: map[[2]*ledger]debt{},
		})
	}
	w.roster = rank.NewRoster(names)
	for _, r := range w.relays {
		r.start()
		r.attend()
	}
	w.monitor = monitor{
		world: w, pairs: map[app.Tag]*watched{}, keys: map[sentKey]keyFate{}, convictions: map[string]int{},
	}
	w.drawLiar()
	if w.drawTraffic(); w.deals() {
		w.drawDeals()
	} else if w.chains() {
		w.drawChains()
	}
}

func (l *ledger) service(name, contract string) registry.Service {
	return registry.Service{
		Name: name, Contract: contract, Callers: []string{"*"}, StallLimitMs: l.stallLimit.Milliseconds(),
	}
}

func (w *world) drawTerms(l *ledger) registry.Terms {
	terms := registry.DefaultTerms(l.blockSteps, l.blockBytes, l.interval)
	if w.chance(0.7) {
		terms.PayloadBytes, terms.PairCalls = limit.LeastPayloadBytes, oneOf[uint64](w, 1, 2, 5, 20)
		terms.PairBytes = terms.PayloadBytes * oneOf[uint64](w, 1, 3, 40)
		terms.RouteCalls, terms.RouteBytes = terms.PairCalls*oneOf[uint64](w, 2, 3, 8),
			terms.PairBytes*oneOf[uint64](w, 2, 3, 8)
	}
	terms.IntakeMessages = oneOf(w, 10, 40, terms.IntakeMessages, 1<<20)
	terms.IntakeBytes = oneOf(w, 8*terms.PayloadBytes, terms.IntakeBytes)
	return terms
}

// drawValidators mostly gives a set of one, since signatures are most of a run's cost. The choice is
// small, so rotations often return to an earlier set.
func (l *ledger) drawValidators() route.TrustRoot {
	size := 1
	if l.chance(0.05) {
		size = 4
	}
	var set []ed25519.PublicKey
	for _, key := range l.validatorKeys[l.IntN(3):][:size] {
		set = append(set, key.Public().(ed25519.PublicKey))
	}
	return quorum.Root(set)
}
