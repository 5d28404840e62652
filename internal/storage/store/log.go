package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	logPrefix = "log-"
	// keptPrefix names a log file that recovery no longer needs, and that a node which is behind may ask for.
	keptPrefix = "kept-"
)

// blockLog holds the committed blocks that Pebble or the history may still lack. Each file is named
// for its first height and counts only up to the first height of the next, so a torn tail is cut
// by starting a new file, and nothing that was synced is ever changed.
type blockLog struct {
	writer
	journal *journal
	// file is nil from Open until the next block is written.
	file vfs.File
	name string
	size int64
	// prepared may be those of the next block.
	prepared preparedWrites
	// naming is held to use firsts, to retire files, and to find and open one for another node.
	naming sync.Mutex
	// firsts has the first height of each file, rising.
	firsts []uint64
}

// loggedBlock is a frame's body: the record's length in 4 bytes, the record if any, and the writes.
type loggedBlock struct {
	height         uint64
	record, writes []byte
	// quoted says that the writes still lack what they quote from the journal.
	quoted bool
}

// quotedBit is set in the record's length if the writes have quotes.
const quotedBit = 1 << 31

func splitLogged(height uint64, body []byte) loggedBlock {
	head := binary.BigEndian.Uint32(body)
	split := 4 + head&^quotedBit
	return loggedBlock{height: height, record: body[4:split], writes: body[split:], quoted: head&quotedBit != 0}
}

// complete puts in what a block's writes quote.
func (l *blockLog) complete(block *loggedBlock) (err error) {
	if block.quoted {
		if block.writes, err = l.journal.unquoted(block.writes); err != nil {
			return fmt.Errorf("block %d: %w", block.height, err)
		}
		block.quoted = false
	}
	return nil
}

func logName(first uint64) string { return numberedName(logPrefix, first) }

// start ends the present file and begins the one for the blocks from first on.
func (l *blockLog) start(first uint64) error {
	if err := l.close(); err != nil {
		return err
	}
	file, err := l.dir.create(logName(first))
	if err != nil {
		return err
	}
	l.name, l.file, l.size = logName(first), file, 0
	if err := l.dir.sync(); err != nil {
		return err
	}
	l.naming.Lock()
	defer l.naming.Unlock()
	l.firsts = slices.Compact(append(l.firsts, first))
	return nil
}

// trimmed returns the height before the first file's. No checkpoint may be running.
func (l *blockLog) trimmed() uint64 {
	if len(l.firsts) == 0 {
		return 0
	}
	return l.firsts[0] - 1
}

// preparedWrites are a block's as the log is to have them.
type preparedWrites struct {
	of     *writes
	parts  [][]byte
	flags  uint32
	weight int
}

// prepare looks for a block's quotes, unless it has just done so.
func (l *blockLog) prepare(height uint64, writes *writes) {
	if l.prepared.of == writes {
		return
	}
	p, sources := preparedWrites{of: writes, parts: writes.parts()}, l.journal.sourcesOf(height)
	p.weight = sizeOf(p.parts)
	for _, s := range sources {
		p.weight += len(s.bytes) / journalWeightShare
	}
	if quoted := l.journal.quoted(writes, sources); quoted != nil {
		p.parts, p.flags = quoted, quotedBit
	}
	l.prepared = p
}

// append writes and syncs one block, and returns its weight. The record is nil if the history has it, synced.
func (l *blockLog) append(height uint64, record *ledgerv1.Block, writes *writes) (int, error) {
	const recordAt = frameHeaderBytes + 4
	parts, err := l.encoder.encode(recordAt, record)
	if err != nil {
		return 0, err
	}
	l.prepare(height, writes)
	logged := l.prepared
	l.prepared = preparedWrites{}
	l.journal.forget(height)
	weight := sizeOf(parts) + logged.weight
	binary.BigEndian.PutUint32(parts[0][frameHeaderBytes:], uint32(sizeOf(parts)-recordAt)|logged.flags)
	parts = append(parts, logged.parts...)
	size, err := l.write(l.name, l.file, l.size, height, parts)
	if err != nil {
		return 0, err
	}
	l.size += int64(size)
	return weight, l.file.SyncData()
}

func (l *blockLog) close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}

// trim retires the files that hold nothing after a height. keep says how many of the newest stay for other nodes.
// It then gives up the files of the journal that neither they nor a store of so many blocks need.
func (l *blockLog) trim(height uint64, keep func([]keptFile) int, blocks uint64) error {
	first, err := l.retire(height, keep)
	if err != nil {
		return err
	}
	return l.journal.trim(blocks, first)
}

// retire returns the first height of the files that are left.
func (l *blockLog) retire(height uint64, keep func([]keptFile) int) (oldest uint64, err error) {
	l.naming.Lock()
	defer l.naming.Unlock()
	for len(l.firsts) > 1 && l.firsts[1] <= height+1 {
		first := l.firsts[0]
		if err := l.dir.fs.Rename(l.dir.join(logName(first)), l.dir.join(numberedName(keptPrefix, first))); err != nil {
			return 0, err
		}
		l.firsts = l.firsts[1:]
		// Otherwise a crash could bring back this file without the next, and leave a gap.
		if err := l.dir.sync(); err != nil {
			return 0, err
		}
	}
	kept, err := l.dir.numbered(keptPrefix)
	if err != nil {
		return 0, err
	}
	var files []keptFile
	next := l.firsts[0]
	for _, first := range slices.Backward(kept) {
		info, err := l.dir.fs.Stat(l.dir.join(numberedName(keptPrefix, first)))
		if err != nil {
			return 0, err
		}
		files, next = append(files, keptFile{first, next - 1, info.Size() + l.journal.quotedBytes(first, next)}), first
	}
	count := keep(files)
	for _, file := range files[count:] {
		if err := l.dir.fs.Remove(l.dir.join(numberedName(keptPrefix, file.first))); err != nil {
			return 0, err
		}
	}
	if count == 0 {
		return l.firsts[0], nil
	}
	return files[count-1].first, nil
}

// read returns the consecutive blocks of all the files.
func (l *blockLog) read(pending *repairs) ([]loggedBlock, error) {
	var blocks []loggedBlock
	for i, first := range l.firsts {
		name, last := logName(first), i == len(l.firsts)-1
		data, err := l.dir.read(name)
		if err != nil {
			return nil, err
		}
		if !l.salt.couldStart(data, first) {
			return nil, fmt.Errorf("%w: the first header in %s is damaged, or else the salt in %s", ErrCorrupt, name,
				formatName)
		}
		tail := data
		for height := first; last || height < l.firsts[i+1]; height++ {
			body, rest, ok := l.salt.body(tail, height)
			if !ok {
				if last && l.salt.torn(tail) {
					break
				}
				return nil, fmt.Errorf("%w: block %d in %s is damaged or missing", ErrCorrupt, height, name)
			}
			blocks = append(blocks, splitLogged(height, body))
			tail = rest
		}
		l.name, l.size = name, int64(len(data)-len(tail))
		pending.add(l.dir.join(name), data[:l.size], 0)
	}
	return blocks, nil
}
