package process

import (
	"context"
	"crypto"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// askArchiveEvery is short, since the other nodes refuse only until they have heard that this one is listed.
	askArchiveEvery = 250 * time.Millisecond
	// askAgainAfter is for a node that has missed a move though it never stopped answering.
	askAgainAfter = 10 * time.Minute
)

// errArchiveMoved ends the run of a node that is to start afresh with another archive.
var errArchiveMoved = errors.New("its ledger's archive has moved")

// ownLedger has the present nodes.
func (p *process) ownLedger() directory.Ledger {
	own := directory.Of(p.Network, p.Ledger).KeptIn(p.Layout)
	own.Nodes = p.place().Ledger.Nodes
	return own
}

// askSiblings is for a node that does not serve yet.
func (p *process) askSiblings(ctx context.Context) (directory.Archive, error) {
	own := p.ownLedger()
	own.Held = comet.KeysIn(p.Layout.SigningKeys(p.Ledger, p.Index))
	own.Nodes = slices.DeleteFunc(slices.Clone(own.Nodes), func(node netfile.Node) bool { return node.Name == p.Name })
	return directory.AskArchive(ctx, own, p.PrivateKey)
}

// mustAsk reports whether the node would otherwise start with no archive, drop the fence of a ledger that it joins, or
// use a bucket of which its operator has named a copy.
func (p *process) mustAsk(note archiveNote, has bool) bool {
	file := settingsOf(p.Ledger)
	isEmpty := !netfile.Has(p.Layout.Watermark(p.Name)) && storedGeneration(p).IsZero()
	switch {
	case len(p.Ledger.Nodes) == 1:
		return false
	case has:
		return isEmpty && note.isContradictedBy(file)
	case file.Place == netfile.WithheldArchive:
		return true
	}
	return isEmpty && note.isNews(file) && !file.OffSite && p.Ledger.Traits().Consensus && !p.isFounder()
}

func (p *process) isFounder() bool {
	return slices.ContainsFunc(comet.KeysIn(p.Layout.SigningKeys(p.Ledger, p.Index)), func(key crypto.Signer) bool {
		return slices.Contains(p.Ledger.Validators, identity.Public(key))
	})
}

// learnArchive comes before a node's start. It keeps any answer of the other nodes, so that the node can later start
// without them.
func (p *process) learnArchive(ctx context.Context) error {
	note, has, err := p.notedArchive()
	for warned := time.Now(); err == nil && p.mustAsk(note, has); wake.Sleep(ctx, askArchiveEvery) {
		theirs, unanswered := p.askSiblings(ctx)
		if unanswered == nil {
			if note.Archive = theirs; theirs.OffSite {
				note.Heeded = settingsOf(p.Ledger)
			}
			err = p.keepArchive(note)
			break
		}
		if err = ctx.Err(); time.Since(warned) > 10*time.Second {
			const reason = "it waits for the other nodes to say where the archive is; if none has data, restore the " +
				"ledger first"
			warned = time.Now()
			p.Waiting(reason)
			p.Logger.Warn(reason, "error", unanswered)
		}
	}
	if err != nil {
		return err
	}
	if err := p.settleArchive(); err != nil {
		return err
	}
	return p.askForStore(ctx)
}

// askForStore is for a node whose note lists no store of its own. It cannot start with that, and so would never come
// to follow the others.
func (p *process) askForStore(ctx context.Context) error {
	note, _, err := p.notedArchive()
	if err != nil || p.at(note.Settings).chooseStore(new(archive.Config)) == nil {
		return err
	}
	theirs, _ := p.askSiblings(ctx) // With no answer, the start goes on to say what the node lacks.
	if !theirs.Supersedes(note.Archive) {
		return nil
	}
	note.take(theirs, p.Ledger)
	return p.keepArchive(note)
}

// placement is a running CometBFT node's host.Placement. It is safe for concurrent use.
type placement struct {
	p *process
	// restart ends the node's run, and rejoined is raised whenever the node begins to answer.
	restart  context.CancelCauseFunc
	rejoined wake.Signal
	// claimed is the latest edition of which a sibling has told.
	claimed atomic.Uint64

	mu   sync.Mutex
	note archiveNote
}

func openPlacement(p *process, restart context.CancelCauseFunc) (*placement, error) {
	note, _, err := p.notedArchive()
	if note = note.with(settingsOf(p.Ledger), false); err == nil {
		err = p.markMoved(note)
	}
	return &placement{p: p, restart: restart, rejoined: wake.NewSignal(), note: note}, err
}

func (pl *placement) Archive() *memberv1.Archive {
	pl.mu.Lock()
	defer pl.mu.Unlock()
	return pl.note.Message()
}

func (pl *placement) Bind() error {
	return pl.change(func(note *archiveNote) { note.Bound = true })
}

func (pl *placement) Check(ctx context.Context, to *memberv1.Archive) error {
	moved := pl.p.at(directory.ArchiveOf(to).Settings)
	if !moved.Ledger.HasBucket() {
		return errors.New("it is no bucket")
	}
	site, err := moved.openSite()
	if err != nil {
		return err
	} else if err := site.Archive().Fences(ctx); err != nil {
		return err
	}
	return pl.p.openings().CheckKept(ctx, site)
}

func (p *process) openings() *offsite.Openings {
	return &offsite.Openings{Disk: vfs.Default, Dir: p.Layout.NodeState(p.Name)}
}

// errOvertakenMove lets only one of two moves that overlap get a quorum, since they give the same edition.
var errOvertakenMove = errors.New("another move of the archive has reached it first")

func (pl *placement) Move(to *memberv1.Archive) (overtaken error) {
	err := pl.change(func(note *archiveNote) {
		if next := directory.ArchiveOf(to); next.Edition != note.Edition {
			note.take(next, pl.p.Ledger)
		} else if next.Settings != note.Settings {
			overtaken = errOvertakenMove
		}
	})
	return errors.Join(err, overtaken)
}

// take adds the places that the note has had to those that another archive has left. A network file that names one of
// them, or the new place, is no news.
func (n *archiveNote) take(next directory.Archive, l *netfile.Ledger) {
	n.Left = append(slices.Clone(next.Left), n.Left...)
	next.Left = n.MovedTo(next.Settings).Left
	if n.Archive = next; l.Archive == next.Place {
		n.Heeded = settingsOf(l)
	}
}

// change returns once the note is durable. If that has other settings than the node runs with, the run then ends.
func (pl *placement) change(edit func(*archiveNote)) error {
	pl.mu.Lock()
	defer pl.mu.Unlock()
	next := pl.note
	if edit(&next); slices.Equal(next.encode(), pl.note.encode()) {
		return nil
	}
	next.Generation = storedGeneration(pl.p).Number
	if err := pl.p.markMoved(next); err != nil {
		return err
	} else if err := pl.p.keepArchive(next); err != nil {
		return err
	}
	if next.Settings != pl.note.Settings {
		pl.restart(errArchiveMoved)
	}
	pl.note = next
	return nil
}

// hearOf is a comet.Config's HasMoved. Only the first claim ends a wait, so a liar's cost one question in each backoff.
func (pl *placement) hearOf(edition uint64) {
	if pl.claimed.Swap(max(pl.claimed.Load(), edition)) == 0 {
		wake.Raise(pl.rejoined)
	}
}

// follow brings a node up to date that has missed a move, or has started from an old kit. It asks whenever the node has
// been away, and again and again while a move may be under way, until ctx ends.
func (pl *placement) follow(ctx context.Context) {
	for retry := (wake.Backoff{First: time.Second, Most: askAgainAfter}); ctx.Err() == nil; {
		wait := askAgainAfter
		if err := pl.heedSiblings(ctx); err != nil || pl.claimed.Load() > pl.Archive().GetEdition() {
			wait = retry.Next()
		}
		select {
		case <-pl.rejoined:
			retry.Reset()
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

func (pl *placement) heedSiblings(ctx context.Context) error {
	own := pl.p.ownLedger()
	if len(own.Nodes) == 1 {
		return nil
	}
	theirs, err := directory.AskArchive(ctx, own, pl.p.PrivateKey)
	if err != nil {
		return err
	}
	return pl.change(func(note *archiveNote) {
		if theirs.Supersedes(note.Archive) {
			note.take(theirs, pl.p.Ledger)
		}
	})
}
