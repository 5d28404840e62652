// Package sighting keeps the latest attestations that a node has seen of its ledger's peers, and shows each
// peer its own. A peer whose disks went back in time learns that from them, before it signs a second history.
// Data from before a rotation can check only what the validators of its time signed, so nodes also leave the last
// block of each earlier set with their peers.
//
// The book is written within a second of each change. A node that lacks an entry borrows it from the ledger's other
// nodes, and meanwhile says that it has taken more than it can show.
package sighting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// keptRoots is how many of a peer's trust roots have an entry. Handovers stand for the earlier ones.
	keptRoots = 8
	// writeGap follows each write, which costs as much as a small block.
	writeGap = time.Second
)

// Config may be left zero, for a book that lives in memory and answers nobody.
type Config struct {
	File string
	// Ledger is this node's, and Siblings are its other nodes.
	Ledger   string
	Siblings []ledger.Node
	// LedgersOf names the ledgers that list a node with this key. Any member can list another's.
	LedgersOf func(identity.PublicKey) []string
	// Incoming returns the ledger's end of each route to it, and fails while the node has no state. The host sets it.
	Incoming func() ([]route.Receiver, error)
	// Hear, if set, gets members' records that the ledger could not take, since they say where its witnesses are.
	Hear func(untrusted [][]byte)
	// Keepers, if set, lists the nodes with which this one, under Key, leaves its ledger's handovers.
	Keepers func() []ledger.Node
	Key     ed25519.PrivateKey
}

// Book is safe for concurrent use.
type Book struct {
	config Config
	logger *slog.Logger

	mu sync.Mutex
	// byPeer has each peer's entries, oldest first.
	byPeer  map[string][]entry
	changed bool
	// unwritten is raised with changed, and published with each block.
	unwritten, published wake.Signal
	// rotations are the heights of this ledger's own, and rotated is raised when there are more.
	rotations []uint64
	rotated   wake.Signal

	// keeping is held while a list of handovers is replaced.
	keeping sync.Mutex
	// longest is the size of the longest list so far.
	longest atomic.Int64
	// reading has a semaphore for each ledger, which is held while its lists are read.
	reading sync.Map
}

// entry is the attestation of the last segment that was seen under one trust root.
type entry struct {
	Root        []byte `json:"root"`
	Segment     uint64 `json:"segment"`
	Attestation []byte `json:"attestation"`
}

// Open reads the file. One that is damaged gives an empty book.
func Open(config Config, logger *slog.Logger) *Book {
	b := &Book{
		config: config, logger: logger,
		rotated: wake.NewSignal(), unwritten: wake.NewSignal(), published: wake.NewSignal(),
	}
	stored, err := os.ReadFile(config.File)
	if err == nil {
		err = json.Unmarshal(stored, &b.byPeer)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read what was last seen of other ledgers", "file", config.File, "error", err)
	}
	if err != nil || b.byPeer == nil {
		b.byPeer = map[string][]entry{}
	}
	b.measureLists()
	return b
}

// Note takes a delivery that a root has been found to attest. It keeps none of the delivery's memory.
func (b *Book) Note(root route.TrustRoot, delivery *route.Heading) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e, segment := b.entryOf(delivery.Seal.Source, root), delivery.Seal.Head.Segment; segment > e.Segment {
		e.Segment, e.Attestation = segment, bytes.Clone(delivery.Proof.Attestation)
		b.markChanged()
	}
}

// entryOf finds or makes an entry. It needs the lock, as markChanged does.
func (b *Book) entryOf(peer string, root route.TrustRoot) *entry {
	entries := b.byPeer[peer]
	at := slices.IndexFunc(entries, func(e entry) bool { return bytes.Equal(e.Root, root.Data) })
	if at < 0 {
		entries = append(entries[max(0, len(entries)+1-keptRoots):], entry{Root: bytes.Clone(root.Data)})
		b.byPeer[peer], at = entries, len(entries)-1
	}
	return &entries[at]
}

func (b *Book) markChanged() {
	b.changed = true
	wake.Raise(b.unwritten)
}

func (b *Book) attestationsOf(peer string) (attestations [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.byPeer[peer] {
		attestations = append(attestations, e.Attestation)
	}
	return attestations
}

// Run keeps the file up to date until ctx ends, and once more then.
func (b *Book) Run(ctx context.Context) {
	for stopping := b.config.File == ""; !stopping; wake.Sleep(ctx, writeGap) {
		select {
		case <-b.unwritten:
		case <-ctx.Done():
			stopping = true
		}
		if err := b.write(); err != nil {
			b.logger.Warn("cannot record what was last seen of other ledgers", "error", err)
		}
	}
}

func (b *Book) write() error {
	b.mu.Lock()
	if !b.changed {
		b.mu.Unlock()
		return nil
	}
	encoded, _ := json.Marshal(b.byPeer) // every field has a type that marshals
	b.changed = false
	b.mu.Unlock()
	err := files.Replace(vfs.Default, b.config.File, encoded)
	if err != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.markChanged()
	}
	return err
}
