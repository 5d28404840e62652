package comet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest"
	cometattest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func bankConfig(gateway ed25519.PrivateKey) *Config {
	root := func() route.TrustRoot {
		return cometattest.Root([]ed25519.PublicKey{identity.NewKey().Public().(ed25519.PublicKey)})
	}
	cfg := &Config{
		Network: "test", Ledger: "bank", Verifiers: attest.NewVerifiers(), Interval: time.Second, BlockSteps: 10,
		BlockBytes: 1 << 20,
	}
	terms := registry.DefaultTerms(1000, cfg.BlockBytes, cfg.Interval)
	cfg.Genesis = registry.Genesis{
		Admin: registry.Key(identity.Public(identity.NewKey())), Root: root(),
		Peers:    []registry.Peer{{Name: "port", Root: root(), Send: terms, Accept: terms}},
		Services: []registry.Service{{Name: "pay", Contract: "echo"}},
		Gateways: []registry.Node{{Name: "gateway", Key: registry.Key(identity.Public(gateway))}},
	}
	return cfg
}

func batchOf(ledger string, key ed25519.PrivateKey, sequence uint64, calls int) []byte {
	batch := txn.Batch{Session: txn.Session{Signer: identity.Public(key)}, Sequence: sequence}
	for i := range calls {
		batch.Ops = append(batch.Ops, txn.Op{
			Kind: txn.Send, Service: "pay", Key: fmt.Sprint(sequence, "-", i),
			Peer: contract.Address{Ledger: "port", Service: "pay"},
		})
	}
	return batch.Sign(txn.Target{Network: "test", Ledger: ledger}, key)
}

func contentOf(height int64, txs ...[]byte) *content {
	var ids []hash
	for _, tx := range txs {
		ids = append(ids, sha256.Sum256(tx))
	}
	empty := newManifest(height, time.Unix(1_800_000_000+height, 0), broker.Proposal{}, encodedRiders{})
	return &content{empty.extended(ids, false), txs}
}

// runBlocks executes the genesis and then the blocks on a new store.
func runBlocks(t *testing.T, cfg *Config, blocks ...[][]byte) (results []*executed) {
	s, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var last *ledgerv1.Block
	for i, txs := range slices.Concat([][][]byte{{cfg.Genesis.Encode()}}, blocks) {
		block, err := newExecutor(cfg).execute(s.Begin(), last, contentOf(int64(i+1), txs...))
		if err != nil {
			t.Fatal(err)
		}
		block.draft.Seal()
		last, results = block.record, append(results, block)
	}
	return results[1:]
}

// Promise 4: whatever a proposer puts in a block, only what an honest one could have put there has any effect.
func TestHostileTransactionsChangeNothing(t *testing.T) {
	gateway := identity.NewKey()
	cfg := bankConfig(gateway)
	first, second, third := batchOf("bank", gateway, 1, 4), batchOf("bank", gateway, 2, 4),
		batchOf("bank", gateway, 3, 4)
	altered := slices.Clone(second)
	altered[len(altered)-1] ^= 1
	seal := route.Seal{Network: "test", Source: "port", Destination: "bank", Head: route.Cursor{Segment: 1}}
	unattested := route.EncodeDelivery(route.Hash{}, [][]byte{{}},
		route.Commit([][]byte{seal.Statement()}).Prove(0, []byte("signed")))
	junk := [][]byte{
		nil, {0}, cfg.Genesis.Encode(), altered, unattested, first[:len(first)/2],
		batchOf("bank", identity.NewKey(), 1, 1), batchOf("port", gateway, 2, 1), batchOf("bank", gateway, 9, 1),
	}

	// The third batch is past the first block's ten steps, and runs when it is sent again.
	honest := runBlocks(t, cfg, [][]byte{first, second}, [][]byte{third}, nil, nil)
	hostile := runBlocks(t, cfg,
		slices.Concat([][]byte{second, first, first}, junk, [][]byte{second, third}),
		slices.Concat(junk, [][]byte{first, third}), junk, [][]byte{third})
	for i := range honest {
		if event.CommitmentOf(honest[i].record) != event.CommitmentOf(hostile[i].record) ||
			!slices.Equal(honest[i].record.GetResults(), hostile[i].record.GetResults()) {
			t.Errorf("block %d differs", i+2)
		}
	}
	if got, want := hostile[0].skipped, len(junk)+3; got != want || honest[1].record.GetSteps() != 4 {
		t.Errorf("skipped %d transactions, want %d; the next block took %d steps", got, want,
			honest[1].record.GetSteps())
	}
}

// Validators sign the commitment, so it must differ wherever they would publish something different.
func TestCommitmentCoversLogsAndErrorTexts(t *testing.T) {
	gateway := identity.NewKey()
	cfg := bankConfig(gateway)
	cfg.Genesis.Services[0].Contract = "note"
	seen := map[route.Hash]string{}
	for name, send := range map[string]func(contract.Context, contract.Call) error{
		"one log":       func(ctx contract.Context, _ contract.Call) error { ctx.Log([]byte("a")); return nil },
		"another log":   func(ctx contract.Context, _ contract.Call) error { ctx.Log([]byte("b")); return nil },
		"one error":     func(contract.Context, contract.Call) error { return errors.New("a") },
		"another error": func(contract.Context, contract.Call) error { return errors.New("b") },
	} {
		cfg.Contracts = map[string]contract.Contract{"note": {Send: send}}
		commitment := event.CommitmentOf(runBlocks(t, cfg, [][]byte{batchOf("bank", gateway, 1, 1)})[0].record)
		if other, same := seen[commitment]; same {
			t.Errorf("%s and %s have one commitment", name, other)
		}
		seen[commitment] = name
	}
}

// A parsed batch can be a hundred times its bytes, and anyone can sign one. Held all at once, a decided
// block of them would exhaust every node's memory.
func TestABlocksBatchesAreNotAllHeldAtOnce(t *testing.T) {
	cfg := bankConfig(identity.NewKey())
	s, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	e := newExecutor(cfg)
	var parsed []weak.Pointer[txn.Tx]
	parse := e.parse
	e.parse = func(raw []byte) (*txn.Tx, error) {
		if runtime.GC(); len(parsed) > 1 && parsed[0].Value() != nil {
			t.Error("the first batch is still held when the third is parsed")
		}
		tx, err := parse(raw)
		parsed = append(parsed, weak.Make(tx))
		return tx, err
	}
	for i, txs := range [][][]byte{
		{cfg.Genesis.Encode()}, slices.Repeat([][]byte{batchOf("bank", identity.NewKey(), 1, 1)}, 3),
	} {
		draft := s.Begin()
		if _, err := e.execute(draft, nil, contentOf(int64(i+1), txs...)); err != nil {
			t.Fatal(err)
		}
		draft.Seal()
	}
	if len(parsed) != 3 {
		t.Errorf("%d batches were parsed", len(parsed))
	}
}
