package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	historyName = "history"
	offsetsName = "offsets"
)

// run is the records of consecutive blocks, each as a frame, and beside them the offset at which each ends.
type run struct {
	salt            salt
	first           uint64
	name            string
	frames, offsets vfs.File
	// height is its last block, or the one before first.
	height atomic.Uint64
	end    int64
	// synced is a height up to which it is durable.
	synced atomic.Uint64
	// damaged says that one of its blocks has failed a read since it was opened.
	damaged atomic.Bool

	// The kernel tells only one caller that a file's sync has failed, so syncs take turns and share their failure.
	syncing sync.Mutex
	failure error
}

func runFileName(kind string, first uint64) string {
	if first == 1 {
		return kind
	}
	return numberedName(kind+"-", first)
}

// openRun creates the files if need be. The run is empty until seek.
func openRun(dir directory, salt salt, first uint64) (*run, error) {
	framesName, endsName := runFileName(historyName, first), runFileName(offsetsName, first)
	frames, err := dir.fs.OpenReadWrite(dir.join(framesName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	offsets, err := dir.fs.OpenReadWrite(dir.join(endsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, frames.Close())
	}
	r := &run{salt: salt, first: first, name: framesName, frames: frames, offsets: offsets}
	r.height.Store(first - 1)
	r.synced.Store(first - 1)
	return r, nil
}

// seek ends the run at a height up to which it is known to be synced. The next append overwrites what follows.
// That block may be damaged, so long as its header or its offset still says where it ends.
func (r *run) seek(synced uint64) error {
	if synced < r.first {
		return nil
	}
	start, errStart := r.endOf(synced - 1)
	end, errEnd := r.endOf(synced)
	info, errSize := r.frames.Stat()
	if err := errors.Join(errStart, errEnd, errSize); err != nil {
		return err
	}
	header := make([]byte, frameHeaderBytes)
	if err := readAt(r.frames, header, start); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if height, length, ok := r.salt.header(header); ok && height == synced {
		end = start + frameHeaderBytes + int64(length)
	}
	if end == 0 || end > info.Size() {
		return fmt.Errorf("%w: %s and its offsets disagree on block %d", ErrCorrupt, r.name, synced)
	}
	r.end = end
	r.height.Store(synced)
	r.synced.Store(synced)
	return nil
}

// extend takes in the intact frames that follow the end, up to a last height. One that is past the log's last
// height counts only if it has its offset, which shows that the log once had its block.
func (r *run) extend(logged, last uint64, pending *repairs) error {
	info, err := r.frames.Stat()
	if err != nil {
		return err
	}
	start, height := r.end, r.height.Load()
	tail := make([]byte, info.Size()-start)
	if err := readAt(r.frames, tail, start); err != nil {
		return err
	}
	// The offset before the tail is written too, in case seek has had to correct it.
	firstOffset, offsets := r.first, []byte(nil)
	if height >= r.first {
		firstOffset, offsets = height, binary.BigEndian.AppendUint64(nil, uint64(start))
	}
	for ; height < last; height++ {
		_, rest, ok := r.salt.body(tail[r.end-start:], height+1)
		end := info.Size() - int64(len(rest))
		if !ok || height+1 > logged && !r.hasOffset(height+1, end) {
			break
		}
		r.end, offsets = end, binary.BigEndian.AppendUint64(offsets, uint64(end))
	}
	pending.add(pending.dir.join(r.name), tail[:r.end-start], start)
	pending.add(pending.dir.join(runFileName(offsetsName, r.first)), offsets, 8*int64(firstOffset-r.first))
	r.height.Store(height)
	r.synced.Store(height)
	return nil
}

func (r *run) hasOffset(height uint64, want int64) bool {
	end, err := r.endOf(height)
	return err == nil && end == want
}

func (r *run) append(w *writer, record *ledgerv1.Block) error {
	var frameBytes int
	var err error
	if IsHole(record) {
		// Every release takes this frame for a damaged one, and none for an empty block.
		frameBytes, err = r.frames.WriteAt(make([]byte, frameHeaderBytes), r.end)
	} else {
		frameBytes, err = r.write(w, record)
	}
	if err != nil {
		return err
	}
	return r.advance(frameBytes)
}

// write puts a frame after the end, and returns its size.
func (r *run) write(w *writer, record *ledgerv1.Block) (int, error) {
	parts, err := w.encoder.encode(frameHeaderBytes, record)
	if err != nil {
		return 0, err
	}
	return w.write(r.name, r.frames, r.end, record.GetHeight(), parts)
}

// advance makes the frame at the end readable.
func (r *run) advance(frameBytes int) error {
	if err := r.addOffset(frameBytes); err != nil {
		return err
	}
	r.height.Add(1)
	return nil
}

// addOffset is advance, but leaves the height to the caller.
func (r *run) addOffset(frameBytes int) error {
	end := r.end + int64(frameBytes)
	if _, err := r.offsets.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(end)),
		8*int64(r.height.Load()+1-r.first)); err != nil {
		return err
	}
	r.end = end
	return nil
}

func (r *run) read(height uint64) (*ledgerv1.Block, error) {
	start, end, _, err := r.locate(height)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, end-start)
	if err := readAt(r.frames, frame, start); err != nil {
		return nil, err
	}
	body, _, ok := r.salt.body(frame, height)
	if !ok {
		return nil, fmt.Errorf("%w: block %d in %s fails its checksum", ErrCorrupt, height, r.name)
	}
	record := new(ledgerv1.Block)
	return record, proto.Unmarshal(body, record)
}

// isIntact reads a block's frame in pieces, and decodes nothing.
func (r *run) isIntact(height uint64) bool {
	start, end, header, err := r.locate(height)
	if err != nil || binary.BigEndian.Uint64(header) != height {
		return false
	}
	buffer, sum := make([]byte, min(end-start, pieceBytes)), uint32(r.salt)
	for at := start + frameHeaderBytes; at < end; at += pieceBytes {
		piece := buffer[:min(end-at, pieceBytes)]
		if readAt(r.frames, piece, at) != nil {
			return false
		}
		sum = crc32.Update(sum, castagnoli, piece)
	}
	return binary.BigEndian.Uint32(header[16:]) == sum
}

// locate checks a frame's header, so that a damaged offset cannot ask for gigabytes.
func (r *run) locate(height uint64) (start, end int64, header []byte, err error) {
	if start, err = r.endOf(height - 1); err != nil {
		return 0, 0, nil, err
	}
	header = make([]byte, frameHeaderBytes)
	if err := readAt(r.frames, header, start); err != nil {
		return 0, 0, nil, err
	}
	_, length, ok := r.salt.header(header)
	if end, err = r.endOf(height); err == nil && (!ok || uint64(end-start) != frameHeaderBytes+length) {
		err = fmt.Errorf("%w: %s and its offsets disagree on block %d", ErrCorrupt, r.name, height)
	}
	return start, end, header, err
}

func (r *run) endOf(height uint64) (int64, error) {
	if height < r.first {
		return 0, nil
	}
	var offset [8]byte
	err := readAt(r.offsets, offset[:], 8*int64(height-r.first))
	return int64(binary.BigEndian.Uint64(offset[:]) & (1<<62 - 1)), err
}

// sync returns a height up to which the run is durable.
func (r *run) sync() (uint64, error) {
	r.syncing.Lock()
	defer r.syncing.Unlock()
	if height := r.height.Load(); r.failure == nil {
		if r.failure = errors.Join(r.frames.SyncData(), r.offsets.SyncData()); r.failure == nil {
			r.synced.Store(height)
		}
	}
	return r.synced.Load(), r.failure
}

// syncFrames leaves out the offsets, which Open can make again.
func (r *run) syncFrames() error {
	r.syncing.Lock()
	defer r.syncing.Unlock()
	if r.failure == nil {
		r.failure = r.frames.SyncData()
	}
	return r.failure
}

func (r *run) close() error { return errors.Join(r.frames.Close(), r.offsets.Close()) }
