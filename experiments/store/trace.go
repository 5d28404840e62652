//go:build linux

package main

import (
	"bufio"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A trace is, for each block, its length in 8 bytes and then these operations, each with one or two byte strings.
const (
	opGet = iota
	opSet
	opDelete
	opEvents
)

// recorder is a state that notes what the broker does to it.
type recorder struct {
	kv.Memory
	ops []byte
}

func (r *recorder) note(op byte, first []byte) { r.ops = codec.AppendBytes(append(r.ops, op), first) }

func (r *recorder) Get(key []byte) []byte {
	r.note(opGet, key)
	return r.Memory.Get(key)
}

func (r *recorder) Set(key, value []byte) {
	r.note(opSet, key)
	r.ops = codec.AppendBytes(r.ops, value)
	r.Memory.Set(key, value)
}

func (r *recorder) Delete(key []byte) {
	r.note(opDelete, key)
	r.Memory.Delete(key)
}

// member is one ledger of a star. Its one key is its validator, admin and gateway.
type member struct {
	name     string
	key      ed25519.PrivateKey
	broker   *broker.Broker
	state    *recorder
	sequence uint64
	peers    []*member
	arriving map[uint64][][]byte // deliveries, by the height that takes them
}

func (m *member) root() route.TrustRoot {
	return quorum.Root([]ed25519.PublicKey{m.key.Public().(ed25519.PublicKey)})
}

const (
	blockSteps = 1 << 20
	blockBytes = 1 << 30
	// hopBlocks is how many blocks a segment takes to be final and delivered.
	hopBlocks = 2
)

// record runs real brokers, a hub and its peers, and writes down what the hub asks of its store. The
// hub sends and executes the same number of calls, so it does the whole work of that many.
func record(w io.Writer, shape shape) error {
	verifiers := route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}})
	answer := contract.Contract{Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
		return call.Payload[:36], nil
	}}
	members := map[string]*member{}
	add := func(name string) *member {
		config := broker.Config{
			Network: "trace", Ledger: name, Verifier: verifiers,
			Contracts: map[string]contract.Contract{"answer": answer},
		}
		members[name] = &member{
			name: name, key: identity.NewKey(), broker: broker.New(config), state: &recorder{Memory: kv.Memory{}},
			arriving: map[uint64][][]byte{},
		}
		return members[name]
	}
	hub := add("hub")
	for i := range shape.peers {
		peer := add(fmt.Sprint("peer-", i))
		hub.peers, peer.peers = append(hub.peers, peer), []*member{hub}
	}
	all := append([]*member{hub}, hub.peers...)
	services := (shape.pairs/shape.peers)/256 + 1
	for _, m := range all {
		if err := m.genesis(services); err != nil {
			return err
		}
	}

	random := rand.New(rand.NewPCG(1, 2))
	ranks := rand.NewZipf(random, 1.0001, 20, uint64(shape.pairs-1))
	payload := make([]byte, 300)
	out := bufio.NewWriter(w)
	for height := uint64(1); height <= uint64(shape.blocks); height++ {
		ops := map[*member][]txn.Op{}
		for i := range 2 * shape.calls {
			rank := int(ranks.Uint64())
			from, to := hub, hub.peers[rank%shape.peers]
			if i%2 == 1 {
				from, to = to, from
			}
			service := fmt.Sprint("app-", rank/shape.peers/256)
			ops[from] = append(ops[from], txn.Op{
				Kind: txn.Send, Service: service, Key: fmt.Sprintf("%016x", random.Uint64()),
				Peer: contract.Address{Ledger: to.name, Service: service}, Lane: uint8(rank / shape.peers),
				Body: payload,
			})
		}
		for _, m := range all {
			if err := m.makeBlock(height, ops[m], members); err != nil {
				return fmt.Errorf("%s, block %d: %w", m.name, height, err)
			}
			if m == hub {
				_, _ = out.Write(binary.BigEndian.AppendUint64(nil, uint64(len(m.state.ops)))) // Flush reports it
				_, _ = out.Write(m.state.ops)
			}
			m.state.ops = m.state.ops[:0]
		}
	}
	return out.Flush()
}

func (m *member) genesis(services int) error {
	key := registry.Key(identity.Public(m.key))
	genesis := registry.Genesis{Admin: key, Root: m.root(), Gateways: []registry.Node{{Name: "gateway", Key: key}}}
	terms := registry.DefaultTerms(blockSteps, blockBytes, time.Second)
	terms.PairCalls, terms.PairBytes, terms.RouteCalls, terms.RouteBytes = 1<<22, 1<<32, 1<<23, 1<<33
	for _, peer := range m.peers {
		genesis.Peers = append(genesis.Peers,
			registry.Peer{Name: peer.name, Root: peer.root(), Send: terms, Accept: terms})
	}
	for i := range services {
		genesis.Services = append(genesis.Services,
			registry.Service{Name: fmt.Sprint("app-", i), Contract: "answer", Callers: []string{"*"}})
	}
	return m.broker.Genesis(m.state, genesis)
}

func (m *member) makeBlock(height uint64, ops []txn.Op, members map[string]*member) error {
	target := txn.Target{Network: "trace", Ledger: m.name}
	txs := m.arriving[height]
	delete(m.arriving, height)
	for len(ops) > 0 {
		m.sequence++
		n := min(len(ops), limit.BatchOps)
		batch := txn.Batch{Session: txn.Session{Signer: identity.Public(m.key)}, Sequence: m.sequence, Ops: ops[:n]}
		txs, ops = append(txs, batch.Sign(target, m.key)), ops[n:]
	}
	block := m.broker.Begin(m.state, broker.Env{
		Height: height, Time: time.Unix(1_800_000_000+int64(height), 0), Interval: time.Second, Steps: blockSteps,
		Bytes: blockBytes,
	})
	for _, raw := range txs {
		tx, err := txn.Parse(target, raw)
		if err != nil {
			return err
		}
		if err := block.Apply(tx); err != nil {
			return err
		}
	}
	output := block.End()
	for _, section := range append([][]byte{output.Events.Results, output.Events.Outcomes, output.Events.Verdicts},
		output.Statements...) {
		m.state.note(opEvents, section)
	}

	commitment := route.Commit(output.Statements)
	attestation, err := quorum.Attest(m.root(), []ed25519.PrivateKey{m.key},
		quorum.Header{Height: height, Commitment: commitment.Root()})
	for i, segment := range output.Segments {
		arriving := members[segment.Seal.Destination].arriving
		arriving[height+hopBlocks] = append(arriving[height+hopBlocks],
			route.EncodeDelivery(segment.Previous, [][]byte{segment.Body}, commitment.Prove(i, attestation)))
	}
	return err
}
