package mempool

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"testing"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	blockSteps = 80
	blockBytes = 1 << 20
)

var target = txn.Target{Network: "net", Ledger: "here"}

func keyOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func publicOf(seed byte) registry.Key { return registry.Key(keyOf(seed).Public().(ed25519.PublicKey)) }

func rootOf(seed byte) route.TrustRoot {
	return quorum.Root([]ed25519.PublicKey{keyOf(seed).Public().(ed25519.PublicKey)})
}

// source is a peer with one validator. Copying it forks its route.
type source struct {
	name      string
	validator byte
	head      route.Cursor
}

// deliver cuts a segment for each body, and proves the last.
func (s *source) deliver(t *testing.T, bodies ...[]byte) []byte {
	t.Helper()
	start := s.head.Link
	for _, body := range bodies {
		root, _, err := new(merkle.Builder).HashRecords(body)
		if err != nil {
			t.Fatal(err)
		}
		s.head = s.head.Next(root)
	}
	seal := route.Seal{Network: target.Network, Source: s.name, Destination: target.Ledger, Head: s.head}
	commitment := route.Commit([][]byte{seal.Statement()})
	attestation, err := quorum.Attest(rootOf(s.validator), []ed25519.PrivateKey{keyOf(s.validator)},
		quorum.Header{Height: s.head.Segment, Commitment: commitment.Root()})
	if err != nil {
		t.Fatal(err)
	}
	return route.EncodeDelivery(start, bodies, commitment.Prove(0, attestation))
}

func calls(count, size int) (body []byte) {
	for i := range count {
		m := route.Message{
			Kind: route.Call, Pair: route.Pair{From: "a", To: "b"}, Index: uint64(i + 1), Body: make([]byte, size),
		}
		body = m.AppendTo(body)
	}
	return body
}

func sessionOf(signer, id byte) txn.Session {
	return txn.Session{Signer: publicOf(signer), ID: [16]byte{id}}
}

func batch(signer, id byte, sequence uint64, ops int) []byte {
	b := txn.Batch{Session: sessionOf(signer, id), Sequence: sequence}
	for range ops {
		b.Ops = append(b.Ops, txn.Op{Kind: txn.Withdraw, Service: "a", Key: "k"})
	}
	return b.Sign(target, keyOf(signer))
}

// The seeds of the registered keys.
const admin, gateway, otherGateway, validator = 1, 2, 3, 4

type place struct {
	peer    string
	segment uint64
}

// state has just the cursors and sequences of a ledger.
type state struct {
	registry  *registry.Registry
	receivers map[string]route.Receiver
	frozen    map[string]bool
	ran       map[txn.Session]uint64
	links     map[place]route.Cursor
	// moved has the peers whose deliveries the last block took, and reads counts the calls of Receiver.
	before, mark route.Hash
	moved        []string
	reads        int
	paidUntilMs  map[string]int64
}

func (s *state) Moved(since route.Hash) (peers []string, all bool, mark route.Hash) {
	return s.moved, since == route.Hash{} || since != s.before, s.mark
}

func (s *state) Registry() *registry.Registry { return s.registry }
func (s *state) Receiver(peer string) (receiver route.Receiver, frozen, known bool) {
	s.reads++
	return s.receivers[peer], s.frozen[peer], true
}
func (s *state) Rewound(peer string, segment uint64) route.Receiver {
	receiver := s.receivers[peer]
	receiver.Cursor = s.links[place{peer, segment}]
	return receiver
}
func (s *state) Pardons(*route.Seal, int64) bool         { return false }
func (s *state) PaidUntilMs(peer string) int64           { return s.paidUntilMs[peer] }
func (s *state) Rehearse() func(*txn.Tx) error           { return nil }
func (s *state) NextSequence(session txn.Session) uint64 { return s.ran[session] + 1 }

// countingVerifier counts the attestations whose signatures are checked.
type countingVerifier struct {
	quorum.Verifier
	count *int
}

func (v countingVerifier) Verify(root, attestation []byte) (route.Attested, error) {
	*v.count++
	return v.Verifier.Verify(root, attestation)
}

type ledger struct {
	*Pool
	t        *testing.T
	tip      *state
	verified int
}

func newLedger(t *testing.T, peers ...string) *ledger {
	l := &ledger{t: t, tip: &state{
		registry: &registry.Registry{
			Admin:    publicOf(admin),
			Gateways: []registry.Node{{Name: "g", Key: publicOf(gateway)}, {Name: "h", Key: publicOf(otherGateway)}},
		},
		receivers: map[string]route.Receiver{}, frozen: map[string]bool{}, ran: map[txn.Session]uint64{},
		links: map[place]route.Cursor{},
	}}
	for _, peer := range peers {
		l.tip.registry.Peers = append(l.tip.registry.Peers,
			registry.Peer{Name: peer, Accept: registry.Terms{DeliveryBytes: blockBytes / 2}})
		l.tip.receivers[peer] = route.Receiver{
			Network: target.Network, Source: peer, Destination: target.Ledger, Root: rootOf(validator),
		}
	}
	verifiers := route.NewVerifiers(map[string]route.Verifier{quorum.Kind: countingVerifier{count: &l.verified}})
	l.Pool = New(Config{Target: target, Verifiers: verifiers, BlockSteps: blockSteps, BlockBytes: blockBytes}, l.tip)
	return l
}

func (l *ledger) expect(raw []byte, want Admission) {
	l.t.Helper()
	if got := l.Admit(raw); got.Admission != want {
		l.t.Fatalf("admission is %d (%s), want %d", got.Admission, got.Detail, want)
	}
}

func (l *ledger) expectPending(peer string, want uint64) {
	l.t.Helper()
	if got, _ := l.Route(peer); got.Pending.Segment != want {
		l.t.Fatalf("pending cursor of %s is %d, want %d", peer, got.Pending.Segment, want)
	}
}

// run makes a block of the transactions, and fails the test if one would have no effect.
func (l *ledger) run(txs ...*txn.Tx) {
	l.t.Helper()
	next := &state{
		registry: l.tip.registry, receivers: maps.Clone(l.tip.receivers), frozen: maps.Clone(l.tip.frozen),
		ran: maps.Clone(l.tip.ran), links: maps.Clone(l.tip.links),
		before: l.tip.mark, mark: sha256.Sum256([]byte(rand.Text())),
	}
	for _, tx := range txs {
		if tx.Batch != nil {
			if next.ran[tx.Batch.Session]++; next.ran[tx.Batch.Session] != tx.Batch.Sequence {
				l.t.Fatalf("batch %d is out of turn", tx.Batch.Sequence)
			}
			continue
		}
		peer := tx.Delivery.Seal.Source
		intake, err := next.receivers[peer].Check(l.config.Verifiers, tx.Delivery)
		if err != nil {
			l.t.Fatalf("a block got a delivery that fails: %v", err)
		}
		next.receivers[peer], next.moved = intake.Next, append(next.moved, peer)
		for _, cursor := range intake.Cursors {
			next.links[place{peer, cursor.Segment}] = cursor
		}
	}
	l.tip = next
	l.Advance(next)
}

// offered is what a block with room for all its batches would hold.
func (l *ledger) offered() (txs []*txn.Tx) {
	l.Plan().Fill(func(tx *txn.Tx) Fate {
		txs = append(txs, tx)
		return Taken
	})
	return txs
}
