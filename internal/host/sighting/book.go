// Package sighting keeps the latest attestations that a node has seen of its ledger's peers, and shows each
// peer its own. A peer whose disks went back in time learns that from them, before it signs a second history.
//
// They come in two ways. Each delivery has one: the book of those is written within a second, and a node that missed
// one borrows it from its siblings. And each node leaves its own ledger's with two peers, its keepers, so that a block
// is seen even if nothing is relayed. A node that has neither still says which segment its ledger has taken.
package sighting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// keptRoots is how many of a peer's trust roots have an entry. Handovers stand for the earlier ones.
const keptRoots = 8

// Config may be left zero, for a book that lives in memory and answers nobody.
type Config struct {
	File string
	// Ledger and Key are this node's, and Siblings are the ledger's other nodes.
	Ledger   string
	Siblings *ledger.List
	Key      ed25519.PrivateKey
	// LedgersOf names the ledgers that list a node with this key. Any member can list another's.
	LedgersOf func(identity.PublicKey) []string
	// IsAdded, if set, reports whether a record is a peer's, is later than the one that is known here, and has a node
	// with this key.
	IsAdded func(peer string, key identity.PublicKey, untrusted []byte) bool
	// Incoming returns the ledger's end of the routes from some peers. Moved names those for which that may have
	// changed since it returned a mark, and all for the zero mark. Both fail while the node has no state. The host sets
	// them.
	Incoming func(peers ...string) ([]route.Receiver, error)
	Moved    func(since route.Hash) (peers []string, mark route.Hash, err error)
	// Settlement, if set, returns nil unless the ledger has settled with a peer, and else one change that did so. The
	// host sets it.
	Settlement func(peer string) []byte
	// Hear, if set, gets members' records that the ledger could not take, since they say where its witnesses are.
	Hear func(untrusted [][]byte)
	// Keepers, if set, lists the peers that may keep this ledger's handovers, best first. Each is this node's share of
	// that peer's nodes.
	Keepers func() [][]ledger.Node
	// Shelves says that the ledger can be restored from an archive. If it has one, the host sets Shelf.
	Shelves bool
	Shelf   *archive.Recovery
	// IsUnheard, if set, reports whether the node still doubts a peer. The host sets it.
	IsUnheard func(peer string) bool
	// Weigh, if set, judges attestations that a witness holds of this ledger. It fails unless it has those blocks.
	Weigh func(ctx context.Context, source string, untrusted [][]byte) error
	// AskForDismissal, if set, puts one question for IsDismissed. It calls heard when there is nobody left to wait
	// for, and as it judges one. The last call counts. The host sets Registry, by which that is checked.
	AskForDismissal func(ctx context.Context, own *registry.Registry, heard func(dismissed bool))
	Registry        func() (*registry.Registry, error)
	// Rounds, if set, are those of these questions. The book breaks them when the node stands still or ends.
	Rounds *Rounds
	// StandsAlone, if set, reports whether the ledger is fenced, so that no work need wait for that question.
	StandsAlone func() bool
	// IsWitness, if set, is false unless the node can show that no recovery has replaced it. With lately, it goes by
	// its last look, and does not wait.
	IsWitness func(ctx context.Context, lately bool) bool
	// AskSource is set with it. It puts that question to all of a peer's nodes, and also calls assured once a quorum of
	// them have denied a settlement. NodesOf lists them, with that quorum. Both get the root of the peer's route.
	AskSource func(
		ctx context.Context, own *registry.Registry, peer string, root route.TrustRoot, heard func(dismissed bool),
		assured func(),
	)
	NodesOf func(peer string, root route.TrustRoot) (nodes []ledger.Node, quorum int)
	// PermitRelay fails unless the node serves, and the caller is a relay. Released is raised when a delivery need wait
	// no longer. The host sets them.
	PermitRelay func(context.Context) error
	Released    chan struct{}
	// Serves, which the host sets, is false while the node is catching up or cut off.
	Serves func() bool
	// Proceed, if set, gets the names of witnesses that the node is not to wait for.
	Proceed func(without []string) error
	// IsOwn, if set, says whether a key is of the ledger's gateways or admins. The host adds those in its state.
	IsOwn func(identity.PublicKey) bool
}

// Book is safe for concurrent use.
type Book struct {
	config Config
	logger *slog.Logger

	mu sync.Mutex
	// byPeer has each peer's entries, oldest first, and changed has those of the peers that the file lacks.
	byPeer, changed map[string][]entry
	// unwritten is raised with changed, and the other two with each block that may have taken a delivery.
	unwritten, published, writable wake.Signal

	own          own
	vigil        vigil
	standInAfter time.Duration
	// kept has the last height that each keeper's node has taken, by its key.
	kept sync.Map
	// settlements has those that have been found, by peer.
	settlements sync.Map
	// behind is set while the node knows that its state is not its ledger's last.
	behind atomic.Bool
	// starting is set until the node knows whom it doubts.
	starting atomic.Bool

	// keeping is held while a list of handovers is replaced.
	keeping sync.Mutex
	// unshelved is raised whenever one is.
	unshelved wake.Signal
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
	// Lead is that of the peer's source, so that a restart does not make its old seals look fresh.
	Lead time.Duration `json:"lead_ns,omitempty"`
}

// Open reads the file, as far as any damage.
func Open(config Config, logger *slog.Logger) *Book {
	b := &Book{config: config, logger: logger}
	b.unwritten, b.published, b.writable = wake.NewSignal(), wake.NewSignal(), wake.NewSignal()
	b.own.untold, b.standInAfter = wake.NewSignal(), standInAfter
	byPeer, err := readBook(config.File)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read all that was last seen of other ledgers", "file", config.File, "error", err)
	}
	b.byPeer, b.changed = byPeer, map[string][]entry{}
	b.unshelved = wake.NewSignal()
	wake.Raise(b.unshelved)
	b.vigil.ctx, b.vigil.end = context.WithCancel(context.Background())
	b.vigil.sources, b.vigil.woke, b.vigil.ran = map[string]*source{}, time.Now(), time.Now()
	for peer, entries := range byPeer {
		s := b.vigil.sourceOf(peer)
		for _, e := range entries {
			s.lead = max(s.lead, e.Lead)
		}
	}
	b.measureLists()
	return b
}

// SetBehind says whether the node knows of blocks that its state lacks. Its word then clears no peer.
func (b *Book) SetBehind(is bool) { b.behind.Store(is) }

// SetStarting says whether the node has yet to finish its start. Until then it tells no keeper anything.
func (b *Book) SetStarting(is bool) {
	if was := b.starting.Swap(is); was && !is {
		b.own.mu.Lock()
		defer b.own.mu.Unlock()
		if b.own.latest != nil {
			wake.Raise(b.own.untold)
		}
	}
}

// Note takes a delivery that a root has been found to attest. It keeps none of the delivery's memory.
func (b *Book) Note(root route.TrustRoot, delivery *route.Heading) {
	lead := b.vigil.leadOf(delivery.Seal.Source)
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entryOf(delivery.Seal.Source, root)
	entries := b.byPeer[delivery.Seal.Source]
	for i := range entries {
		if entries[i].Lead != lead {
			entries[i].Lead = lead
			b.markChanged(delivery.Seal.Source)
		}
	}
	if segment := delivery.Seal.Head.Segment; segment > e.Segment {
		e.Segment, e.Attestation = segment, bytes.Clone(delivery.Proof.Attestation)
		b.markChanged(delivery.Seal.Source)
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

func (b *Book) markChanged(peer string) {
	b.changed[peer] = b.byPeer[peer]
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
