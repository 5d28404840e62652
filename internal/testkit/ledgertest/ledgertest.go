// Package ledgertest is the conformance suite of the ledger interface. An engine that passes [Run] can
// be used by any relay, gateway and admin.
//
// The suite is a client and nothing more. It plays the relay, the gateway and the admin over real
// connections, and plays the ledger's peers with brokers in memory. It assumes nothing about the time
// between blocks, the delay of finality or the number of nodes.
package ledgertest

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Spec is the ledger that an engine is to start.
type Spec struct {
	Network, Ledger string
	// Genesis lacks its Root, since the engine chooses the validators.
	Genesis                registry.Genesis
	Contracts              map[string]contract.Contract
	Verifiers              *route.Verifiers
	BlockSteps, BlockBytes int
}

// Ledger is a running ledger. It makes blocks by itself, empty ones too, and the shorter the time
// between them, the sooner the suite ends.
type Ledger struct {
	// Nodes need not be answering yet.
	Nodes []ledger.Node
	// NextRoot returns a trust root, other than the present one, that the ledger can rotate to.
	NextRoot func() route.TrustRoot
	// Restart stops every node and starts it again at the same address, on what it made durable.
	Restart func()
	// Rotate, if set, takes the place of NextRoot. It changes the validators by the ledger's own means.
	Rotate func()
	// VaryingAttestations says that two reads of one block may give different attestations.
	VaryingAttestations bool
}

// An Engine starts a ledger, and stops it in the test's cleanup.
type Engine func(t *testing.T, spec Spec) Ledger

type check struct {
	// name is also that of a peer which this check alone uses.
	name string
	run  func(*session)
}

// together share the ledger at the same time. Those in turn change it for everyone, and the rotation
// comes last because a check's peer starts from the present root.
var (
	together = []check{
		{"roles", checkRoles},
		{"revocation", checkRevocation},
		{"limits", checkLimits},
		{"batches", checkBatches},
		{"follow", checkFollow},
		{"outgoing-r10", checkOutgoing},
		{"incoming-r12", checkIncoming},
		{"backlog-r13", checkBacklog},
		{"peer-rotation-r14", checkPeerRotation},
		{"fork-r15", checkFork},
		{"reads", checkReads},
		{"envelopes-r18", checkEnvelopes},
	}
	inTurn = []check{
		{"restart-r11", checkRestart},
		{"peer-key-r19", checkPeerKey},
		{"own-key-r19", checkOwnKey},
		{"rotation-r14", checkRotation},
	}
)

// Run starts one ledger of the engine, and checks it.
func Run(t *testing.T, engine Engine) { RunWith(t, attest.NewVerifiers(), engine) }

// RunWith is Run for an engine that brings its own verifier.
func RunWith(t *testing.T, verifiers *route.Verifiers, engine Engine) {
	var peers []string
	for _, checks := range [][]check{together, inTurn} {
		for _, c := range checks {
			peers = append(peers, c.name)
		}
	}
	world := NewWorld(peers...)
	world.Verifiers = verifiers
	running := engine(t, world.Spec)
	t.Run("together", func(t *testing.T) {
		for _, c := range together {
			t.Run(c.name, func(t *testing.T) {
				t.Parallel()
				c.run(newSession(t, world, running, c.name))
			})
		}
	})
	for _, c := range inTurn {
		t.Run(c.name, func(t *testing.T) { c.run(newSession(t, world, running, c.name)) })
	}
}

// World is a ledger's Spec, with the keys of everyone whom it registers.
type World struct {
	Spec
	Admin, Gateway ed25519.PrivateKey
	// Relays and Validators are by peer. Each peer has a relay of its own name, and one validator.
	Relays, Validators map[string]ed25519.PrivateKey
}

// The services that the ledger and its peers have.
const (
	echoService   = "echo"
	workerService = "worker"
	// mirrorService answers a query with its input.
	mirrorService = "mirror"
)

// NewWorld describes a ledger with these peers.
func NewWorld(peers ...string) *World {
	w := &World{
		Spec: Spec{
			Network: "conformance", Ledger: "subject", Verifiers: attest.NewVerifiers(), BlockSteps: 2000,
			BlockBytes: 4 << 20,
			Contracts: map[string]contract.Contract{
				mirrorService: {Query: func(_ contract.Reader, input []byte) ([]byte, error) { return input, nil }},
			},
		},
		Admin: identity.NewKey(), Gateway: identity.NewKey(),
		Relays: map[string]ed25519.PrivateKey{}, Validators: map[string]ed25519.PrivateKey{},
	}
	w.Genesis = w.members()
	for _, name := range peers {
		w.Relays[name], w.Validators[name] = identity.NewKey(), identity.NewKey()
		w.Genesis.Relays = append(w.Genesis.Relays, nodeOf(name, w.Relays[name]))
		w.Genesis.Peers = append(w.Genesis.Peers, w.peer(name, rootOf(w.Validators[name])))
	}
	return w
}

func (w *World) members() registry.Genesis {
	anyone := []string{"*"}
	return registry.Genesis{
		Admin:    registry.Key(identity.Public(w.Admin)),
		Versions: registry.Versions{Rules: broker.NewestRules},
		Gateways: []registry.Node{nodeOf("gateway", w.Gateway)},
		Services: []registry.Service{
			{Name: echoService, Contract: broker.Echo, Callers: anyone},
			{Name: workerService, Contract: broker.Worker, Callers: anyone, StallLimitMs: time.Hour.Milliseconds()},
			{Name: mirrorService, Contract: mirrorService},
		},
	}
}

func (w *World) peer(name string, root route.TrustRoot) registry.Peer {
	// The smallest segments and deliveries that terms allow make a backlog of many pieces cheap.
	terms := registry.DefaultTerms(w.BlockSteps, 2*(limit.LeastSegmentBytes+limit.ProofBytes), time.Millisecond)
	return registry.Peer{Name: name, Root: root, Send: terms, Accept: terms}
}

func nodeOf(name string, key ed25519.PrivateKey) registry.Node {
	return registry.Node{Name: name, Key: registry.Key(identity.Public(key))}
}
