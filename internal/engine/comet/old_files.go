package comet

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

const (
	// recentFiles are written in turn, one for each height.
	recentFiles = 4
	// Memory holds this many bytes for peers that fall behind, but never under recentFiles heights.
	recentBytes = 64 << 20
	// recentBufferBytes stays in the processor's cache while a record passes through, and most of a batch passes by.
	recentBufferBytes = 64 << 10
	// A record is its height, kind and length, then its bytes, then a checksum of both.
	headerBytes = 8 + 1 + 4

	oldLogName = "log"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// oldFiles hold the recent blocks and CometBFT's log under rules 4, up to the block that lifts the ledger. Until
// then an earlier release must be able to go on from them. Each is overwritten in place.
type oldFiles struct {
	disk   vfs.FS
	dir    string
	recent [recentFiles]recentFile
	buffer *bufio.Writer
	log    vfs.File
	// removed says that there are none.
	removed bool
}

type recentFile struct {
	// File is nil until it is written.
	vfs.File
	// height is that of its records, which end at end.
	height, end int64
}

func (o *oldFiles) recentPath(i int64) string {
	return o.disk.PathJoin(o.dir, fmt.Sprint("recent-", i))
}

// load takes each file's records, up to the first that is torn or left from an earlier height.
func (o *oldFiles) load(take func(height int64, kind byte, body []byte) error) error {
	if err := errors.Join(o.disk.MkdirAll(o.dir, 0o700), files.SyncDir(o.disk, o.disk.PathDir(o.dir))); err != nil {
		return err
	}
	for i := range int64(recentFiles) {
		written, err := files.Read(o.disk, o.recentPath(i))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file := &o.recent[i]
		for rest := written; err == nil && len(rest) >= headerBytes; rest = written[file.end:] {
			height, end := int64(binary.BigEndian.Uint64(rest)), headerBytes+int(binary.BigEndian.Uint32(rest[9:]))
			torn := end+4 > len(rest) || crc32.Checksum(rest[:end], castagnoli) != binary.BigEndian.Uint32(rest[end:])
			if leftOver := file.end > 0 && height != file.height; torn || leftOver {
				break
			}
			file.height, file.end, err = height, file.end+int64(end+4), take(height, rest[8], rest[headerBytes:end])
		}
		if err != nil {
			return err
		}
		// A killed process or a failed sync may have left records in the page cache alone.
		if err := files.Resync(o.disk, o.recentPath(i), written[:file.end], 0); err != nil {
			return err
		}
	}
	return nil
}

// write appends records, and syncs them.
func (o *oldFiles) write(height int64, records []record) (err error) {
	file := &o.recent[height%recentFiles]
	if file.height != height {
		file.height, file.end = height, 0
	}
	if file.File == nil {
		o.buffer = bufio.NewWriterSize(nil, recentBufferBytes)
		file.File, err = o.disk.OpenReadWrite(o.recentPath(height%recentFiles), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		err = files.SyncDir(o.disk, o.dir)
	}
	o.buffer.Reset(io.NewOffsetWriter(file, file.end))
	for _, one := range records {
		size, sum := sizeOf(one.parts), crc32.New(castagnoli)
		both := io.MultiWriter(sum, o.buffer)
		// The buffer keeps its first error for Flush.
		head := append(binary.BigEndian.AppendUint64(nil, uint64(height)), one.kind)
		_, _ = both.Write(binary.BigEndian.AppendUint32(head, uint32(size)))
		for _, part := range one.parts {
			_, _ = both.Write(part)
		}
		_, _ = o.buffer.Write(sum.Sum(nil))
		file.end += int64(headerBytes + size + 4)
	}
	if err := errors.Join(err, o.buffer.Flush(), file.SyncData()); err != nil {
		return fmt.Errorf("write block %d: %w", height, err)
	}
	return nil
}

// oldestInMemory returns the first height to keep once one has been decided.
func (r *recent) oldestInMemory(decided int64) int64 {
	oldest, size := decided, 0
	for ; r.heights[oldest-1] != nil && decided-oldest+1 < recentHeights; oldest-- {
		for _, c := range r.heights[oldest].contents {
			size += sizeOf(c.bodies)
		}
		if !r.journaling && size > recentBytes && decided-oldest+1 >= recentFiles {
			break
		}
	}
	return oldest
}

func (o *oldFiles) logPath() string { return o.disk.PathJoin(o.dir, oldLogName) }

// rotated lists the files that CometBFT's own writer moved aside under an earlier release, oldest first.
func (o *oldFiles) rotated() (paths []string, err error) {
	names, err := o.disk.List(o.dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if suffix, found := strings.CutPrefix(name, oldLogName+"."); found && strings.Trim(suffix, "0123456789") == "" {
			paths = append(paths, o.disk.PathJoin(o.dir, name))
		}
	}
	return paths, err
}

func (o *oldFiles) readLog() (written []byte, err error) {
	paths, err := o.rotated()
	for _, path := range append(paths, o.logPath()) {
		more, unread := files.Read(o.disk, path)
		if !errors.Is(unread, fs.ErrNotExist) {
			written, err = append(written, more...), errors.Join(err, unread)
		}
	}
	return written, err
}

// replaceLog puts a new file in the place of all the old ones.
func (o *oldFiles) replaceLog(entries []byte) error {
	rotated, err := o.rotated()
	if o.log != nil {
		err, o.log = errors.Join(err, o.log.Close()), nil
	}
	if err == nil {
		o.log, err = o.disk.Create(o.logPath()+".new", vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = o.extendLog(0, entries)
	}
	if err == nil {
		err = o.disk.Rename(o.logPath()+".new", o.logPath())
	}
	if err != nil {
		return err
	}
	return o.remove(rotated...)
}

// extendLog lets each height overwrite the last, whose block the driver has by then.
func (o *oldFiles) extendLog(at int, entries []byte) error {
	if _, err := o.log.WriteAt(entries, int64(at)); err != nil {
		return err
	}
	return o.log.SyncData()
}

// removeLog durably deletes the log, if there is one.
func (o *oldFiles) removeLog() error {
	rotated, err := o.rotated()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, o.remove(append(rotated, o.logPath())...))
}

// removeBefore deletes all the files, once they have only blocks before a height.
func (o *oldFiles) removeBefore(height int64) error {
	if o.removed || slices.ContainsFunc(o.recent[:], func(file recentFile) bool { return file.height >= height }) {
		return nil
	}
	o.removed = true
	err := o.close()
	for i := range int64(recentFiles) {
		err = errors.Join(err, o.disk.RemoveAll(o.recentPath(i)))
	}
	return errors.Join(err, o.removeLog())
}

func (o *oldFiles) remove(paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, o.disk.RemoveAll(path))
	}
	return errors.Join(err, files.SyncDir(o.disk, o.dir))
}

func (o *oldFiles) close() (err error) {
	if o.log != nil {
		err = o.log.Close()
	}
	for _, file := range o.recent {
		if file.File != nil {
			err = errors.Join(err, file.Close())
		}
	}
	o.log, o.recent, o.buffer = nil, [recentFiles]recentFile{}, nil
	return err
}
