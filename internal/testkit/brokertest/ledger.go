// Package brokertest runs real brokers in memory, with blocks and deliveries made by hand.
//
// Signatures and proofs are real. Blocks are final at once. Misuse fails the test.
package brokertest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Network is the name of every network made here.
const Network = "test"

// Key derives a key from a label.
func Key(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}

func public(key ed25519.PrivateKey) registry.Key { return registry.Key(key[ed25519.SeedSize:]) }

// Validators derives a set of four from a label.
func Validators(label string) ([]ed25519.PrivateKey, route.TrustRoot) {
	var keys []ed25519.PrivateKey
	var publics []ed25519.PublicKey
	for _, suffix := range "abcd" {
		key := Key(label + "/validator/" + string(suffix))
		keys, publics = append(keys, key), append(publics, ed25519.PublicKey(key[ed25519.SeedSize:]))
	}
	return keys, quorum.Root(publics)
}

// Verifiers returns a fresh set that knows the quorum kind.
func Verifiers() *route.Verifiers {
	return route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}})
}

// Spec describes a ledger.
type Spec struct {
	Name string
	// Services maps a name to its handlers. Every ledger also has "echo" and "worker". Anyone may call.
	Services map[string]contract.Contract
	// Rules are those of its genesis. By default it has the newest.
	Rules uint32
}

// Ledger is one broker with its state and history.
type Ledger struct {
	Name   string
	Broker *broker.Broker
	State  kv.Memory
	// Env is that of the last block. A test may change its capacity and move its time on, or set its clock.
	Env broker.Env
	// Keys sign the blocks. A test adds the new validators' before it rotates.
	Keys []ed25519.PrivateKey
	// Blocks are by height, from 1.
	Blocks []Block
	// PartOf, if set, has a block do its queued work after each so many transactions.
	PartOf int
	// Attaches has its gateway sign as one that knows of attachments.
	Attaches bool
	// Begun, if set, is shown each block before its transactions.
	Begun func(*broker.Block)

	t         testing.TB
	sequences map[txn.Session]uint64
}

// Block is what a block made.
type Block struct {
	broker.Output
	TimeMs      int64
	Attestation []byte
	// Errors are what Apply said of each transaction, and Results the answers to all operations that ran.
	Errors  []error
	Results []event.Result
	// Written has the key of each write and deletion, in order.
	Written []string
}

// noting is a state that notes the order of its writes.
type noting struct {
	kv.Memory
	written *[]string
}

func (n noting) Set(key, value []byte) {
	*n.written = append(*n.written, string(key))
	n.Memory.Set(key, value)
}

func (n noting) Delete(key []byte) {
	*n.written = append(*n.written, string(key))
	n.Memory.Delete(key)
}

// New makes ledgers that are all peers on the same terms.
func New(t testing.TB, terms registry.Terms, specs ...Spec) []*Ledger {
	t.Helper()
	var ledgers []*Ledger
	for _, spec := range specs {
		keys, root := Validators(spec.Name)
		genesis := registry.Genesis{
			Admin: public(Key("admin")), Root: root,
			Gateways: []registry.Node{{Name: "gateway", Key: public(Key("gateway"))}},
		}
		genesis.Versions.Rules = cmp.Or(spec.Rules, broker.NewestRules)
		for _, peer := range specs {
			if _, root := Validators(peer.Name); peer.Name != spec.Name {
				genesis.Peers = append(genesis.Peers,
					registry.Peer{Name: peer.Name, Root: root, Send: terms, Accept: terms})
			}
		}
		names := []string{broker.Echo, broker.Worker}
		for name := range spec.Services {
			names = append(names, name)
		}
		slices.Sort(names)
		for _, name := range names {
			genesis.Services = append(genesis.Services,
				registry.Service{Name: name, Contract: name, Callers: []string{"*"}})
		}
		l := &Ledger{
			Name: spec.Name, State: kv.Memory{}, Keys: keys, t: t, sequences: map[txn.Session]uint64{},
			Broker: broker.New(broker.Config{
				Network: Network, Ledger: spec.Name, Contracts: spec.Services, Verifier: Verifiers(),
				Modules: wasm.NewShelf("", nil),
			}),
			Env: broker.Env{
				Time: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), Interval: time.Second, Steps: 20000, Bytes: 32 << 20,
			},
		}
		if err := l.Broker.Genesis(l.State, genesis); err != nil {
			t.Fatal(err)
		}
		ledgers = append(ledgers, l)
	}
	return ledgers
}

// Terms are the defaults for the blocks made here.
func Terms() registry.Terms { return registry.DefaultTerms(20000, 32<<20, time.Second) }

// View reads the state after the last block.
func (l *Ledger) View() *broker.View { return l.Broker.View(l.State) }

// Sign makes the next batch of the holder of Key(label).
func (l *Ledger) Sign(label string, ops ...txn.Op) []byte {
	key := Key(label)
	session := txn.Session{Signer: public(key)}
	if l.Attaches {
		session = session.Marked()
	}
	l.sequences[session]++
	batch := txn.Batch{Session: session, Sequence: l.sequences[session], Ops: ops}
	return batch.Sign(txn.Target{Network: Network, Ledger: l.Name}, key)
}

// Step makes a block of these transactions, one interval after the last.
func (l *Ledger) Step(transactions ...[]byte) Block {
	l.t.Helper()
	l.Env.Height++
	if l.Env.Clock.IsZero() {
		l.Env.Time = l.Env.Time.Add(l.Env.Interval)
	} else {
		l.Env.Clock = l.Env.Clock.Add(l.Env.Interval)
		l.Env.Time = l.View().BlockTime(l.Env.Time.UnixMilli(), l.Env.Clock, l.Env.Interval)
	}
	root := l.View().Registry().Root
	checkMoved := l.watchReceivers()
	var written []string
	making := l.Broker.Begin(noting{l.State, &written}, l.Env)
	l.Env.Doubt = broker.Doubt{}
	if l.Begun != nil {
		l.Begun(making)
	}
	block := Block{TimeMs: l.Env.Time.UnixMilli()}
	for _, raw := range transactions {
		tx, err := txn.Parse(txn.Target{Network: Network, Ledger: l.Name}, raw)
		if err == nil {
			err = making.Apply(tx)
		}
		block.Errors = append(block.Errors, err)
		if l.PartOf > 0 && len(block.Errors)%l.PartOf == 0 {
			making.Work(l.Env.Steps, l.Env.Bytes)
		}
	}
	block.Output = making.End()
	block.Written = written
	checkMoved()
	header := quorum.Header{
		Height: l.Env.Height, TimeMs: l.Env.Time.UnixMilli(), Commitment: route.Commit(block.Statements).Root(),
	}
	var err error
	if block.Attestation, err = quorum.Attest(root, l.Keys, header); err != nil {
		l.t.Fatal(err)
	}
	for batch, err := range event.Results(block.Events.Results) {
		if err != nil {
			l.t.Fatal(err)
		}
		block.Results = append(block.Results, batch.Results...)
	}
	l.Blocks = append(l.Blocks, block)
	return block
}

func (l *Ledger) run(label string, ops ...txn.Op) []event.Result {
	l.t.Helper()
	block := l.Step(l.Sign(label, ops...))
	if block.Errors[0] != nil {
		l.t.Fatal(block.Errors[0])
	}
	return block.Results
}

// Do runs a gateway's operations in a block of their own.
func (l *Ledger) Do(ops ...txn.Op) []event.Result {
	l.t.Helper()
	return l.run("gateway", ops...)
}

// Admin runs a change in a block of its own.
func (l *Ledger) Admin(change registry.Change) event.Result {
	l.t.Helper()
	return l.run("admin", txn.Op{Kind: txn.Admin, Body: change.Encode()})[0]
}

// Delivery is the segments from first to last of the route to a peer.
func (l *Ledger) Delivery(peer string, first, last uint64) []byte {
	l.t.Helper()
	view := l.View()
	var bodies [][]byte
	var segment broker.Segment
	start, _ := view.Segment(peer, first)
	for number := first; number <= last; number++ {
		var kept bool
		if segment, kept = view.Segment(peer, number); !kept {
			l.t.Fatalf("%s does not keep segment %d for %s", l.Name, number, peer)
		}
		bodies = append(bodies, segment.Body)
	}
	block := l.Blocks[segment.Height-1]
	return route.EncodeDelivery(start.Previous, bodies,
		route.Commit(block.Statements).Prove(segment.Position, block.Attestation))
}

// Pending is a delivery for each segment that the destination lacks.
func (l *Ledger) Pending(destination *Ledger) [][]byte {
	l.t.Helper()
	head, _, _ := l.View().Outgoing(destination.Name)
	receiver, _, _ := destination.View().Receiver(l.Name)
	var deliveries [][]byte
	for number := receiver.Cursor.Segment + 1; number <= head.Segment; number++ {
		deliveries = append(deliveries, l.Delivery(destination.Name, number, number))
	}
	return deliveries
}

// Receive makes a block of all that the sources have for this ledger.
func (l *Ledger) Receive(sources ...*Ledger) Block {
	l.t.Helper()
	var deliveries [][]byte
	for _, source := range sources {
		deliveries = append(deliveries, source.Pending(l)...)
	}
	block := l.Step(deliveries...)
	for _, err := range block.Errors {
		if err != nil {
			l.t.Fatalf("%s turned down an honest delivery: %v", l.Name, err)
		}
	}
	return block
}

// Outcomes are all that the ledger has applied, in order.
func (l *Ledger) Outcomes() []event.Outcome {
	l.t.Helper()
	var outcomes []event.Outcome
	for _, block := range l.Blocks {
		for outcome, err := range event.Outcomes(block.Events.Outcomes) {
			if err != nil {
				l.t.Fatal(err)
			}
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}
