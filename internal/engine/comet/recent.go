package comet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// journalRules is the first version of the rules under which a node writes to the store's journal. No program that
	// lacks the journal can run them, so no operator can want to go back to one.
	journalRules = 5
	// recentHeights are kept for peers that fall behind, and a start loads the last loadedHeights.
	recentHeights = store.JournalHeights
	loadedHeights = 4
	// A partial content is synced once it adds leastPartBytes, and a whole one while the prevotes travel if it adds
	// leastEarlyBytes. Less adds little to the lock's sync.
	leastPartBytes  = 256 << 10
	leastEarlyBytes = 2 << 20
)

// An entry of the journal is records of one height. Each is its kind, its length and its bytes.
const (
	contentRecord  = 1
	decisionRecord = 2
	// extensionRecord is a content without the transactions of the last partial one, which it extends.
	extensionRecord = 3
	// logRecord has the ledger's settings, a place in CometBFT's log, and what the log holds from there on.
	logRecord = 4
)

// recent keeps the contents, the locks and the decisions of the last few heights, in the store's journal.
//
// A usual block takes two syncs. The first has the content and the lock, and comes before the precommit, so a block
// that a quorum has decided can be executed after any crash. The second has the decision, and comes before the block is
// signed, so that a start can run it again, and the next block can carry its precommits.
type recent struct {
	store *store.Store
	// settings tell this generation's locks from those that mean nothing now.
	settings hash

	// writing is held through a sync, and mu only briefly.
	writing sync.Mutex
	// old takes the records in the journal's place, until journaling is set.
	old        *oldFiles
	journaling bool
	// unsynced are the records that await the next sync. All are of one height.
	unsynced       []record
	unsyncedHeight int64
	// failed is the first error in writing. Nothing that follows it is durable.
	failed error

	mu      sync.Mutex
	heights map[int64]*kept
}

type record struct {
	kind  byte
	parts [][]byte
}

type kept struct {
	contents map[hash]*content
	decision *candidate
	// start is the last partial content that has a record, or nil.
	start *content
	// journaled says that the journal has the contents, and shelved that only it has the one that was decided.
	journaled, shelved bool
}

// openRecent loads the old files in a directory. The caller owes an attach.
func openRecent(disk vfs.FS, dir string) (*recent, error) {
	r := &recent{old: &oldFiles{disk: disk, dir: dir}, heights: map[int64]*kept{}}
	if err := r.old.load(func(height int64, kind byte, body []byte) error {
		return r.at(height).load(height, kind, body)
	}); err != nil {
		return nil, fmt.Errorf("open the recent blocks in %s: %w", dir, err)
	}
	return r, nil
}

// attach loads a store's journal.
func (r *recent) attach(blocks *store.Store) error {
	end := int64(blocks.JournalEnd())
	r.store, r.journaling = blocks, end > 0
	for height := max(1, min(end, int64(blocks.Height()))-loadedHeights+1); height <= end; height++ {
		if err := r.eachRecord(height, func(kind byte, body []byte) error {
			k := r.at(height)
			k.journaled = k.journaled || kind == contentRecord
			return k.load(height, kind, body)
		}); err != nil {
			return fmt.Errorf("open the recent blocks: %w", err)
		}
	}
	return nil
}

func (r *recent) eachRecord(height int64, use func(kind byte, body []byte) error) error {
	entries, err := r.store.Journaled(uint64(height))
	for _, entry := range entries {
		for in := codec.NewReader(entry); in.Len() > 0 && err == nil; {
			kind, body := in.Byte(), in.Bytes()
			err = errors.Join(in.Err(), use(kind, body))
		}
	}
	return err
}

func (k *kept) load(height int64, kind byte, body []byte) (err error) {
	switch kind {
	case logRecord:
		return nil
	case decisionRecord:
		k.decision, err = decodeCandidate(bft.ReadDecision, height, bytes.Clone(body))
		return err
	}
	in, c := codec.NewReader(body), new(content)
	if c.manifest, err = decodeManifest(height, in.Bytes()); err != nil {
		return err
	}
	if kind == extensionRecord {
		if k.start == nil || !c.extends(k.start.manifest) {
			return fmt.Errorf("block %d lacks its first part", height)
		}
		c.bodies = slices.Clone(k.start.bodies)
	}
	for len(c.bodies) < len(c.txs) {
		c.bodies = append(c.bodies, in.Bytes())
	}
	k.contents[c.id] = c
	if c.partial {
		k.start = c
	}
	return in.Done()
}

func (r *recent) at(height int64) *kept {
	if r.heights[height] == nil {
		r.heights[height] = &kept{contents: map[hash]*content{}}
	}
	return r.heights[height]
}

// follow takes the rules of the next block, before anything of that block is written.
func (r *recent) follow(rules uint32) {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.journaling = r.journaling || rules >= journalRules
}

// add needs the writing lock, as does sync.
func (r *recent) add(height int64, added record) {
	if height != r.unsyncedHeight {
		_ = r.sync() // The next one returns the same error.
	}
	r.unsynced, r.unsyncedHeight = append(r.unsynced, added), height
}

func (r *recent) sync() error {
	records := r.unsynced
	r.unsynced = nil
	if r.failed != nil || len(records) == 0 {
		return r.failed
	}
	if !r.journaling {
		r.failed = r.old.write(r.unsyncedHeight, records)
		return r.failed
	}
	var parts [][]byte
	for _, one := range records {
		parts = append(append(parts, codec.AppendUints([]byte{one.kind}, uint64(sizeOf(one.parts)))), one.parts...)
	}
	r.failed = r.store.Journal(uint64(r.unsyncedHeight), parts)
	return r.failed
}

// list makes a content readable here. Unless it is partial, it reaches the disk no later than the next lock or
// decision. It reports whether a call of syncEarly is worth while.
func (r *recent) list(c *content) (early bool) {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Lock()
	k := r.at(c.height)
	k.contents[c.id], k.journaled = c, r.journaling
	added, needed := k.recordOf(c)
	r.mu.Unlock()
	if needed {
		r.add(c.height, added)
	}
	return needed && (c.partial || !r.journaling || sizeOf(added.parts) >= leastEarlyBytes)
}

func (r *recent) syncEarly() error {
	r.writing.Lock()
	defer r.writing.Unlock()
	return r.sync()
}

func (k *kept) recordOf(c *content) (_ record, needed bool) {
	kind, bodies := byte(contentRecord), c.bodies
	if k.start != nil && c.extends(k.start.manifest) {
		kind, bodies = extensionRecord, bodies[len(k.start.bodies):]
	}
	overtaken := k.start != nil && kind == contentRecord
	if c.partial && (overtaken || sizeOf(bodies) < leastPartBytes) {
		return record{}, false
	}
	parts := [][]byte{codec.AppendBytes(nil, c.encoded)}
	for _, body := range bodies {
		parts = append(parts, codec.AppendUints(nil, uint64(len(body))), body)
	}
	if c.partial {
		k.start = c
	}
	return record{kind, parts}, true
}

// ReadLog implements bft.Log.
func (r *recent) ReadLog(height int64) (log []byte, err error) {
	r.writing.Lock()
	defer r.writing.Unlock()
	if !r.journaling {
		return r.old.readLog()
	}
	err = r.eachRecord(height, func(kind byte, body []byte) error {
		in := codec.NewReader(body)
		if kind != logRecord || in.Hash() != r.settings {
			return nil
		}
		at := in.UpTo(uint64(len(log)))
		log = append(log[:at], in.Rest()...)
		return in.Done()
	})
	return log, err
}

// ReplaceLog implements bft.Log.
func (r *recent) ReplaceLog(height int64, entries []byte) error {
	return r.writeLog(height, 0, entries, func() error { return r.old.replaceLog(entries) })
}

// ExtendLog implements bft.Log.
func (r *recent) ExtendLog(height int64, at int, entries []byte) error {
	return r.writeLog(height, at, entries, func() error { return r.old.extendLog(at, entries) })
}

// writeLog lets no lock reach the disk before its content, or a replay could lock on a block that nobody can run.
func (r *recent) writeLog(height int64, at int, entries []byte, toOldFile func() error) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.journaling && len(entries) > 0 {
		place := codec.AppendUints(nil, uint64(at))
		r.add(height, record{logRecord, [][]byte{r.settings[:], place, bytes.Clone(entries)}})
	}
	if err := r.sync(); err != nil || r.journaling {
		return err
	}
	return toOldFile()
}

// decide returns once the decision is on the disk.
func (r *recent) decide(d *candidate) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.add(d.height, record{decisionRecord, [][]byte{d.encode()}})
	if err := r.sync(); err != nil {
		return err
	}
	r.settle(d)
	if r.journaling {
		return r.old.removeBefore(int64(r.store.Height()))
	}
	return nil
}

// settle forgets the contents that lost and the oldest heights, and leaves earlier transactions to the journal.
func (r *recent) settle(d *candidate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	decided := r.at(d.height)
	decided.decision, decided.start = d, nil
	for id := range decided.contents {
		if id != d.id {
			delete(decided.contents, id)
		}
	}
	oldest := r.oldestInMemory(d.height)
	for height, k := range r.heights {
		if height < oldest {
			delete(r.heights, height)
		} else if height < d.height && k.journaled && k.isWhole() {
			k.shelved = true
			clear(k.contents)
		}
	}
}

func (k *kept) isWhole() bool {
	return k != nil && k.decision != nil && (k.shelved || k.contents[k.decision.id] != nil)
}

// content returns nil unless the content has been listed.
func (r *recent) content(height int64, id hash) (found *content) {
	r.mu.Lock()
	k := r.heights[height]
	if k != nil {
		found = k.contents[id]
	}
	shelved := k != nil && k.shelved && k.decision.id == id
	r.mu.Unlock()
	if found != nil || !shelved {
		return found
	}
	k = &kept{contents: map[hash]*content{}}
	// Only a peer wants so old a block, and it asks another if this copy cannot be read.
	if r.eachRecord(height, func(kind byte, body []byte) error { return k.load(height, kind, body) }) != nil {
		return nil
	}
	return k.contents[id]
}

func (r *recent) decision(height int64) *candidate {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.heights[height]; k != nil {
		return k.decision
	}
	return nil
}

// reach returns the last block that a start can run, on a store that ends at a height.
func (r *recent) reach(stored uint64) uint64 {
	if next := int64(stored) + 1; r.oldest(next) <= next {
		return stored + 1
	}
	return stored
}

// oldest returns the first of the unbroken run of whole blocks that ends at a height.
func (r *recent) oldest(last int64) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.heights[last].isWhole() {
		last--
	}
	return last + 1
}

func (r *recent) close() error { return r.old.close() }
