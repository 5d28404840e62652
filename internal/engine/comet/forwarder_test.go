package comet

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/kv"
	"tidewater.example/ferry/internal/store"
)

type memoryState struct{ kv.Memory }

func (memoryState) Release() {}

// startForwarder runs a node's mempool and forwarder, with no consensus to empty them.
func startForwarder(t *testing.T, cfg Config, key ed25519.PrivateKey) *forwarder {
	cfg.Key, cfg.Logger = key, slog.New(slog.DiscardHandler)
	state, broker := memoryState{kv.Memory{}}, newExecutor(&cfg).broker
	if err := broker.Genesis(state, cfg.Genesis); err != nil {
		t.Fatal(err)
	}
	h, err := host.New(host.Config{
		Network: cfg.Network, Ledger: cfg.Ledger, Broker: broker, Verifiers: cfg.Verifiers,
		BlockSteps: 1000, BlockBytes: cfg.BlockBytes, Blocks: new(store.Store),
	})
	if err != nil {
		t.Fatal(err)
	}
	h.Start(host.Final{Block: &ledgerv1.Block{}, State: state}, state)
	f := &forwarder{host: h, interval: time.Millisecond, maxBytes: cfg.BlockBytes}
	f.BaseReactor, f.sessions.ctx = *p2p.NewBaseReactor("forwarder", f), t.Context()
	f.setOpen(true)
	n := newNetwork(&cfg, newLogger(t.Context(), cfg.Logger), map[string]p2p.Reactor{"FORWARDER": f})
	if err := n.start(); err != nil {
		t.Fatal(err)
	}
	dialling, done := context.WithCancel(t.Context())
	go func() {
		defer done()
		for _, peer := range n.dialled {
			n.keepConnected(t.Context(), peer)
		}
	}()
	t.Cleanup(func() {
		<-dialling.Done()
		_ = n.stop()
		f.sessions.wait()
	})
	return f
}

func TestForwarderRepairsWhatAPeerMissed(t *testing.T) {
	gateway, keys := identity.NewKey(), []ed25519.PrivateKey{identity.NewKey(), identity.NewKey()}
	cfg := *bankConfig(gateway)
	for _, key := range keys {
		cfg.Nodes = append(cfg.Nodes, Node{Name: "node", ConsensusAddress: freeAddress(t), Key: identity.Public(key)})
	}
	first := startForwarder(t, cfg, keys[0])
	admit := func(sequence uint64) []byte {
		raw := batchOf("bank", gateway, sequence, 1)
		if admission, detail := first.host.Offer(raw, ""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
			t.Fatal(admission, detail)
		}
		return raw
	}
	first.forward(admit(1), "")

	second := startForwarder(t, cfg, keys[1])
	await := func(when string, batches int) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); len(second.host.Pending()) != batches; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s, the peer has %d batches of %d", when, len(second.host.Pending()), batches)
			}
		}
	}
	await("after connecting", 1)

	first.forward(admit(2), "")
	await("after forwarding", 2)

	admit(3)
	first.forward(admit(4), "")
	await("after a gap", 4)

	second.setOpen(false)
	admit(5)
	second.setOpen(true)
	await("after catching up", 5)
}
