package ledgertest

import (
	"crypto/ed25519"
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A Peer is another ledger, in memory, which makes a block when told to.
type Peer struct {
	// Age is how long ago its next blocks are attested to have been made.
	Age       time.Duration
	t         *testing.T
	world     *World
	name      string
	broker    *broker.Broker
	state     kv.Memory
	validator ed25519.PrivateKey
	height    uint64
	// key opens what the world's ledger sends, and Announcement shows that ledger its public half.
	key          *envelope.Key
	Announcement []byte
	// Rotations are the proofs of all its rotations, of which the Announcement has none.
	Rotations [][]byte
	// forged is the last segment that Forge made.
	forged route.Cursor
}

// NewPeer starts one of the world's peers, trusting root for the world's ledger.
func (w *World) NewPeer(t *testing.T, name string, root route.TrustRoot) *Peer {
	t.Helper()
	p := &Peer{t: t, world: w, name: name, state: kv.Memory{}, validator: w.Validators[name]}
	p.broker = broker.New(broker.Config{
		Network: w.Network, Ledger: name, Contracts: w.Contracts, Verifier: w.Verifiers,
	})
	genesis := w.members()
	genesis.Root, genesis.Peers = rootOf(p.validator), []registry.Peer{w.peer(w.Ledger, root)}
	must(t, p.broker.Genesis(p.state, genesis))
	// It sends no greeting, so each of its calls is one segment.
	brokertest.Greeted(p.state, w.Ledger)
	p.ReplaceKey()
	return p
}

// ReplaceKey makes a block that adopts a new encryption key, and forgets the old one.
func (p *Peer) ReplaceKey() {
	p.key = envelope.NewKey(envelope.NewSecret())
	p.Block()
}

// Open returns the delivery in an envelope for the peer.
func (p *Peer) Open(encoded []byte) []byte {
	p.t.Helper()
	sealed, err := envelope.Decode(encoded)
	must(p.t, err)
	delivery, err := sealed.Open(p.key)
	must(p.t, err)
	return delivery
}

// Envelope encrypts a delivery to the key in an announcement.
func Envelope(t *testing.T, announcement, delivery []byte) []byte {
	t.Helper()
	announced, err := route.DecodeAnnouncement(announcement)
	must(t, err)
	d, err := route.DecodeDelivery(delivery)
	must(t, err)
	encoded, err := envelope.NewSender(announced.Key.Public).Encrypt(d.Start.Link, d.Bodies, d.Proof)
	must(t, err)
	return encoded
}

// Fork returns a copy of the peer, whose validator will sign another history.
func (p *Peer) Fork() *Peer {
	twin := *p
	twin.state = maps.Clone(p.state)
	return &twin
}

// Call makes a block that calls a service of the world's ledger, and returns its one delivery.
func (p *Peer) Call(service, key string) []byte {
	p.t.Helper()
	return p.one(p.world.Gateway, Send(p.world.Ledger, service, key, []byte(key)))
}

// Rotate makes a block that hands the peer to a new validator, and returns its one delivery.
func (p *Peer) Rotate() []byte {
	p.t.Helper()
	next := identity.NewKey()
	root := rootOf(next)
	delivery := p.one(p.world.Admin, txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: &root}.Encode()})
	p.validator = next
	return delivery
}

func (p *Peer) one(signer ed25519.PrivateKey, op txn.Op) []byte {
	p.t.Helper()
	batch := txn.Batch{Session: NewSession(signer), Sequence: 1, Ops: []txn.Op{op}}
	deliveries := p.Block(batch.Sign(txn.Target{Network: p.world.Network, Ledger: p.name}, signer))
	if len(deliveries) != 1 {
		p.t.Fatalf("peer %s cut %d segments, want 1", p.name, len(deliveries))
	}
	return deliveries[0]
}

// Block makes a block of transactions, which must all run and freeze nothing, and returns a delivery
// for each segment that it cuts.
func (p *Peer) Block(transactions ...[]byte) (deliveries [][]byte) {
	p.t.Helper()
	p.height++
	now := time.Now()
	env := broker.Env{
		Height: p.height, Time: now, Interval: time.Second, Steps: p.world.BlockSteps, Bytes: p.world.BlockBytes,
	}
	env.Proposal.Key = p.key.Public
	_, _ = rand.Read(env.Proposal.Seed[:])
	block := p.broker.Begin(p.state, env)
	for _, raw := range transactions {
		tx, err := txn.Parse(txn.Target{Network: p.world.Network, Ledger: p.name}, raw)
		must(p.t, err)
		must(p.t, block.Apply(tx))
	}
	out := block.End()
	if frozen := p.broker.View(p.state).Routes()[0].GetFrozen(); frozen != "" {
		p.t.Fatalf("peer %s froze the ledger: %s", p.name, frozen)
	}
	commitment := route.Commit(out.Statements)
	attestation, err := quorum.Attest(rootOf(p.validator), []ed25519.PrivateKey{p.validator},
		quorum.Header{Height: p.height, TimeMs: now.Add(-p.Age).UnixMilli(), Commitment: commitment.Root()})
	must(p.t, err)
	if at := slices.IndexFunc(out.Statements, route.KeyTopic.Matches); at >= 0 {
		p.Announcement = route.EncodeAnnouncement(nil, commitment.Prove(at, attestation).Append(nil))
	}
	if at := slices.IndexFunc(out.Statements, route.RotationTopic.Matches); at >= 0 {
		p.Rotations = append(p.Rotations, commitment.Prove(at, attestation).Append(nil))
	}
	for i, segment := range out.Segments {
		deliveries = append(deliveries,
			route.EncodeDelivery(segment.Previous, [][]byte{segment.Body}, commitment.Prove(i, attestation)))
	}
	return deliveries
}

// Receiver is the peer's end of the route from the world's ledger.
func (p *Peer) Receiver() route.Receiver {
	receiver, _, _ := p.broker.View(p.state).Receiver(p.world.Ledger)
	return receiver
}

// Send is the operation by which the echo service calls another ledger's service.
func Send(peer, service, key string, payload []byte) txn.Op {
	return txn.Op{
		Kind: txn.Send, Service: echoService, Key: key, Peer: contract.Address{Ledger: peer, Service: service},
		Body: payload,
	}
}

// NewSession returns a session that the signer has not used.
func NewSession(signer ed25519.PrivateKey) txn.Session {
	random := identity.Public(identity.NewKey())
	return txn.Session{Signer: identity.Public(signer), ID: [16]byte(random[:16])}
}

func rootOf(validator ed25519.PrivateKey) route.TrustRoot {
	public := identity.Public(validator)
	return quorum.Root([]ed25519.PublicKey{public[:]})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
