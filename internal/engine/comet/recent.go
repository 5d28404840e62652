package comet

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// recentFiles are written in turn, one for each height.
	recentFiles = 4
	// Memory holds this many heights and bytes for peers that fall behind, but never under recentFiles heights.
	recentHeights = 16
	recentBytes   = 64 << 20
	// A partial content is written once it adds this much. Less adds little to the sync at the slot.
	leastPartBytes = 256 << 10
	// recentBufferBytes stays in the processor's cache while a record passes through, and most of a batch passes by.
	recentBufferBytes = 64 << 10
)

// A record is its height, kind and length, then its bytes, then a checksum of both.
const (
	contentRecord  = 1
	decisionRecord = 2
	// extensionRecord is a content without the transactions of the last partial one, which it extends.
	extensionRecord = 3
	headerBytes     = 8 + 1 + 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recent keeps the contents and decisions of the last few heights. A content is synced before any precommit for its
// block, so a block that a quorum has decided can be executed after any crash. A decision is synced before its block
// is signed, so that a start can run it again, and the next block can carry its precommits.
//
// Each file is overwritten in place, so that a sync seldom has to record a new size.
type recent struct {
	// writing is held through a sync, and mu only briefly.
	writing sync.Mutex
	files   [recentFiles]recentFile
	// failed is the first error in writing a content. Nothing that follows it is durable.
	failed error

	mu      sync.Mutex
	heights map[int64]*kept
}

type recentFile struct {
	vfs.File
	// height is that of its records, which end at end.
	height, end int64
	// start is the last partial content among them, or nil.
	start  *content
	buffer *bufio.Writer
}

type kept struct {
	contents map[hash]*content
	decision *candidate
}

func openRecent(disk vfs.FS, dir string) (_ *recent, err error) {
	r := &recent{heights: map[int64]*kept{}}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("open the recent blocks in %s: %w", dir, err), r.close())
		}
	}()
	if err := errors.Join(disk.MkdirAll(dir, 0o700), files.SyncDir(disk, disk.PathDir(dir))); err != nil {
		return nil, err
	}
	for i := range r.files {
		path := filepath.Join(dir, fmt.Sprint("recent-", i))
		r.files[i].buffer = bufio.NewWriterSize(nil, recentBufferBytes)
		if r.files[i].File, err = disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
		written, err := files.Read(disk, path)
		if err == nil {
			err = r.load(&r.files[i], written)
		}
		if err != nil {
			return nil, err
		}
		// A killed process or a failed sync may have left records in the page cache alone.
		if err := files.Resync(disk, path, written[:r.files[i].end], 0); err != nil {
			return nil, err
		}
	}
	return r, files.SyncDir(disk, dir)
}

// load takes a file's records, up to the first that is torn or left from an earlier height.
func (r *recent) load(file *recentFile, written []byte) error {
	for len(written) >= headerBytes {
		height, kind := int64(binary.BigEndian.Uint64(written)), written[8]
		end := headerBytes + int(binary.BigEndian.Uint32(written[9:]))
		torn := end+4 > len(written) ||
			crc32.Checksum(written[:end], castagnoli) != binary.BigEndian.Uint32(written[end:])
		if leftOver := file.end > 0 && height != file.height; torn || leftOver {
			break
		}
		var err error
		if record := written[headerBytes:end]; kind == decisionRecord {
			r.at(height).decision, err = decodeCandidate(bft.ReadDecision, height, record)
		} else {
			err = r.loadContent(file, height, record, kind == extensionRecord)
		}
		if err != nil {
			return err
		}
		file.height, file.end, written = height, file.end+int64(end+4), written[end+4:]
	}
	return nil
}

func (r *recent) loadContent(file *recentFile, height int64, record []byte, extension bool) (err error) {
	in, c := codec.NewReader(record), new(content)
	if c.manifest, err = decodeManifest(height, in.Bytes()); err != nil {
		return err
	}
	if extension {
		if file.start == nil || !c.extends(file.start.manifest) {
			return fmt.Errorf("block %d lacks its first part", height)
		}
		c.bodies = slices.Clone(file.start.bodies)
	}
	for len(c.bodies) < len(c.txs) {
		c.bodies = append(c.bodies, in.Bytes())
	}
	r.at(height).contents[c.id] = c
	if c.partial {
		file.start = c
	}
	return in.Done()
}

func (r *recent) at(height int64) *kept {
	if r.heights[height] == nil {
		r.heights[height] = &kept{contents: map[hash]*content{}}
	}
	return r.heights[height]
}

// fileOf returns the file for a height's records, and needs the writing lock.
func (r *recent) fileOf(height int64) *recentFile {
	file := &r.files[height%recentFiles]
	if file.height != height {
		file.height, file.end, file.start = height, 0, nil
	}
	return file
}

// write appends a record, and syncs it.
func (file *recentFile) write(kind byte, parts ...[]byte) error {
	height := file.height
	size := sizeOf(parts)
	sum, out := crc32.New(castagnoli), file.buffer
	out.Reset(io.NewOffsetWriter(file, file.end))
	both := io.MultiWriter(sum, out)
	// The buffer keeps its first error for Flush.
	_, _ = both.Write(binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint64(nil, uint64(height)), kind),
		uint32(size)))
	for _, part := range parts {
		_, _ = both.Write(part)
	}
	_, _ = out.Write(sum.Sum(nil))
	if err := errors.Join(out.Flush(), file.SyncData()); err != nil {
		return fmt.Errorf("write block %d: %w", height, err)
	}
	file.end += int64(headerBytes + size + 4)
	return nil
}

// list makes a content readable here, and has synced wait for it. The caller owes a call of write, which returns once
// the content is on the disk, unless it is partial.
func (r *recent) list(c *content) (write func() error) {
	r.writing.Lock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.at(c.height).contents[c.id] = c
	return func() error {
		defer r.writing.Unlock()
		if r.failed == nil {
			r.failed = r.fileOf(c.height).writeContent(c)
		}
		return r.failed
	}
}

// synced returns once every content that has been listed is on the disk.
func (r *recent) synced() error {
	r.writing.Lock()
	defer r.writing.Unlock()
	return r.failed
}

func (file *recentFile) writeContent(c *content) error {
	kind, bodies := byte(contentRecord), c.bodies
	if file.start != nil && c.extends(file.start.manifest) {
		kind, bodies = extensionRecord, bodies[len(file.start.bodies):]
	}
	overtaken := file.start != nil && kind == contentRecord
	if c.partial && (overtaken || sizeOf(bodies) < leastPartBytes) {
		return nil
	}
	parts := [][]byte{codec.AppendBytes(nil, c.encoded)}
	for _, body := range bodies {
		parts = append(parts, codec.AppendUints(nil, uint64(len(body))), body)
	}
	if c.partial {
		file.start = c
	}
	return file.write(kind, parts...)
}

// decide returns once the decision is on the disk. It forgets the contents that lost, and the oldest heights.
func (r *recent) decide(d *candidate) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	if r.failed != nil {
		return r.failed
	}
	if err := r.fileOf(d.height).write(decisionRecord, d.encode()); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	decided := r.at(d.height)
	decided.decision = d
	for id := range decided.contents {
		if id != d.id {
			delete(decided.contents, id)
		}
	}
	oldest, size := d.height, 0
	for ; r.heights[oldest-1] != nil && d.height-oldest+1 < recentHeights; oldest-- {
		for _, c := range r.heights[oldest].contents {
			size += sizeOf(c.bodies)
		}
		if size > recentBytes && d.height-oldest+1 >= recentFiles {
			break
		}
	}
	for height := range r.heights {
		if height < oldest {
			delete(r.heights, height)
		}
	}
	return nil
}

// content returns nil unless the content has been listed.
func (r *recent) content(height int64, id hash) *content {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.heights[height]; k != nil {
		return k.contents[id]
	}
	return nil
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
	for d := r.decision(last); d != nil && r.content(last, d.id) != nil; d = r.decision(last) {
		last--
	}
	return last + 1
}

func (r *recent) close() (err error) {
	for _, file := range r.files {
		if file.File != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
