package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Change is a committed block as the log has it.
type Change struct {
	// Record is as Commit got it, or finished if the history alone has it.
	Record *ledgerv1.Block
	// Writes are for Draft.Apply.
	Writes []byte
}

// Logged returns the record of a recent committed block, attested or not, as a Change has it.
func (s *Store) Logged(height uint64) (*ledgerv1.Block, error) {
	changes, err := s.Changes(height, 1, 1)
	if err != nil {
		return nil, err
	}
	return changes[0].Record, nil
}

// Changes returns from one to maxBlocks committed blocks, and stops early once it has maxBytes or at the end
// of a log file. Its error wraps ErrNoBlock if the log does not hold the first.
func (s *Store) Changes(first uint64, maxBlocks, maxBytes int) ([]Change, error) {
	changes, err := s.log.changes(first, min(s.Height(), first+uint64(maxBlocks)-1), maxBytes, s.history)
	if err != nil {
		return nil, fmt.Errorf("read block %d from the log: %w", first, err)
	}
	return changes, nil
}

func (l *blockLog) changes(first, last uint64, maxBytes int, records *history) (changes []Change, err error) {
	if first == 0 || first > last {
		return nil, ErrNoBlock
	}
	file, start, end, err := l.find(first)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header, at := make([]byte, frameHeaderBytes), int64(0)
	for height := start; height <= min(last, end) && maxBytes > 0; height++ {
		err := readAt(file, header, at)
		got, length, ok := l.salt.header(header)
		if err != nil || !ok || got != height {
			// A crash may have brought back an old kept file, without those that followed it.
			return nil, errors.Join(ErrNoBlock, err)
		}
		size := frameHeaderBytes + int(length)
		if height >= first {
			change, err := l.readChange(file, at, size, height)
			if err == nil && change.Record == nil {
				change.Record, err = records.read(height)
			}
			if err != nil {
				return nil, err
			}
			changes, maxBytes = append(changes, change), maxBytes-len(change.Writes)-proto.Size(change.Record)
		}
		at += int64(size)
	}
	return changes, nil
}

// readChange gives no record if the history alone has it.
func (l *blockLog) readChange(file vfs.File, at int64, size int, height uint64) (Change, error) {
	frame := make([]byte, size)
	if err := readAt(file, frame, at); err != nil {
		return Change{}, err
	}
	body, _, ok := l.salt.body(frame, height)
	if !ok {
		return Change{}, fmt.Errorf("%w: block %d fails its checksum", ErrCorrupt, height)
	}
	block := splitLogged(height, body)
	if err := l.complete(&block); errors.Is(err, fs.ErrNotExist) {
		return Change{}, ErrNoBlock // The journal has been trimmed since this file was.
	} else if err != nil {
		return Change{}, err
	}
	if len(block.record) == 0 {
		return Change{Writes: block.writes}, nil
	}
	change := Change{Record: new(ledgerv1.Block), Writes: block.writes}
	return change, proto.Unmarshal(block.record, change.Record)
}

// find opens the file that would hold a height, and returns the heights that it counts for.
func (l *blockLog) find(height uint64) (file vfs.File, first, last uint64, err error) {
	l.naming.Lock()
	defer l.naming.Unlock()
	last = 1<<64 - 1
	for _, prefix := range [...]string{logPrefix, keptPrefix} {
		firsts, err := l.dir.numbered(prefix)
		if err != nil {
			return nil, 0, 0, err
		}
		for _, first := range slices.Backward(firsts) {
			if first <= height {
				file, err := l.dir.fs.Open(l.dir.join(numberedName(prefix, first)))
				return file, first, last, err
			}
			last = first - 1
		}
	}
	return nil, 0, 0, ErrNoBlock
}

// Apply makes the writes of a Change, which may come from anyone, and keeps their memory.
func (d *Draft) Apply(writes []byte) error { return eachWrite(writes, d.write) }
