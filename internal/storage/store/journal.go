package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const journalPrefix = "journal-"

// journal holds what an engine must have on the disk before a block is committed, such as its transactions and the
// votes on it. The log quotes it, so a payload is written once. See journal/cheaper-block.md.
//
// Each entry is a frame, and is synced before the next is begun. A file is named for a height above all that the files
// before it have. Each start begins a new one, so nothing that is still needed is ever changed. A new file takes the
// place of an old one where it can, and so may end with that one's frames, which have another salt.
type journal struct {
	// writing is held through a sync.
	writing sync.Mutex
	writer
	// file is nil from Open until the first entry.
	file vfs.File
	// resting is how many blocks are to be logged with no search for quotes. It belongs to the goroutine that commits.
	resting int

	mu    sync.Mutex
	files []journalFile
	// spares are no longer needed. Writing over one costs a disk less than freeing its space and finding more.
	spares []journalFile
	// entries are those of the last JournalHeights committed blocks, and of later ones up to highest.
	entries []journalEntry
	highest uint64
	// sources are those of the blocks that are not yet committed.
	sources []source
}

type journalFile struct {
	number uint64
	size   int64
	// quoted is false if the log is known not to need it.
	quoted bool
	// reusable is false for a file from before the start. A crash in a rename may have left that with a second name.
	reusable bool
}

// passage is some bytes of the journal.
type passage struct{ file, at, size uint64 }

type journalEntry struct {
	height uint64
	passage
}

func journalName(number uint64) string { return numberedName(journalPrefix, number) }

// saltOf keeps the frames of one file from passing for those of another.
func (j *journal) saltOf(file uint64) salt { return j.salt + salt(file) }

// Journal adds an entry for a block, which is the parts joined, and has synced it when it returns. The parts must never
// change. The directory then has a format that 0.4.0 cannot open.
func (s *Store) Journal(height uint64, parts [][]byte) error {
	s.journal.writing.Lock()
	defer s.journal.writing.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.journal.append(height, parts, s.options.journalBytes); err != nil {
		return s.fail(fmt.Errorf("write block %d to the journal: %w", height, err))
	}
	return nil
}

// JournalEnd returns the last height that has an entry, or 0.
func (s *Store) JournalEnd() uint64 {
	s.journal.mu.Lock()
	defer s.journal.mu.Unlock()
	return s.journal.highest
}

// Journaled returns a block's entries in order. It has none once JournalHeights later blocks are committed.
func (s *Store) Journaled(height uint64) (entries [][]byte, err error) {
	j := s.journal
	j.mu.Lock()
	listed := slices.DeleteFunc(slices.Clone(j.entries), func(e journalEntry) bool { return e.height != height })
	j.mu.Unlock()
	reader := passageReader{dir: j.dir}
	defer reader.close()
	for _, e := range listed {
		frame := make([]byte, e.size)
		if err := reader.read(frame, e.passage); err != nil {
			return nil, fmt.Errorf("read block %d from the journal: %w", height, err)
		}
		body, _, ok := j.saltOf(e.file).body(frame, height)
		if !ok {
			return nil, fmt.Errorf("%w: block %d in %s is damaged", ErrCorrupt, height, journalName(e.file))
		}
		entries = append(entries, body)
	}
	return entries, nil
}

func (j *journal) append(height uint64, parts [][]byte, fileBytes int64) error {
	last := j.last()
	if j.file == nil || last.size >= fileBytes && height > j.highest {
		last = journalFile{number: max(height, j.highest+1, last.number+1), reusable: true}
		if err := j.start(last); err != nil {
			return err
		}
	}
	frame := append([][]byte{make([]byte, frameHeaderBytes)}, parts...)
	j.saltOf(last.number).putHeader(frame[0], height, 0, parts...)
	size, err := j.put(journalName(last.number), j.file, last.size, frame)
	if err != nil {
		return err
	}
	if err := j.file.SyncData(); err != nil {
		return err
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	j.files[len(j.files)-1].size += int64(size)
	j.entries = append(j.entries, journalEntry{height, passage{last.number, uint64(last.size), uint64(size)}})
	j.highest = max(j.highest, height)
	at := uint64(last.size) + frameHeaderBytes
	for _, part := range parts {
		if len(part) >= leastSourceBytes {
			j.sources = append(j.sources, source{height: height, file: last.number, at: at, bytes: part})
		}
		at += uint64(len(part))
	}
	return nil
}

func (j *journal) last() journalFile {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.files) == 0 {
		return journalFile{}
	}
	return j.files[len(j.files)-1]
}

func (j *journal) start(next journalFile) (err error) {
	if err := j.close(); err != nil {
		return err
	}
	if j.last().number == 0 {
		if err := j.dir.setFormat(formatVersion, j.salt); err != nil {
			return err
		}
	}
	if j.file, err = j.open(journalName(next.number)); err != nil {
		return err
	}
	j.mu.Lock()
	j.files = append(j.files, next)
	j.mu.Unlock()
	return j.dir.sync()
}

// open gives a name to the oldest spare, or else to a new file.
func (j *journal) open(name string) (vfs.File, error) {
	j.mu.Lock()
	spares := j.spares
	j.spares = spares[min(1, len(spares)):]
	j.mu.Unlock()
	if len(spares) == 0 {
		return j.dir.create(name)
	}
	if err := j.dir.fs.Rename(j.dir.join(journalName(spares[0].number)), j.dir.join(name)); err != nil {
		return nil, err
	}
	return j.dir.fs.OpenReadWrite(j.dir.join(name), vfs.WriteCategoryUnspecified)
}

// has is false for a file that may be gone, or written over.
func (j *journal) has(file uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.ContainsFunc(j.files, func(f journalFile) bool { return f.number == file })
}

func (j *journal) close() error {
	if j.file == nil {
		return nil
	}
	file := j.file
	j.file = nil
	return file.Close()
}

func (j *journal) sourcesOf(height uint64) []source {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(j.sources), func(s source) bool { return s.height != height })
}

// forget drops what a block that is being committed makes old.
func (j *journal) forget(height uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sources = slices.DeleteFunc(j.sources, func(s source) bool { return s.height <= height })
	j.entries = slices.DeleteFunc(j.entries, func(e journalEntry) bool { return e.height+JournalHeights <= height })
}

func (j *journal) noteQuoted(quotes []quote) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i, file := range j.files {
		from := func(q quote) bool { return q.file == file.number }
		j.files[i].quoted = file.quoted || slices.ContainsFunc(quotes, from)
	}
}

// quotedBytes returns the size of the files that the log needs for its blocks from one height to before another.
func (j *journal) quotedBytes(first, end uint64) (size int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i := 1; i < len(j.files); i++ {
		if next := j.files[i].number; j.files[i-1].quoted && first < next && next <= end {
			size += j.files[i-1].size
		}
	}
	return size
}

// trim gives up the files that are too old for a store at a height, and for a log that has the blocks from first on.
// It keeps as spares no more than there are files in use.
func (j *journal) trim(height, first uint64) (err error) {
	var needed, unneeded []journalFile
	j.mu.Lock()
	for i, file := range j.files {
		old := i+1 < len(j.files) && j.files[i+1].number+JournalHeights <= height
		switch {
		case !old || file.quoted && j.files[i+1].number > first:
			needed = append(needed, file)
		case file.reusable:
			j.spares = append(j.spares, file)
		default:
			unneeded = append(unneeded, file)
		}
	}
	surplus := max(0, len(j.spares)-len(needed))
	unneeded = append(unneeded, j.spares[:surplus]...)
	j.files, j.spares = needed, j.spares[surplus:]
	j.mu.Unlock()
	for _, file := range unneeded {
		err = errors.Join(err, j.dir.fs.Remove(j.dir.join(journalName(file.number))))
	}
	return err
}

func (j *journal) paths() (paths []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, file := range j.files {
		paths = append(paths, j.dir.join(journalName(file.number)))
	}
	return paths
}
