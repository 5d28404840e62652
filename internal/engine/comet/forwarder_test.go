package comet

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/kv"
)

type memoryState struct{ kv.Memory }

func (memoryState) Release() {}

// pair is two nodes' mempools and forwarders, with no consensus to empty them.
type pair struct {
	t         *testing.T
	gateway   ed25519.PrivateKey
	cfg       *Config
	keys      [2]ed25519.PrivateKey
	listeners [2]net.Listener
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, gateway: identity.NewKey()}
	p.cfg = bankConfig(p.gateway)
	for i := range p.keys {
		p.keys[i], p.listeners[i] = identity.NewKey(), must(net.Listen("tcp", "127.0.0.1:0"))
	}
	return p
}

func (p *pair) start(self int) *shared {
	state, broker, quiet := memoryState{kv.Memory{}}, newExecutor(p.cfg).broker, slog.New(slog.DiscardHandler)
	if err := broker.Genesis(state, p.cfg.Genesis); err != nil {
		p.t.Fatal(err)
	}
	h := must(host.New(host.Config{
		Network: p.cfg.Network, Ledger: p.cfg.Ledger, Broker: broker, Verifiers: p.cfg.Verifiers, Logger: quiet,
		BlockSteps: 1000, BlockBytes: p.cfg.BlockBytes, Blocks: struct{ history.Local }{},
		Keyring: keyring.Config{Dir: p.t.TempDir()},
	}))
	h.Start(host.Final{Block: &ledgerv1.Block{}, State: state}, state)
	f := &forwarder{
		host: h, bodies: newBodies(waitingBytes(p.cfg.BlockBytes)),
		recent: must(openRecent(vfs.Default, p.t.TempDir())),
		feeds:  map[int]*feed{},
	}
	f.setOpen(true)
	var running sync.WaitGroup
	running.Go(func() {
		other := mesh.Peer{Address: p.listeners[1-self].Addr().String(), Key: identity.Public(p.keys[1-self])}
		lane := mesh.Lane{MaxMessageBytes: 2 << 20, MaxQueuedBytes: 16 << 20, Serve: f.serve}
		if err := mesh.Run(p.t.Context(), mesh.Config{
			Key: p.keys[self], Peers: live.Of(map[int]mesh.Peer{0: other}),
			Lanes: []mesh.Lane{lane}, Listener: p.listeners[self],
			Logger: quiet,
		}); err != nil {
			p.t.Error(err)
		}
	})
	p.t.Cleanup(func() {
		running.Wait()
		h.Close()
		_ = f.recent.close()
	})
	return &shared{cfg: p.cfg, host: h, forwarder: f}
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestForwarderRepairsWhatAPeerMissed(t *testing.T) {
	p := newPair(t)
	first := p.start(0)
	admit := func(sequence uint64) []byte {
		raw := batchOf("bank", p.gateway, sequence, 1)
		if admission, detail := first.host.Offer(raw, ""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
			t.Fatal(admission, detail)
		}
		return raw
	}
	first.forwarder.forward(admit(1), "", 0)

	second := p.start(1)
	has := func(batches int) func() bool { return func() bool { return len(second.host.Pending()) == batches } }
	await(t, "the peer has the batch from before it connected", has(1))

	first.forwarder.forward(admit(2), "", 0)
	await(t, "the peer has a forwarded batch", has(2))

	admit(3)
	first.forwarder.forward(admit(4), "", 0)
	await(t, "the peer has filled a gap", has(4))

	second.forwarder.setOpen(false)
	admit(5)
	second.forwarder.setOpen(true)
	await(t, "the peer has what came while it caught up", has(5))
}

func TestANodeThatIsCopyingIsSentNoTransactions(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	isSpared := func() bool {
		first.forwarder.mu.Lock()
		defer first.forwarder.mu.Unlock()
		return first.forwarder.feeds[0] != nil && first.forwarder.feeds[0].copying
	}
	forward := func(sequence uint64) hash {
		raw := batchOf("bank", p.gateway, sequence, 1)
		first.host.Offer(raw, "")
		first.forwarder.forward(raw, "", 0)
		return sha256.Sum256(raw)
	}
	second.forwarder.setOpen(false)
	second.forwarder.setCopying(true)
	await(t, "the peer has heard", isSpared)
	spared := forward(1)
	second.forwarder.setCopying(false)
	await(t, "the peer has heard again", func() bool { return !isSpared() })
	sent := forward(2)
	await(t, "the later batch has come", func() bool { return second.forwarder.bodies.get(sent).raw != nil })
	if second.forwarder.bodies.get(spared).raw != nil {
		t.Error("it was sent a batch while it copied")
	}
	second.forwarder.setOpen(true)
	await(t, "it has both", func() bool { return len(second.host.Pending()) == 2 })
}

func TestMissingTransactionsAreFetchedUnlessTooLarge(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	full := bytes.Repeat([]byte{7}, p.cfg.BlockBytes-2)
	second.forwarder.bodies.add([]byte{1}, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for name, test := range map[string]struct {
		block *content
		fits  bool
	}{
		"a full block":  {contentOf(2, []byte{1}, full, []byte{1}), true},
		"one byte more": {contentOf(2, []byte{1}, full, []byte{2}, []byte{1}), false},
	} {
		if err := first.forwarder.recent.keep(test.block); err != nil {
			t.Fatal(err)
		}
		got := second.collect(ctx, test.block.manifest, 0, p.cfg.BlockBytes, 0, 400*ms)
		if ctx.Err() != nil || (got != nil) != test.fits ||
			test.fits && !bytes.Equal(bytes.Join(got.bodies, nil), bytes.Join(test.block.bodies, nil)) {
			t.Errorf("%s: collected is %v, and the context has %v", name, got != nil, ctx.Err())
		}
	}
}

// A block waits for no transaction that is still queued on a slow link.
func TestOnlyWhatAQuorumHasReceivedHasSpread(t *testing.T) {
	const mib = 1 << 20
	f := &forwarder{
		position: 40 * mib,
		feeds:    map[int]*feed{0: {received: 9 * mib}, 1: {received: 1 * mib}, 2: {received: 5 * mib}},
	}
	f.feeds[3], f.feeds[4] = &feed{received: f.position}, &feed{received: f.position} // These are spares.
	seats := decide.Seats{Validators: 4, Own: true, Peers: []int{0, 1, 2}}
	if got := f.spread(seats); got != 5*mib+unreceivedBytes {
		t.Errorf("with one slow peer, %d bytes have spread", got)
	}
	delete(f.feeds, 0)
	if got := f.spread(seats); got != 1*mib+unreceivedBytes {
		t.Errorf("when the slow peer is needed, %d bytes have spread", got)
	}
	if got := (&forwarder{position: 40 * mib}).spread(decide.Seats{Validators: 1, Own: true}); got < 40*mib {
		t.Errorf("on a ledger of one node, %d bytes have spread", got)
	}
}

func TestAForeignGenesisGetsNoVote(t *testing.T) {
	n := &ballot{shared: &shared{cfg: bankConfig(identity.NewKey())}}
	own, other := n.cfg.Genesis.Encode(), bankConfig(identity.NewKey()).Genesis.Encode()
	for name, txs := range map[string][][]byte{"its own": {own}, "another": {other}, "none": nil, "two": {own, own}} {
		if err := n.objection(contentOf(1, txs...), nil); (err == nil) != (name == "its own") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPeerCannotHoldMuchMemoryWithFewBytes(t *testing.T) {
	held := newBodies(1 << 20)
	for i := range uint32(100_000) {
		held.add(binary.BigEndian.AppendUint32(nil, i), 0)
	}
	if count := len(held.held); count*64 > 1<<20 {
		t.Errorf("1 MiB holds %d transactions", count)
	}

	p := newPair(t)
	first, second := p.start(0), p.start(1)
	await(t, "they connect", func() bool { return len(first.forwarder.connected()) > 0 })
	first.forwarder.forward([]byte("padded"), strings.Repeat("x", 1<<20), 0)
	first.forwarder.forward([]byte("plain"), "relay-0", 0)
	await(t, "both have arrived", func() bool {
		return second.forwarder.bodies.get(sha256.Sum256([]byte("plain"))).raw != nil
	})
	if second.forwarder.bodies.get(sha256.Sum256([]byte("padded"))).raw != nil {
		t.Error("six bytes keep a message of 1 MiB")
	}
}

// The first request gets one small transaction every 50 ms. Only a second request gets the rest.
func TestADripOfTransactionsPutsOffNoRequest(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	var txs [][]byte
	for i := range uint32(4000) {
		txs = append(txs, binary.BigEndian.AppendUint32(nil, i))
	}
	block := contentOf(2, txs...)
	await(t, "they connect", func() bool { return len(second.forwarder.connected()) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var dripping sync.WaitGroup
	dripping.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			time.Sleep(50 * time.Millisecond)
			if second.forwarder.bodies.add(txs[i], 0); i == 3 {
				must(0, first.forwarder.recent.keep(block))
			}
		}
	})
	if second.collect(ctx, block.manifest, 0, p.cfg.BlockBytes, 0, 400*ms) == nil {
		t.Error("it never asked again")
	}
	cancel()
	dripping.Wait()
}

// A large body that has just been sent is not sent again when asked for, so a block would wait for seconds.
func TestAFaultyPeersJunkDoesNotCrowdOutWhatTheMempoolTook(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	raw := batchOf("bank", p.gateway, 1, 1)
	for _, node := range []*shared{first, second} {
		held := node.forwarder.bodies
		held.add(make([]byte, held.maxBytes), 0)
	}
	await(t, "the link is up", func() bool { return len(first.forwarder.connected()) == 1 })
	if admission, detail := first.host.Offer(raw, ""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		t.Fatal(admission, detail)
	}
	first.forwarder.forward(raw, "", 0)
	for _, node := range []*shared{first, second} {
		await(t, "it has the body", func() bool { return node.forwarder.bodies.get(sha256.Sum256(raw)).raw != nil })
	}
}
