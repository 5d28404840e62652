package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recover finds the entries that a store at a height keeps.
func (j *journal) recover(height uint64, pending *repairs) error {
	numbers, err := j.dir.numbered(journalPrefix)
	if err != nil {
		return err
	}
	for i, number := range numbers {
		info, err := j.dir.fs.Stat(j.dir.join(journalName(number)))
		if err != nil {
			return err
		}
		j.files = append(j.files, journalFile{number: number, size: info.Size(), quoted: true})
		if i+1 == len(numbers) || numbers[i+1]+JournalHeights > height {
			if err := j.scan(number, uint64(info.Size()), pending); err != nil {
				return err
			}
		}
	}
	j.forget(height)
	return nil
}

// scan lists a file's entries by their headers. Only the last can be torn, or in the kernel's cache alone.
func (j *journal) scan(file, size uint64, pending *repairs) error {
	reader := passageReader{dir: j.dir}
	defer reader.close()
	var found []journalEntry
	salt := j.saltOf(file)
	header, end := make([]byte, frameHeaderBytes), uint64(0)
	for size-end >= frameHeaderBytes {
		if err := reader.read(header, passage{file: file, at: end}); err != nil {
			return err
		}
		height, length, ok := salt.header(header)
		if !ok || length > size-end-frameHeaderBytes {
			break
		}
		found = append(found, journalEntry{height, passage{file, end, frameHeaderBytes + length}})
		end += frameHeaderBytes + length
	}
	var last journalEntry
	if len(found) > 0 {
		last = found[len(found)-1]
	}
	tail := make([]byte, size-last.at)
	if err := reader.read(tail, passage{file: file, at: last.at}); err != nil {
		return err
	}
	if _, rest, whole := salt.body(tail, last.height); whole {
		pending.add(j.dir.join(journalName(file)), tail[:last.size], int64(last.at))
		tail = rest
	} else {
		found = slices.Delete(found, max(0, len(found)-1), len(found))
	}
	if len(tail) > 0 && salt.hasHeader(tail[1:]) {
		return fmt.Errorf("%w: %s is damaged", ErrCorrupt, journalName(file))
	}
	for _, e := range found {
		j.entries, j.highest = append(j.entries, e), max(j.highest, e.height)
	}
	return nil
}

// passageReader keeps the last file of the journal that it read open.
type passageReader struct {
	dir    directory
	number uint64
	file   vfs.File
}

// read fills p from the start of a passage.
func (r *passageReader) read(p []byte, from passage) error {
	if r.file == nil || r.number != from.file {
		r.close()
		file, err := r.dir.fs.Open(r.dir.join(journalName(from.file)))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		} else if err != nil {
			return err
		}
		r.number, r.file = from.file, file
	}
	return readAt(r.file, p, int64(from.at))
}

func (r *passageReader) close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}
