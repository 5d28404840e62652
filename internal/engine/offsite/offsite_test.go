package offsite

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// history is one node's chain, with the keys of all four validators.
type history struct {
	*testing.T
	folder
	dir    string
	node   ed25519.PrivateKey
	keys   []ed25519.PrivateKey
	root   route.TrustRoot
	blocks *store.Store
	last   *ledgerv1.Block
	// stating, if set, is a statement for each new block.
	stating []byte
	// afterMs is added to each new block's time.
	afterMs int64
	// logs are each new block's.
	logs []byte
}

func (h *history) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func newHistory(t *testing.T) *history {
	node := identity.NewKey()
	h := &history{T: t, dir: t.TempDir(), node: node}
	a, err := archive.Open(archive.Config{
		Dir: h.dir, Network: "test", Ledger: "port", Key: node, Nodes: []identity.PublicKey{identity.Public(node)},
	})
	h.must(err)
	h.Site = &Site{Recovery: a.Recovery(), Network: "test", Ledger: "port"}
	h.keys, h.root = newValidators()
	return h.rival()
}

func newValidators() ([]ed25519.PrivateKey, route.TrustRoot) { return newSeats(4) }

func newSeats(count int) (keys []ed25519.PrivateKey, _ route.TrustRoot) {
	var public []ed25519.PublicKey
	for range count {
		keys = append(keys, identity.NewKey())
		public = append(public, keys[len(keys)-1].Public().(ed25519.PublicKey))
	}
	return keys, comet.Root(public)
}

// rival is an empty node of the same ledger.
func (h *history) rival() *history {
	other := *h
	var err error
	other.last = nil
	other.blocks, err = store.Open(h.TempDir(), store.Options{})
	h.must(err)
	h.Cleanup(func() { h.must(other.blocks.Close()) })
	return &other
}

// add makes a block that sets the state's one key, and has so many validators copy it before it is attested.
func (h *history) add(value string, copies int) {
	h.addCopied(value, func(b Block) {
		for _, key := range h.keys[:copies] {
			h.must(h.putBlock(h.Context(), key, b))
		}
	})
}

func (h *history) addCopied(value string, copyIt func(Block)) {
	draft := h.blocks.Begin()
	draft.Set([]byte("key"), []byte(value))
	record := &ledgerv1.Block{Height: draft.Height(), TimeUnixMs: h.generation.VouchedMs + int64(draft.Height())<<12}
	record.TimeUnixMs, record.Logs = record.TimeUnixMs+h.afterMs, h.logs
	var previous route.Hash
	if h.last != nil {
		previous = event.CommitmentOf(h.last)
	}
	if h.generation.BeginsAt(record.Height) {
		record.Statements = [][]byte{h.generation.Statement("test", "port")}
	}
	if h.stating != nil {
		record.Statements = append(record.Statements, h.stating)
	}
	record.Statements = append(record.Statements,
		catchup.StateStatement("test", "port", record.GetHeight(), draft.Digest(),
			event.Report(previous, record), route.Seed{}))
	record.Attestation = catchup.Note(h.root, h.last)
	copyIt(Block{Record: record, Writes: draft.Writes()})
	draft.Seal()
	h.must(h.blocks.Commit(record))
	header := quorum.Header{Height: record.Height, TimeMs: record.TimeUnixMs, Commitment: event.CommitmentOf(record)}
	signatures := map[int][]byte{}
	for _, key := range h.keys {
		signatures[Seat{h.root, key}.position()] = header.Sign(h.root, key)
	}
	record.Attestation = comet.Attest(h.root, header, signatures)
	h.must(h.blocks.Attest(record))
	h.last = record
}

func (h *history) export() *store.Export {
	state, err := h.blocks.Export(h.last.Height)
	h.must(err)
	return state
}

func (h *history) checkpoint(signers int) {
	state := h.export()
	defer state.Release()
	for _, key := range h.keys[:signers] {
		h.must(h.putCheckpoint(h.Context(), attempt{Seat{h.root, key}, h.last, state, h.Readers()}))
	}
}

func (r *Reader) Rebuild(path string, signed Signed) (Rebuilt, error) {
	return r.RebuildThen(path, signed, func(Rebuilt, *store.Store) error { return nil })
}

func (h *history) wantRebuilt(marked *ledgerv1.Block, checkpoint uint64, value string) {
	h.Helper()
	reader, err := Read(h.Context(), *h.Site, attest.NewVerifiers(), []route.TrustRoot{h.root})
	h.must(err)
	path := h.TempDir()
	done, err := reader.Rebuild(path, func(_ uint64, commitment route.Hash) bool {
		return marked != nil && commitment == event.CommitmentOf(marked)
	})
	h.must(errors.Join(err, done.Doubt))
	blocks, err := store.Open(path, store.Options{})
	h.must(err)
	defer blocks.Close()
	state := blocks.Final()
	defer state.Release()
	if got := string(state.Get([]byte("key"))); got != value || done.Checkpoint != checkpoint {
		h.Fatalf("rebuilt %q from checkpoint %d, want %q from %d", got, done.Checkpoint, value, checkpoint)
	}
}

func TestTheLastBlockNeedsAnHonestValidatorOrAWatermark(t *testing.T) {
	h := newHistory(t)
	h.add("first", 3)
	h.add("second", 2)
	h.wantRebuilt(nil, 0, "second")
	h.add("third", 1)
	other := func(_ uint64, commitment route.Hash) bool { return commitment != event.CommitmentOf(h.last) }
	done, err := h.read(h.root).Rebuild(t.TempDir(), other)
	if done.Height != 2 || !errors.Is(done.Doubt, errUnproved) {
		t.Errorf("with one copy, it rebuilt %+v: %v", done, err)
	}
	h.wantRebuilt(h.last, 0, "third")
}

func TestAReadingIsConfirmedOnlyIfTheArchiveStillEndsWithItsBlock(t *testing.T) {
	for change, makeIt := range map[string]func(h, rival *history){
		"nothing":                    func(_, _ *history) {},
		"a lone copy of the next":    func(h, _ *history) { h.add("third", 1) },
		"the next block":             func(h, _ *history) { h.add("third", 3) },
		"only a later checkpoint":    func(h, _ *history) { h.add("third", 0); h.checkpoint(2) },
		"only a much later block":    func(h, _ *history) { h.add("third", 0); h.add("fourth", 3) },
		"another result of the last": func(_, rival *history) { rival.add("mended", 4) },
		"a later generation":         func(h, _ *history) { h.recover(); h.add("third", 3) },
	} {
		h := newHistory(t)
		rival := h.rival()
		rival.add("first", 0)
		h.add("first", 3)
		h.add("second", 2)
		done, err := h.rebuild(h.read(h.root))
		h.must(errors.Join(err, done.Doubt))
		makeIt(h, rival)
		if got := h.read(h.root).Confirms(done); got != (change == "nothing") {
			t.Errorf("after the archive has gained %s, it confirms the reading: %v", change, got)
		}
	}
}

func TestOneValidatorForgesNoCheckpointBlockOrGeneration(t *testing.T) {
	h := newHistory(t)
	liar := h.rival()
	for _, value := range []string{"first", "second"} {
		h.add(value, 4)
		liar.add(value, 0)
	}
	h.checkpoint(2)
	h.add("third", 4)
	h.add("fourth", 4)
	// Its copy replaces its true one, under the true statements.
	liar.add("third", 0)
	draft := liar.blocks.Begin()
	draft.Set([]byte("key"), []byte("forged"))
	forged := catchup.Alias(h.last)
	h.must(h.putBlock(t.Context(), h.keys[0], Block{Record: forged, Writes: draft.Writes()}))
	draft.Abandon()
	liar.add("forged", 0)
	liar.checkpoint(1)
	liar.generation = generation.Generation{Number: 1, Height: 4, Commitment: event.CommitmentOf(liar.last)}
	liar.add("forged again", 1)
	liar.checkpoint(1)
	h.wantRebuilt(nil, 2, "fourth")
}

func TestAVouchLeavesAHigherCheckpointBehind(t *testing.T) {
	h := newHistory(t)
	left := h.rival()
	for _, value := range []string{"first", "second"} {
		h.add(value, 3)
		left.add(value, 0)
	}
	for range 4 {
		left.add("false", 3)
	}
	left.checkpoint(3)
	h.generation = generation.Generation{
		Number: 1, Height: 2, Commitment: event.CommitmentOf(h.last), VouchedMs: left.last.TimeUnixMs,
	}
	h.add("true", 3)
	h.wantRebuilt(nil, 0, "true")
}

func TestOnlyTwoCheckpointsAndTheBlocksOfUnarchivedSpansAreKept(t *testing.T) {
	h := newHistory(t)
	const archived = 3
	var keepers []*Keeper
	for range 2 {
		keepers = append(keepers, NewKeeper(Config{
			Site: *h.Site, Store: h.blocks, Verifiers: attest.NewVerifiers(), Trouble: func(string) {},
			Archived: func() uint64 { return archived }, Logger: slog.New(slog.DiscardHandler),
			Metrics: NewMetrics(prometheus.NewRegistry()),
		}))
	}
	for height := 1; height <= 9; height++ {
		h.add(fmt.Sprint(height), 3)
		for i, k := range keepers {
			// Blocks that weigh enough make a checkpoint due, and others do not.
			if k.schedule.blocks, k.schedule.weight = 1, blockWeight; height%3 == 0 {
				k.schedule.weight = leastWeight
			}
			if height >= 3 {
				k.attempt(t.Context(), attempt{Seat{h.root, h.keys[i]}, h.last, h.export(), k.Readers()})
			}
		}
	}
	manifests, heights, err := h.manifests(t.Context())
	h.must(err)
	chunks, _ := filepath.Glob(filepath.Join(h.dir, "*/*/s*/*"))
	copies, _ := filepath.Glob(filepath.Join(h.dir, "*/*/b*/*"))
	if !slices.Equal(heights, []uint64{9, 6}) || len(chunks) != 2 || len(copies) != 3*(9-archived) {
		t.Errorf("the archive has the manifests %v, %d chunks and %d copies", manifests, len(chunks), len(copies))
	}
	h.wantRebuilt(nil, 9, "9")
}
