package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/storage/store/keyfile"
)

const (
	keysName       = "keys"
	keyFileName    = "%d-%d"
	unfinishedName = keyFileName + ".new"
)

// keyIndex is the checkpointed state under kv.PermanentTag. Such keys are random and stay for good, so
// in Pebble they would be compacted again and again, and their filters would outgrow its cache.
//
// Each checkpoint that has any writes one file, with the next number. Neighbours are merged in the background,
// into a file that is named for their first and last numbers. Pebble records which numbers count.
type keyIndex struct {
	dir  directory
	salt salt
	fail func(error) error

	mu sync.Mutex
	// numbers and files change together. files is oldest first, and is replaced and never edited.
	numbers span
	files   []*indexFile

	merges   sync.WaitGroup
	stopping atomic.Bool
}

// span is the numbers after one, up to another.
type span struct{ after, last uint64 }

func (s span) name(format string) string { return fmt.Sprintf(format, s.after+1, s.last) }

type indexFile struct {
	*keyfile.File
	span
	holders atomic.Int32
	merging bool
}

func (f *indexFile) release() {
	if f.holders.Add(-1) == 0 {
		_ = f.Close() // nothing was written through it since its sync
	}
}

func openKeyIndex(dir directory, salt salt, numbers span, fail func(error) error) (*keyIndex, error) {
	x := &keyIndex{dir: directory{dir.fs, dir.join(keysName)}, salt: salt, fail: fail, numbers: numbers}
	if err := x.openFiles(); err != nil {
		x.close()
		return nil, err
	}
	return x, nil
}

// openFiles takes the widest files that cover the numbers.
func (x *keyIndex) openFiles() error {
	names, err := x.dir.fs.List(x.dir.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	widest := map[uint64]uint64{}
	for _, name := range names {
		var first, last uint64
		if _, err := fmt.Sscanf(name, keyFileName, &first, &last); err == nil &&
			name == (span{first - 1, last}).name(keyFileName) && last <= x.numbers.last {
			widest[first-1] = max(widest[first-1], last)
		}
	}
	for after := x.numbers.after; after < x.numbers.last; after = widest[after] {
		if widest[after] <= after {
			return fmt.Errorf("%w: file %d in %s is missing", ErrCorrupt, after+1, keysName)
		}
		file, err := x.open(span{after, widest[after]})
		if err != nil {
			return err
		}
		x.files = append(x.files, file)
	}
	return nil
}

// removeLeftovers deletes the files that a crash left. It waits until the numbers are known to be the right ones.
func (x *keyIndex) removeLeftovers() error {
	if err := x.dir.make(); err != nil {
		return err
	}
	// A killed process may have left a merged file whose name only the page cache holds.
	if err := x.dir.sync(); err != nil {
		return err
	}
	names, err := x.dir.fs.List(x.dir.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if slices.ContainsFunc(x.files, func(file *indexFile) bool { return name == file.name(keyFileName) }) {
			continue
		}
		if err := x.dir.fs.Remove(x.dir.join(name)); err != nil {
			return err
		}
	}
	return nil
}

func (x *keyIndex) open(numbers span) (*indexFile, error) {
	file, err := x.dir.fs.Open(x.dir.join(numbers.name(keyFileName)))
	if err != nil {
		return nil, err
	}
	opened := &indexFile{span: numbers}
	if opened.File, err = keyfile.Open(file, uint32(x.salt)); err != nil {
		return nil, classify(err)
	}
	opened.holders.Store(1)
	return opened, nil
}

// newKeyFile is one that is being written.
type newKeyFile struct {
	*keyfile.Writer
	span
	index *keyIndex
	close func() error
}

func (x *keyIndex) create(numbers span) (*newKeyFile, error) {
	file, err := x.dir.create(numbers.name(unfinishedName))
	if err != nil {
		return nil, err
	}
	return &newKeyFile{
		Writer: keyfile.NewWriter(file, uint32(x.salt)), span: numbers, index: x, close: sync.OnceValue(file.Close),
	}, nil
}

// finish makes the file durable under its name.
func (n *newKeyFile) finish() (*indexFile, error) {
	dir := n.index.dir
	if err := errors.Join(n.Finish(), n.close()); err != nil {
		return nil, err
	}
	if err := dir.fs.Rename(dir.join(n.name(unfinishedName)), dir.join(n.name(keyFileName))); err != nil {
		return nil, err
	}
	if err := dir.sync(); err != nil {
		return nil, err
	}
	return n.index.open(n.span)
}

// abandon may follow finish. Open deletes whatever it cannot.
func (n *newKeyFile) abandon() {
	_ = n.close()
	_ = n.index.dir.fs.RemoveAll(n.index.dir.join(n.name(unfinishedName)))
}

func (x *keyIndex) counted() span {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.numbers
}

// count follows Pebble, once that has recorded the numbers. added is nil if there is no new file.
func (x *keyIndex) count(numbers span, added *indexFile) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if numbers.after != x.numbers.after {
		x.drop(x.files)
		x.files = nil
	}
	x.numbers = numbers
	if added != nil {
		x.files = append(slices.Clip(x.files), added)
		x.mergeIfDue()
	}
}

// drop deletes files that are no longer needed. Their readers go on. Open deletes whatever it cannot.
func (x *keyIndex) drop(files []*indexFile) {
	for _, file := range files {
		_ = x.dir.fs.Remove(x.dir.join(file.name(keyFileName)))
		file.release()
	}
}

func (x *keyIndex) pin() pinnedKeys {
	x.mu.Lock()
	defer x.mu.Unlock()
	return hold(x.files)
}

// close gives up any merge.
func (x *keyIndex) close() {
	x.stopping.Store(true)
	x.merges.Wait()
	pinnedKeys(x.files).release()
}

// pinnedKeys is files of the index, oldest first.
type pinnedKeys []*indexFile

func hold(files []*indexFile) pinnedKeys {
	for _, file := range files {
		file.holders.Add(1)
	}
	return files
}

func (p pinnedKeys) release() {
	for _, file := range p {
		file.release()
	}
}

func (p pinnedKeys) get(key *keyfile.Key) ([]byte, error) {
	for _, file := range slices.Backward(p) {
		if value, found, err := file.Get(key); found || err != nil {
			return value, err
		}
	}
	return nil, nil
}

func (p pinnedKeys) plain() (files []*keyfile.File) {
	for _, file := range p {
		files = append(files, file.File)
	}
	return files
}

func (p pinnedKeys) bytes() (size int64) {
	for _, file := range p {
		size += file.Bytes()
	}
	return size
}
